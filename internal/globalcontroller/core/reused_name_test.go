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
