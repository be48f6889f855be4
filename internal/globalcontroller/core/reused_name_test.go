package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeTakesMeetingsAgainAfterTheDuplicatesOfItsNameExpire(t *testing.T) {
	leader := newTestLeader(t, 0)
	original := leader.register(forwarderRole, "forwarder", "north")
	duplicate := leader.register(forwarderRole, "forwarder", "north")
	leader.ExpireNodes(leader.now, []uint64{leader.register(forwarderRole, "forwarder", "north"), leader.register(gatewayRole, "gateway", "north")})
	require.Equal(t, "unavailable", leader.GetNodeStatus(original).State)
	leader.ExpireNodes(leader.now, []uint64{duplicate})
	leader.commitAll()
	require.Len(t, leader.ListGateways(), 1)
	require.Equal(t, []uint64{original}, listIncarnations(leader.createMeeting("class", 2)))
}

func TestSupersededForwarderIsDrainedUnlessItIsSuspected(t *testing.T) {
	for _, isSuspected := range []bool{false, true} {
		leader := newTestLeader(t, 0)
		original := leader.register(forwarderRole, "forwarder", "north")
		leader.register(gatewayRole, "gateway", "north")
		require.Equal(t, []uint64{original}, listIncarnations(leader.createMeeting("class", 2)))
		leader.register(forwarderRole, "forwarder", "north")
		leader.SetUnavailable(map[uint64]bool{original: isSuspected})
		leader.DrainIncarnation(leader.now, original)
		leader.commitAll()
		require.Equal(t, !isSuspected, leader.assignments["class"].Forwarders[0].Leaving)
	}
}

func TestSupersededForwarderIsDrainedInZoneWithoutControllers(t *testing.T) {
	leader := newTestLeader(t, 0)
	original := leader.register(forwarderRole, "forwarder", "north")
	gateway := leader.register(gatewayRole, "gateway", "north")
	require.Equal(t, []uint64{original}, listIncarnations(leader.createMeeting("class", 2)))
	duplicate := leader.register(forwarderRole, "forwarder", "north")
	leader.register(forwarderRole, "south-forwarder", "south")
	// Every node of a zone without controllers is unavailable.
	leader.SetUnavailable(map[uint64]bool{original: true, duplicate: true, gateway: true})
	leader.DrainIncarnation(leader.now, original)
	leader.commitAll()
	require.True(t, leader.assignments["class"].Forwarders[0].Leaving, "the meeting does not move")
}
