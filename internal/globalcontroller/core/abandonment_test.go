package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// zoneLossFixture has a meeting whose owner and forwarder are in zone north, and one idle node of each role in south.
type zoneLossFixture struct {
	*testLeader
	oldForwarder, newForwarder, newOwner uint64
	north                                map[uint64]bool
}

func newZoneLossFixture(t *testing.T) *zoneLossFixture {
	f := &zoneLossFixture{testLeader: newTestLeader(t, 1)}
	f.oldForwarder = f.createMeeting("math", 20).Forwarders[0].Node.Incarnation
	f.newOwner, f.newForwarder = f.register(gatewayRole, "south-gateway", "south"), f.register(forwarderRole, "south-forwarder", "south")
	f.north = map[uint64]bool{f.gateway: true, f.oldForwarder: true}
	f.SetUnavailable(f.north)
	return f
}

func (f *zoneLossFixture) reportSilence(incarnation uint64) (transactionCount int) {
	f.ResolveMeeting(f.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", LookupOnly: true, SilentForwarder: incarnation}, new(answer).receive)
	return f.commitAll()
}

func (f *zoneLossFixture) requireAbandoned() {
	f.t.Helper()
	assignment := f.assignments["math"]
	require.Equal(f.t, f.newOwner, assignment.Owner.Incarnation)
	require.Equal(f.t, []uint64{f.oldForwarder, f.newForwarder}, listIncarnations(assignment), "the old forwarder may still hold its lease")
	require.True(f.t, assignment.Forwarders[0].Leaving && assignment.Forwarders[0].Abandoned)
	require.False(f.t, assignment.Forwarders[1].Leaving || assignment.Forwarders[1].Abandoned)
}

func TestMeetingLeavesZoneOnlyIfTheLeaderAndAMemberHaveLostIt(t *testing.T) {
	f := newZoneLossFixture(t)
	require.Zero(t, f.reportSilence(f.oldForwarder), "the zone answers the leader")
	f.SetUnresponsiveNodes(f.north)
	require.Zero(t, f.reportSilence(0), "no member has lost its media")
	require.Zero(t, f.reportSilence(f.gateway), "the incarnation is not a forwarder of the meeting")
	require.Equal(t, 1, f.reportSilence(f.oldForwarder))
	f.requireAbandoned()
	require.Zero(t, f.reportSilence(f.oldForwarder))

	f.ExpireNodes(f.now, []uint64{f.gateway, f.oldForwarder})
	f.commitAll()
	require.Equal(t, []uint64{f.newForwarder}, listIncarnations(f.assignments["math"]))
}

func TestAbandonedForwarderStaysThroughAnElectionUntilItStops(t *testing.T) {
	f := newZoneLossFixture(t)
	f.AbandonNodes(f.now, []uint64{f.gateway, f.oldForwarder})
	require.Equal(t, 1, f.commitAll())
	f.requireAbandoned()

	f.startTerm()
	f.SetUnavailable(f.north)
	f.AbandonNodes(f.now, []uint64{f.gateway, f.oldForwarder})
	require.Zero(t, f.commitAll())

	f.confirmStopped(f.assignments["math"], f.oldForwarder)
	require.Equal(t, []uint64{f.newForwarder}, listIncarnations(f.assignments["math"]))
}

func TestMinorityOfSilenceReportsMovesNoMeeting(t *testing.T) {
	f := newZoneLossFixture(t)
	f.SetUnresponsiveNodes(f.north)
	reportSilence := func(index int) {
		request := &clusterpb.ResolveMeetingRequest{MeetingId: "math", LookupOnly: true, SilentForwarder: f.oldForwarder, SilentParticipantId: fmt.Sprint(index)}
		f.ResolveMeeting(f.now, request, new(answer).receive)
	}
	reportSilence(19)
	f.now += time.Minute
	for index := range 30 {
		reportSilence(index % 10)
	}
	require.Zero(t, f.commitAll(), "10 of the 20 members have a current report")
	reportSilence(10)
	require.Equal(t, 1, f.commitAll())
	f.requireAbandoned()
}

func TestMembersWithoutMediaDoNotCountTowardTheMajority(t *testing.T) {
	f := newZoneLossFixture(t)
	f.reportReachability(f.oldForwarder, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{{MeetingId: "math", MemberCount: 20, SignalingOnlyCount: 18}}})
	f.SetUnresponsiveNodes(f.north)
	for expectedCommitCount, participantID := range []string{"teacher", "student"} {
		f.ResolveMeeting(f.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", LookupOnly: true, SilentForwarder: f.oldForwarder, SilentParticipantId: participantID}, new(answer).receive)
		require.Equal(t, expectedCommitCount, f.commitAll())
	}
}

func (f *zoneLossFixture) reportSignalingOnlyCount(signalingOnlyCount uint32) {
	f.reportReachability(f.oldForwarder, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{{MeetingId: "math", MemberCount: 20, SignalingOnlyCount: signalingOnlyCount}}})
}

