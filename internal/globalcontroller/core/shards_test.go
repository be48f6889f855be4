package core_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// With two shards, the first of these meetings is in shard 1 and the second in shard 2.
var firstShardID, secondShardID = findMeetingID(1), findMeetingID(2)

func findMeetingID(shardNumber int) string {
	for meetingID := "math"; ; meetingID += "s" {
		if sharding.SelectShard(meetingID, 2) == shardNumber {
			return meetingID
		}
	}
}

func (l *testLeader) startShardedTerm(loadedNumbers ...int) {
	l.version++
	l.Leader = core.NewLeader(l.now, l.cluster, rand.New(rand.NewPCG(1, 1)), core.State{LeaderEpoch: l.version, ShardCount: 2, Nodes: slices.Collect(maps.Values(l.nodes))})
	for _, number := range loadedNumbers {
		l.loadShard(number)
	}
}

func (l *testLeader) loadShard(shardNumber int) {
	isOfOtherShard := func(assignment *clusterpb.Assignment) bool {
		return sharding.SelectShard(assignment.MeetingId, 2) != shardNumber
	}
	l.LoadShard(l.now, shardNumber, core.ShardState{Assignments: slices.DeleteFunc(slices.Collect(maps.Values(l.assignments)), isOfOtherShard)})
}

func TestUnloadedShardGetsNoAnswerAndFailsOverAfterItsLoad(t *testing.T) {
	leader := newTestLeader(t, 2)
	created := leader.createMeeting(secondShardID, 5)
	leader.startShardedTerm(1)
	require.ErrorIs(t, leader.startResolve(secondShardID).err, core.ErrShardUnavailable)
	require.ErrorIs(t, leader.RequireLoaded(""), core.ErrShardUnavailable)
	_, err := leader.GetSchedule(secondShardID, 1)
	require.ErrorIs(t, err, core.ErrShardUnavailable)
	require.True(t, leader.createMeeting(firstShardID, 5).Reserve.IsNewerThan(created.Reserve))

	leader.ExpireNodes(leader.now, listIncarnations(created))
	leader.commitAll()
	leader.loadShard(2)
	leader.advance(core.TickInterval)
	require.Len(t, leader.assignments[secondShardID].Forwarders, 1)
	require.NotEqual(t, listIncarnations(created), listIncarnations(leader.assignments[secondShardID]))
}

func TestSuspendedShardDelaysNoOtherAndRepeatsItsWrites(t *testing.T) {
	leader := newTestLeader(t, 2)
	leader.startShardedTerm(1, 2)
	running, creation := leader.createMeeting(secondShardID+"/1", 5), leader.startResolve(secondShardID)
	require.Len(t, leader.TakeEffects().Writes, 1)
	leader.SuspendShard(leader.now, 2)
	leader.ExpireNodes(leader.now, listIncarnations(running))
	leader.createMeeting(firstShardID, 5)
	require.ErrorIs(t, leader.startResolve(secondShardID+"/2").err, core.ErrShardUnavailable)
	require.Equal(t, running.Epoch, leader.startResolve(running.MeetingId).GetAssignment().GetEpoch())
	require.False(t, creation.isReceived)

	leader.ResumeShard(2)
	leader.commitAll()
	require.NotNil(t, creation.GetAssignment())
	require.NotEqual(t, listIncarnations(running), listIncarnations(leader.assignments[running.MeetingId]))
}

func TestGatewayKeepsMeetingOfSuspendedShardUntilItsHandoverCommits(t *testing.T) {
	leader := newTestLeader(t, 1)
	drainedGateway := leader.register(gatewayRole, "south-gateway", "south")
	leader.startShardedTerm(1, 2)
	leader.createMeeting(secondShardID, 5)
	leader.commitDrain(core.DrainTarget{NodeName: "gateway"})
	leader.advance(core.TickInterval)
	require.Equal(t, drainedGateway, leader.assignments[secondShardID].Owner.Incarnation)
	leader.register(gatewayRole, "successor", "north")

	leader.DrainIncarnation(leader.now, drainedGateway)
	leader.AdvanceClock(leader.now + core.TickInterval)
	require.Len(t, leader.TakeEffects().Writes, 1)
	leader.SuspendShard(leader.now, 2)
	status := leader.GetNodeStatus(drainedGateway)
	require.Equal(t, []uint32{1, 1, 5}, []uint32{status.MeetingCount, status.RunningMeetingCount, status.MemberCount})
	require.False(t, leader.IsZoneVacated(leader.now, "south"))

	leader.ResumeShard(2)
	leader.commitAll()
	require.Zero(t, leader.GetNodeStatus(drainedGateway).MeetingCount)
	require.True(t, leader.IsZoneVacated(leader.now, "south"))
}
