package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/placement"
)

func TestRestartOfAllNodesOverfillsNoForwarder(t *testing.T) {
	const classCount, memberCount = 7, 10
	slotLayers := append([]uint32{2}, make([]uint32, 15)...)
	leader := newTestLeader(t, 0)
	registerForwarders := func() []uint64 {
		return []uint64{leader.register(forwarderRole, "north-1", "north"), leader.register(forwarderRole, "south-1", "south")}
	}
	incarnations, attendance := registerForwarders(), map[string]placement.Attendance{}
	for index := range classCount {
		meetingID := fmt.Sprint("class-", index)
		leader.ResolveMeeting(leader.now, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, GatewayIncarnation: leader.gateway, SlotLayers: slotLayers}, new(answer).receive)
		leader.SetMemberCount(leader.now, meetingID, memberCount)
		leader.advance(time.Minute)
		attendance[meetingID] = placement.NewSettledAttendance(leader.now, memberCount)
	}
	require.Len(t, leader.assignments, classCount)
	// The second restart reads the assignments of a leader that has had no load report.
	for range 2 {
		leader.Leader = core.NewLeader(leader.now, leader.cluster, nil, core.State{
			Nodes: slices.Collect(maps.Values(leader.nodes)), Assignments: slices.Collect(maps.Values(leader.assignments)), Attendance: attendance,
		})
		previousIncarnations := incarnations
		incarnations = registerForwarders()
		leader.ExpireNodes(leader.now, previousIncarnations)
		leader.commitAll()
		loadKbps := map[uint64]int64{}
		for _, assignment := range leader.assignments {
			require.Len(t, assignment.Forwarders, 1)
			node := assignment.Forwarders[0].Node
			loadKbps[node.Incarnation] += memberCount * budget.ComputeViewerCost(slotLayers).Full.Kbps
			require.LessOrEqual(t, loadKbps[node.Incarnation], int64(node.CapacityKbps), node.Name)
		}
	}
}

func TestForwarderThatFailedBeforeTheTermCountsItsMeetings(t *testing.T) {
	leader := newTestLeader(t, 1)
	forwarder := listIncarnations(leader.createMeeting("class", 2))[0]
	leader.startTerm()
	leader.SetMemberCount(leader.now, "class", 2)
	require.EqualValues(t, 1, leader.GetNodeStatus(forwarder).RunningMeetingCount)
	require.EqualValues(t, 2, leader.GetNodeStatus(forwarder).MemberCount)
}
