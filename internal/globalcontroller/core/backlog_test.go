package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// lostZoneMeetingCount exceeds the number of pending writes at which new meetings are refused.
const lostZoneMeetingCount = 12_000

// prepareZoneLoss fills zone north with meetings, and then adds the nodes of zone south and makes those of north unavailable.
func prepareZoneLoss(t *testing.T) (leader *testLeader, lost []uint64) {
	leader = newTestLeader(t, 400)
	for index := range lostZoneMeetingCount {
		if leader.createMeeting(fmt.Sprint("meeting-", index), 1); index%500 == 499 {
			leader.advance(20 * time.Second)
		}
	}
	isLost := map[uint64]bool{}
	for incarnation := range leader.nodes {
		lost, isLost[incarnation] = append(lost, incarnation), true
	}
	for index := range 400 {
		leader.register(forwarderRole, fmt.Sprint("south-", index), "south")
	}
	leader.gateway = leader.register(gatewayRole, "south-gateway", "south")
	leader.SetUnavailable(isLost)
	return leader, lost
}

func requireOnlyZoneSouth(t *testing.T, leader *testLeader) {
	require.Len(t, leader.nodes, 401)
	require.Len(t, leader.ListOwnedAssignments(leader.gateway), len(leader.assignments))
	for _, assignment := range leader.assignments {
		require.True(t, len(assignment.Forwarders) == 1 && assignment.Forwarders[0].Node.Zone == "south" && assignment.Owner.Zone == "south", "%v", assignment)
	}
}

func TestLostZoneIsReassignedWhileOtherRequestsAreServed(t *testing.T) {
	leader, lost := prepareZoneLoss(t)
	leader.AbandonNodes(leader.now, lost)
	leader.ExpireNodes(leader.now, lost)
	leader.ExpireNodes(leader.now, lost)
	last, ending := leader.assignments[fmt.Sprint("meeting-", lostZoneMeetingCount-1)], &answer{}
	leader.EndMeeting(&clusterpb.EndMeetingRequest{MeetingId: last.MeetingId, Epoch: last.Epoch, OwnerEpoch: last.OwnerEpoch}, ending.receiveError)
	leader.createMeeting("new", 1)
	require.True(t, ending.isReceived && ending.err == nil)
	require.NotContains(t, leader.assignments, last.MeetingId)
	require.Empty(t, leader.ListOwnedAssignments(last.Owner.Incarnation))
	requireOnlyZoneSouth(t, leader)
}

func TestTicksContinueReassignmentWhoseStepsRequestNoWrite(t *testing.T) {
	leader, lost := prepareZoneLoss(t)
	leader.AbandonNodes(leader.now, lost)
	leader.commitAll()
	// The repetition finds every meeting moved.
	leader.AbandonNodes(leader.now, lost)
	leader.ExpireNodes(leader.now, lost)
	leader.advance(20 * time.Second)
	requireOnlyZoneSouth(t, leader)
}

func TestNextLeaderFinishesReassignmentOfLostZone(t *testing.T) {
	leader, lost := prepareZoneLoss(t)
	leader.ExpireNodes(leader.now, lost)
	require.LessOrEqual(t, len(leader.TakeEffects().Writes), 250)
	leader.startTerm()
	leader.ExpireNodes(leader.now, lost)
	leader.commitAll()
	requireOnlyZoneSouth(t, leader)
}
