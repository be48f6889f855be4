package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestUnconnectedMajorityMovesItsMeetingAndExcludesNoForwarder(t *testing.T) {
	leader := newTestLeader(t, 2)
	report := &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{{MeetingId: "class", MemberCount: 2, HasUnconnectedMajority: true}}}
	first := listIncarnations(leader.createMeeting("class", 2))
	leader.reportReachability(first[0], report)
	require.True(t, leader.assignments["class"].Forwarders[0].Leaving)
	require.Equal(t, "active", leader.GetNodeStatus(first[0]).State)
	require.False(t, leader.GetNodeStatus(first[0]).Unreachable)

	leader.confirmStopped(leader.assignments["class"], first[0])
	second := listIncarnations(leader.assignments["class"])
	leader.reportReachability(second[0], report)
	require.Equal(t, second, listIncarnations(leader.assignments["class"]), "the class tries each forwarder once")

	leader.ExpireNodes(leader.now, second)
	leader.commitAll()
	require.Equal(t, first, listIncarnations(leader.assignments["class"]), "a failover may use a forwarder that the class has tried")
}