// countReportsUntilNewLeaderMoves returns how many of the 20 members must report silence, or 0 if all do not suffice.
func (f *zoneLossFixture) countReportsUntilNewLeaderMoves() int {
	f.startTerm()
	f.SetMemberCount(f.now, "math", 20)
	f.SetUnavailable(f.north)
	f.SetUnresponsiveNodes(f.north)
	for reportCount := 1; reportCount <= 20; reportCount++ {
		f.ResolveMeeting(f.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", LookupOnly: true, SilentForwarder: f.oldForwarder, SilentParticipantId: fmt.Sprint(reportCount)}, new(answer).receive)
		if f.commitAll() > 0 {
			f.requireAbandoned()
			return reportCount
		}
	}
	return 0
}

func TestNewLeaderOmitsMembersWithoutMediaFromTheMajority(t *testing.T) {
	f := newZoneLossFixture(t)
	f.reportSignalingOnlyCount(18)
	require.Equal(t, 2, f.countReportsUntilNewLeaderMoves(), "the meeting waits for the zone's lease")
}

func TestNewLeaderCountsMembersWhoHaveStartedMedia(t *testing.T) {
	for laterCount, expectedReportCount := range map[uint32]int{12: 5, 0: 11} {
		f := newZoneLossFixture(t)
		f.reportSignalingOnlyCount(18)
		f.reportSignalingOnlyCount(laterCount)
		require.Equal(t, expectedReportCount, f.countReportsUntilNewLeaderMoves())
	}
}

func TestSignalingOnlyCountIsWrittenOnlyIfItDecidesTheMajority(t *testing.T) {
	f := newZoneLossFixture(t)
	for _, step := range []struct {
		signalingOnlyCount uint32
		isWritten          bool
	}{{20, false}, {9, false}, {10, true}, {10, false}, {14, false}, {15, true}, {14, true}} {
		previousEpoch := f.assignments["math"].Epoch
		f.reportSignalingOnlyCount(step.signalingOnlyCount)
		require.Equal(t, step.isWritten, f.assignments["math"].Epoch != previousEpoch, step)
	}
}

func TestNewMemberMovesMeetingOnlyIfAtMostOneMemberHasNotReportedSilence(t *testing.T) {
	f := newZoneLossFixture(t)
	f.SetMemberCount(f.now, "math", 2)
	f.SetUnresponsiveNodes(f.north)
	join := &clusterpb.ResolveMeetingRequest{MeetingId: "math"}
	f.ResolveMeeting(f.now, join, new(answer).receive)
	require.Zero(t, f.commitAll(), "the two members may still hear each other")
	f.ResolveMeeting(f.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", LookupOnly: true, SilentForwarder: f.oldForwarder, SilentParticipantId: "teacher"}, new(answer).receive)
	require.Zero(t, f.commitAll())
	f.ResolveMeeting(f.now, join, new(answer).receive)
	require.Equal(t, 1, f.commitAll())
	f.requireAbandoned()
}

func TestResumeReplacesSilentOwnerOfMeetingWithoutSilentForwarder(t *testing.T) {
	f := newZoneLossFixture(t)
	f.SetUnavailable(map[uint64]bool{f.gateway: true})
	require.Zero(t, f.reportSilence(0), "the owner's zone answers the leader")
	f.SetUnresponsiveNodes(map[uint64]bool{f.gateway: true})
	require.Equal(t, 1, f.reportSilence(0))
	require.Equal(t, f.newOwner, f.assignments["math"].Owner.Incarnation)
	require.Equal(t, []uint64{f.oldForwarder}, listIncarnations(f.assignments["math"]))
}
