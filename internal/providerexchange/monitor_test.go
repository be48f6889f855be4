package providerexchange_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/providerexchange"
	"github.com/galewood-learning/galemeet/internal/zonecontroller"
)

func TestMonitorListsAForwardersGroupWhileTheFirstControllerIsDown(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, "north")
	controller := nodetest.NewEnvironment(t, cluster, pki.RoleZoneController, "north-1")
	nodetest.StartTask(t, func(ctx context.Context) error { return zonecontroller.Run(ctx, controller, zonecontroller.Options{}) })
	forwarder, err := providerexchange.NewClient(nodetest.NewEnvironment(t, cluster, pki.RoleForwarder, "forwarder"))
	require.NoError(t, err)
	nodetest.StartTask(t, func(ctx context.Context) error { forwarder.Run(ctx); return nil })
	monitor := providerexchange.NewMonitor(nodetest.NewEnvironment(t, cluster, pki.RoleGateway, "gateway"))
	defer monitor.Close()

	summary := providergroup.Summary{Key: forwarder.FindKey(netip.MustParseAddr("198.51.100.7")), CongestedCount: 3, LimitedCount: 10, ShareSumKbps: 3800}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		forwarder.ExchangeSummaries(0, []providergroup.Summary{summary})
		groups, err := monitor.ListGroups(t.Context())
		require.NoError(collect, err)
		require.Equal(collect, []providerexchange.GroupStatus{{Name: "198.51.0.0/16", CongestedViewerCount: 3, LimitedViewerCount: 10, FairShareKbps: 380}}, groups)
	}, time.Minute, 50*time.Millisecond)
}
