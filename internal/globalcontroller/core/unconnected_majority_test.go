package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/ordered"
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

func TestMeetingsLeaveUnreachedForwarderOfFullFleet(t *testing.T) {
	leader := newTestLeader(t, 2)
	for index := range 20 {
		leader.createMeeting(fmt.Sprint("class-", index), 4)
		leader.advance(20 * time.Second)
	}
	// Together the classes need 120% of one forwarder.
	reportLoad := func(incarnation uint64, isUnreached bool) {
		report := &clusterpb.ForwarderLoad{}
		for meetingID, assignment := range ordered.Entries(leader.assignments) {
			if slices.Contains(listIncarnations(assignment), incarnation) {
				report.Meetings = append(report.Meetings, &clusterpb.MeetingLoad{
					MeetingId: meetingID, Epoch: assignment.Epoch, MemberCount: 4, CommittedKbps: 12_000, HasUnconnectedMajority: isUnreached,
				})
			}
		}
		leader.reportReachability(incarnation, report)
	}
	unreached, other := leader.gateway+1, leader.gateway+2
	require.Positive(t, leader.countStayingMeetings(unreached))
	reportLoad(other, false)
	reportLoad(unreached, true)
	require.Zero(t, leader.countStayingMeetings(unreached), "a failover would move these meetings too")
}
