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
	l.reportReachability(forwarder, &clusterpb.ForwarderLoad{HasConnectedClient: true, Meetings: []*clusterpb.MeetingLoad{load}})
	if hasMoved = l.assignments["class"].Forwarders[0].Leaving; hasMoved {
		l.confirmStopped(l.assignments["class"], forwarder)
	}
	require.Equal(l.t, "active", l.GetNodeStatus(forwarder).State)
	return hasMoved
}

func TestClassMovesOnceForAMemberWhoDoesNotReachItsForwarder(t *testing.T) {
	leader := newTestLeader(t, 2)
	leader.register(forwarderRole, "south-forwarder", "south")
	leader.createMeeting("class", 20)
	unconnected := &clusterpb.MeetingLoad{UnconnectedMemberIndexes: []uint32{7}}
	require.True(t, leader.reportUnconnected(unconnected))
	require.Equal(t, "south", leader.assignments["class"].Forwarders[0].Node.Zone)
	leader.now += time.Hour
	require.False(t, leader.reportUnconnected(unconnected), "the member reaches no forwarder")
	require.False(t, leader.reportUnconnected(&clusterpb.MeetingLoad{ReconnectedMemberIndexes: []uint32{7}}))
	require.True(t, leader.reportUnconnected(unconnected), "this is another fault")
}

func TestMemberWhoKeepsRejoiningCausesFewMoves(t *testing.T) {
	leader, moveCount := newTestLeader(t, 2), 0
	leader.createMeeting("class", 20)
	for index := range uint32(45 * 6) {
		if leader.now += 10 * time.Second; leader.reportUnconnected(&clusterpb.MeetingLoad{UnconnectedMemberIndexes: []uint32{index}}) {
			moveCount++
		}
	}
	require.Equal(t, 8, moveCount)
}

func TestAssemblyDoesNotMoveForOneMember(t *testing.T) {
	leader := newTestLeader(t, 8)
	leader.createMeeting("class", 60)
	require.False(t, leader.reportUnconnected(&clusterpb.MeetingLoad{UnconnectedMemberIndexes: []uint32{7}}))
	require.True(t, leader.reportUnconnected(&clusterpb.MeetingLoad{UnconnectedMemberIndexes: []uint32{7, 8}}))
}
