package globalcontroller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

func TestDemandInterruptsHangingStopCommand(t *testing.T) {
	t.Parallel()
	gateway := startTestGateway(t, clustertest.Start(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1}, {Name: "spare", Overflow: true, ForwarderCount: 1}}, PlainHTTP: true,
		Configure: func(settings *config.Cluster) {
			configureCluster(settings)
			provisioner := &settings.FindZone("spare").Provisioner
			provisioner.StopCommand, provisioner.CommandTimeout = []string{"sleep", "600"}, 10*testTimeout
		},
	}))
	gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "first", PinnedZone: "spare"})
	gateway.waitForZoneState("spare", "stopping")
	require.Equal(t, "spare", gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "second", PinnedZone: "spare"}).Zone)
}
