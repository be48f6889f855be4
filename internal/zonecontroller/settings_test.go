package zonecontroller

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestControllersRefuseALeaderThatTakesThemForOthers(t *testing.T) {
	z := startTestZone(t)
	original, changed := z.cluster, *z.cluster
	changed.Topology = *changed.Clone()
	for index := range changed.Zones[0].Controllers {
		changed.Zones[0].Controllers[index].Name += "-replacement"
	}
	z.stopLeader()
	z.update(func() { z.cluster, z.loads = &changed, nil })
	z.startLeader()
	time.Sleep(3 * membership.LoadReportInterval)
	z.stopLeader()
	require.Empty(t, z.loads, "that leader would count their confirmations for other voters")

	z.cluster = original
	z.startLeader()
	z.waitUntil(func() bool { return len(z.loads) > 0 })
}

func TestSecondProcessWithTheSameNameAndAddressIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the lock is an abstract socket")
	}
	z := startTestZone(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	environment := nodetest.NewEnvironment(t, z.cluster, pki.RoleForwarder, z.forwarder.Name)
	environment.Address = z.forwarder.Address
	second := membership.New(environment, membership.Options{Registration: &clusterpb.RegisterNodeRequest{Node: &clusterpb.Node{Zone: "north"}}})
	require.ErrorContains(t, second.Run(ctx), "already runs")
}
