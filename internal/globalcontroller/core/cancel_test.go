package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func TestIgnoreStopConfirmationWhileCancellationIsInFlight(t *testing.T) {
	leader := newTestLeader(t, 2)
	old := leader.createMeeting("math", 20).Forwarders[0].Node
	setDrain := func(isDraining bool) {
		leader.SetDrain(core.DrainTarget{NodeName: old.Name}, isDraining, func(err error) { require.NoError(t, err) })
	}
	for _, isDraining := range []bool{true, false} {
		setDrain(isDraining)
		leader.commitAll()
	}
	moving := leader.assignments["math"]
	require.True(t, moving.Forwarders[0].Leaving)

	// A drain commits while the cancellation of the move is in flight.
	setDrain(true)
	drainWrite := leader.TakeEffects().Writes[0]
	var canceled answer
	leader.ExtendAssignment(leader.now, &clusterpb.ExtendAssignmentRequest{
		MeetingId: "math", Epoch: moving.Epoch, OwnerEpoch: moving.OwnerEpoch, WaitingMemberCount: 1, RequiredKbps: 1000,
		AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING,
	}, canceled.receive)
	leader.version++
	leader.CompleteWrite(leader.now, drainWrite, leader.version)
	leader.confirmStopped(moving, old.Incarnation)

	require.False(t, canceled.GetAssignment().Forwarders[0].Leaving, "the owner restarts the meeting on the old forwarder")
	require.Contains(t, listIncarnations(leader.assignments["math"]), old.Incarnation)
}
