package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// reportUnconnected completes the move that the report starts, if any.
func (l *testLeader) reportUnconnected(load *clusterpb.MeetingLoad) (hasMoved bool) {
	load.MeetingId = "class"
	forwarder := listIncarnations(l.assignments["class"])[0]
	l.reportReachability(forwarder, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{load}})
	if hasMoved = l.assignments["class"].Forwarders[0].Leaving; hasMoved {
		l.confirmStopped(l.assignments["class"], forwarder)
	}
	require.Equal(l.t, "active", l.GetNodeStatus(forwarder).State)
	return hasMoved
}

func (l *testLeader) reportUnconnectedMajority() (hasMoved bool) {
	return l.reportUnconnected(&clusterpb.MeetingLoad{HasUnconnectedMajority: true})
}

// newLeaderWithMovedClass has two forwarders, and a class that has left the first as unreached.
func newLeaderWithMovedClass(t *testing.T) *testLeader {
	leader := newTestLeader(t, 2)
	leader.createMeeting("class", 2)
	require.True(t, leader.reportUnconnectedMajority())
	return leader
}

func TestLaterOutageTriesEveryForwarderAgain(t *testing.T) {
	leader := newLeaderWithMovedClass(t)
	for range 20 {
		leader.now += 10 * time.Second
		require.False(t, leader.reportUnconnectedMajority(), "the same outage continues")
	}
	leader.now += 40 * time.Second
	require.True(t, leader.reportUnconnectedMajority())
}

func TestMembersWithoutMediaPathKeepNoMeetingOnAStarvedForwarder(t *testing.T) {
	leader := newLeaderWithMovedClass(t)
	leader.now += 10 * time.Second
	require.False(t, leader.reportUnconnectedMajority())
	leader.RelieveForwarder(leader.now, &clusterpb.ForwarderLoad{Incarnation: listIncarnations(leader.assignments["class"])[0], Shedding: true, Starved: true})
	leader.commitAll()
	require.True(t, leader.assignments["class"].Forwarders[0].Leaving)
}

func TestAssemblyAvoidsOnlyAForwarderWithARecentConfirmedFault(t *testing.T) {
	for name, testCase := range map[string]struct {
		reconnectedIndexes     []uint32
		delay                  time.Duration
		expectedForwarderCount int
	}{"unconfirmed": {nil, time.Second, 2}, "confirmed": {[]uint32{1, 2}, time.Second, 1}, "expired": {[]uint32{1, 2}, 40 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			leader := newLeaderWithMovedClass(t)
			leader.reportUnconnected(&clusterpb.MeetingLoad{ReconnectedMemberIndexes: testCase.reconnectedIndexes})
			leader.advance(testCase.delay)
			assignment := leader.assignments["class"]
			leader.ExtendAssignment(leader.now, &clusterpb.ExtendAssignmentRequest{
				MeetingId: "class", Epoch: assignment.Epoch, OwnerEpoch: assignment.OwnerEpoch, MemberCount: 72, WaitingMemberCount: 1, RequiredKbps: 2000, IsOptional: true,
				AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING,
			}, new(answer).receive)
			leader.commitAll()
			require.Len(t, listIncarnations(leader.assignments["class"]), testCase.expectedForwarderCount)
		})
	}
}
