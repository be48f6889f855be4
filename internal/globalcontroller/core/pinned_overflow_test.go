package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func TestRefusedPinnedMeetingStartsOnlyItsOverflowZone(t *testing.T) {
	leader := newTestLeader(t, 1)
	for _, name := range []string{"other", "pinned", "drained"} {
		leader.cluster.Zones = append(leader.cluster.Zones, config.Zone{Name: name, Role: config.ZoneRoleOverflow, Provisioner: config.Provisioner{BootTime: time.Minute}})
	}
	leader.startTerm()
	leader.commitDrain(core.DrainTarget{Zone: "drained"})
	for _, name := range []string{"south", "pinned", "drained"} {
		var result answer
		leader.ResolveMeeting(leader.now, &clusterpb.ResolveMeetingRequest{MeetingId: name, GatewayIncarnation: leader.gateway, PinnedZone: name}, result.receive)
		require.NotNil(t, result.GetRefusal())
	}
	leader.advance(5 * time.Second)
	var states []string
	for _, zone := range leader.GetStatus(false).Zones[2:] {
		states = append(states, zone.State)
	}
	require.Equal(t, []string{"stopped", "starting", "stopped"}, states)
}
