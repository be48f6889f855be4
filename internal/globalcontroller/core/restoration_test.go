package core_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const storedMeetingCount = 3500

// newRestoringLeader has more meetings than one step restores. Those of keys are restored last.
func newRestoringLeader(t *testing.T, keys ...string) (leader *testLeader, forwarder uint64) {
	leader = newTestLeader(t, 0)
	forwarder = leader.register(forwarderRole, "forwarder", "north")
	for index := len(keys); index < storedMeetingCount; index++ {
		keys = append(keys, fmt.Sprint("class-", index))
	}
	for _, key := range keys {
		leader.assignments[key] = &clusterpb.Assignment{
			MeetingId: key, Epoch: 1, OwnerEpoch: 1, OriginZone: "north", Owner: leader.nodes[leader.gateway], Forwarders: []*clusterpb.AssignedForwarder{{Node: leader.nodes[forwarder]}},
		}
	}
	leader.startTerm()
	require.True(t, leader.IsRestoring())
	return leader, forwarder
}

func TestRequestsFindMeetingsThatAreNotRestoredYet(t *testing.T) {
	scheduledKey := lesson.FormatKey("math", 1914566400000)
	leader, _ := newRestoringLeader(t, "music", "physics", scheduledKey, "math-2")
	var joined, resumed answer
	leader.ResolveMeeting(leader.now, &clusterpb.ResolveMeetingRequest{MeetingId: "music", ResolveLesson: true, GatewayIncarnation: leader.gateway}, joined.receive)
	require.Same(t, leader.assignments["music"], joined.GetAssignment())
	leader.ResolveMeeting(leader.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", ResolveLesson: true, LookupOnly: true, NeedsSession: true}, resumed.receive)
	require.Same(t, leader.assignments[scheduledKey], resumed.GetAssignment())
	require.Empty(t, resumed.OtherAssignments)
	require.Zero(t, leader.commitAll())

	leader.EndMeeting(&clusterpb.EndMeetingRequest{MeetingId: "physics", Epoch: 1, OwnerEpoch: 1}, func(err error) { require.NoError(t, err) })
	require.Equal(t, 1, leader.commitAll())
	require.True(t, leader.IsRestoring())
	require.Len(t, leader.ListOwnedAssignments(leader.gateway), storedMeetingCount-1, "the ended meeting must not be restored again")
	require.False(t, leader.IsRestoring())
}

func TestDeferredExpiryReassignsEveryMeetingAfterTheLastStep(t *testing.T) {
	leader, forwarder := newRestoringLeader(t)
	successor := leader.register(gatewayRole, "successor", "north")
	leader.RunAfterRestoration(leader.now, func(now time.Duration) { leader.ExpireNodes(now, []uint64{leader.gateway}) })
	for leader.IsRestoring() {
		require.Zero(t, leader.commitAll())
		leader.RestoreMeetings(leader.now)
	}
	leader.commitAll()
	for _, assignment := range leader.assignments {
		require.Equal(t, []uint64{successor, forwarder}, append([]uint64{assignment.Owner.Incarnation}, listIncarnations(assignment)...))
	}
}

func TestReportedLoadOfUnreadShardCountsUntilItsMeetingsAreRestored(t *testing.T) {
	leader := newTestLeader(t, 2)
	keysByShard := map[int]string{}
	for index := 0; len(keysByShard) < 2; index++ {
		keysByShard[sharding.SelectShard(fmt.Sprint("class-", index), 2)] = fmt.Sprint("class-", index)
	}
	unread := leader.createMeeting(keysByShard[2], 20)
	full := unread.Forwarders[0].Node.Incarnation
	leader.Leader = core.NewLeader(leader.now, leader.cluster, rand.New(rand.NewPCG(1, 1)), core.State{Nodes: slices.Collect(maps.Values(leader.nodes)), ShardCount: 2})
	leader.LoadShard(leader.now, 1, core.ShardState{})
	leader.ApplyLoad(leader.now, full, 0, &clusterpb.LoadReport{Forwarder: &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{
		{MeetingId: unread.MeetingId, MemberCount: 20, CommittedKbps: 190_000},
		{MeetingId: keysByShard[1], MemberCount: 1, CommittedKbps: 5000},
	}}})
	require.EqualValues(t, 190_000, leader.GetNodeStatus(full).PresentKbps, "the loaded shard's meeting has ended")
	require.NotContains(t, listIncarnations(leader.createMeeting(keysByShard[1], 2)), full)

	leader.LoadShard(leader.now, 2, core.ShardState{Assignments: []*clusterpb.Assignment{unread}})
	require.Zero(t, leader.GetNodeStatus(full).PresentKbps, "the meeting's empty roster replaces the report")
}
