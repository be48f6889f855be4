package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func (l *testLeader) commitDrain(target core.DrainTarget) {
	l.SetDrain(target, true, func(err error) { require.NoError(l.t, err) })
	l.commitAll()
}

// extendAssignment completes request with the meeting's epochs and one waiting member.
func (l *testLeader) extendAssignment(request *clusterpb.ExtendAssignmentRequest) *answer {
	assignment, result := l.assignments[request.MeetingId], &answer{}
	request.Epoch, request.OwnerEpoch, request.WaitingMemberCount, request.RequiredKbps = assignment.Epoch, assignment.OwnerEpoch, 1, 1400
	l.ExtendAssignment(l.now, request, result.receive)
	l.commitAll()
	return result
}

func (l *testLeader) countStayingMeetings(incarnation uint64) (count int) {
	for _, assignment := range l.assignments {
		if index := slices.Index(listIncarnations(assignment), incarnation); index >= 0 && !assignment.Forwarders[index].Leaving {
			count++
		}
	}
	return count
}

func TestDrainOfLastForwarderKeepsJoinLevel(t *testing.T) {
	leader := newTestLeader(t, 3)
	leader.createMeeting("math", 10)
	leader.commitDrain(core.DrainTarget{Zone: "north"})
	leader.advance(2 * time.Minute)
	require.Zero(t, leader.assignments["math"].Reserve.ExtraShare)
}

func TestOperatorDrainKeepsBaseReserve(t *testing.T) {
	leader := newTestLeader(t, 3)
	drained := leader.register(forwarderRole, "drained", "north")
	// The load is 71% of four forwarders, and 107% of three with their larger base reserve.
	for index := range 104 {
		leader.createMeeting(fmt.Sprint("class-", index), 4)
		leader.advance(20 * time.Second)
	}
	leader.commitDrain(core.DrainTarget{NodeName: "drained"})
	leader.advance(time.Second)
	require.Positive(t, leader.countStayingMeetings(drained))
	leader.DrainIncarnation(leader.now, drained)
	leader.commitAll()
	require.Zero(t, leader.countStayingMeetings(drained), "a terminating forwarder may use the reserve")
}

func TestDrainedForwarderTakesMembersThatFitNowhereElse(t *testing.T) {
	for name, loseCapacity := range map[string]func(*testLeader){
		"refusal": func(leader *testLeader) {
			leader.extendAssignment(&clusterpb.ExtendAssignmentRequest{MeetingId: "math", AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING})
		},
		"failure": func(leader *testLeader) { leader.ExpireNodes(leader.now, listIncarnations(leader.assignments["math"])) },
	} {
		t.Run(name, func(t *testing.T) {
			leader := newTestLeader(t, 1)
			drained := leader.register(forwarderRole, "drained", "north")
			leader.commitDrain(core.DrainTarget{NodeName: "drained"})
			leader.createMeeting("math", 10)
			require.NotNil(t, leader.extendAssignment(&clusterpb.ExtendAssignmentRequest{MeetingId: "math", AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING}).GetRefusal())
			loseCapacity(leader)
			leader.advance(time.Second)
			require.Equal(t, 1, leader.countStayingMeetings(drained))
			leader.register(forwarderRole, "restarted", "north")
			leader.advance(20 * time.Second)
			require.Zero(t, leader.countStayingMeetings(drained), "the drain continues")
		})
	}
}

func TestFirstMemberOfPinnedMeetingStaysInItsZone(t *testing.T) {
	leader := newTestLeader(t, 1)
	leader.register(forwarderRole, "remote", "south")
	leader.ResolveMeeting(0, &clusterpb.ResolveMeetingRequest{MeetingId: "math", GatewayIncarnation: leader.gateway, PinnedZone: "north"}, new(answer).receive)
	leader.commitAll()
	leader.startTerm()
	request := &clusterpb.ExtendAssignmentRequest{MeetingId: "math", AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_NEW_MEETING}
	require.Contains(t, leader.extendAssignment(request).GetRefusal().GetMessage(), "pinned zone")
	request.AdmissionClass = clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING
	require.Len(t, leader.extendAssignment(request).GetAssignment().GetForwarders(), 2)
}

func TestOptionalExtensionNeedsForwarderWithMargin(t *testing.T) {
	leader := newTestLeader(t, 2)
	leader.createMeeting("assembly", 90)
	leader.now += time.Minute
	leader.advance(time.Second)
	leader.createMeeting("lecture", 115)
	leader.now += time.Minute
	leader.advance(time.Second)
	request := &clusterpb.ExtendAssignmentRequest{MeetingId: "assembly", AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING, IsOptional: true}
	require.NotNil(t, leader.extendAssignment(request).GetRefusal())
	idle := leader.register(forwarderRole, "idle", "north")
	require.Contains(t, listIncarnations(leader.extendAssignment(request).GetAssignment()), idle)
}

func TestLastActiveForwarderTerminatesOntoStandby(t *testing.T) {
	leader := newTestLeader(t, 1)
	drained := leader.register(forwarderRole, "drained", "north")
	leader.commitDrain(core.DrainTarget{NodeName: "drained"})
	terminating := listIncarnations(leader.createMeeting("math", 10))[0]
	leader.commitDrain(core.DrainTarget{NodeName: "forwarder-0"})
	leader.advance(time.Minute)
	require.Zero(t, leader.countStayingMeetings(drained), "no meeting moves between standby forwarders")
	leader.DrainIncarnation(leader.now, terminating)
	leader.commitAll()
	require.Equal(t, 1, leader.countStayingMeetings(drained))
	require.Zero(t, leader.countStayingMeetings(terminating))
}
