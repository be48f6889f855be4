package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// addTestNodes registers a gateway with incarnation 1 and a forwarder of 1 Gbit/s.
func addTestNodes(leader *Leader) {
	leader.AddNode(&clusterpb.Node{Incarnation: 1, Role: clusterpb.NodeRole_NODE_ROLE_GATEWAY, Name: "gateway", Zone: "north"})
	leader.AddNode(&clusterpb.Node{Incarnation: 2, Role: clusterpb.NodeRole_NODE_ROLE_FORWARDER, Name: "forwarder", Zone: "north", CapacityKbps: 1_000_000})
}

// resolveJoin commits the resulting writes, and returns the response.
func resolveJoin(t *testing.T, leader *Leader, request *clusterpb.ResolveMeetingRequest) (response *clusterpb.AssignmentResponse) {
	request.GatewayIncarnation, request.ResolveLesson = 1, true
	leader.ResolveMeeting(0, request, func(result *clusterpb.AssignmentResponse, err error) {
		require.NoError(t, err)
		response = result
	})
	for _, write := range leader.TakeEffects().Writes {
		leader.CompleteWrite(0, write, 3)
	}
	return response
}

func TestJoinsToLessonsThatAreNotOpenReserveNoCapacity(t *testing.T) {
	var stored []*clusterpb.Schedule
	for day := 1; day <= 200; day++ {
		stored = append(stored, newSchedule("math", monday.AddDate(0, 0, day), 30))
	}
	leader := newScheduleLeader(t, stored...)
	addTestNodes(leader)
	var key string
	for _, schedule := range stored[1:] {
		response := resolveJoin(t, leader, &clusterpb.ResolveMeetingRequest{MeetingId: "math", LessonId: schedule.LessonId, DeclaredSize: 30, SlotLayers: slices.Repeat([]uint32{2}, 32)})
		require.Nil(t, response.GetRefusal())
		key = response.GetAssignment().MeetingId
	}
	require.Zero(t, placement.SummarizeZones(leader.fleet.FindZone("north")).Load.Reserved)
	require.NotNil(t, resolveJoin(t, leader, &clusterpb.ResolveMeetingRequest{MeetingId: "art", SlotLayers: []uint32{2}}).GetAssignment())

	leader.SetMemberCount(0, key, 1)
	require.GreaterOrEqual(t, leader.fleet.PredictMemberCount(leader.meetings[key].placement), 15, "a lesson that its teacher opens early reserves its class")
}

func TestDueSchedulesAreScannedInBoundedSteps(t *testing.T) {
	var stored []*clusterpb.Schedule
	for index := range 2*maxDueSchedulesPerStep + 1 {
		stored = append(stored, newSchedule(fmt.Sprint("tutoring-", index), monday, 2))
	}
	// The second lesson of a meeting counts in no step.
	leader := newScheduleLeader(t, append(stored, newSchedule("tutoring-0", monday.Add(time.Minute), 2))...)
	var counts []int
	for step := range 6 {
		leader.AdvanceSchedules(monday.Add(time.Duration(step) * TickInterval))
		counts = append(counts, leader.fleet.FindZone("north").ScheduledMemberCount)
	}
	total := 2 * len(stored)
	require.Equal(t, []int{0, 0, total, total, total, total}, counts)
}

func TestPageOfMeetingsReadsOnlyItsOwnEntries(t *testing.T) {
	const meetingCount = 2000
	cluster, err := config.Generate([]string{"north=192.0.2.1"})
	require.NoError(t, err)
	state := State{Attendance: map[string]placement.Attendance{}}
	for index := range meetingCount {
		key := fmt.Sprintf("school-%d.class-%04d", index%2, index)
		state.Assignments = append(state.Assignments, &clusterpb.Assignment{MeetingId: key, OriginZone: "north", Owner: &clusterpb.Node{Incarnation: 1}})
		state.Attendance[key] = placement.NewSettledAttendance(0, 1)
	}
	leader := NewLeader(0, cluster, rand.New(rand.NewPCG(1, 2)), state)
	leader.SetMemberCount(0, "school-1.class-0003", 0)
	listKeys := func(afterKey string) (keys []string) {
		for _, entry := range leader.ListMeetings(&clusterpb.ListMeetingsRequest{MeetingIdPrefix: "school-1", AfterMeetingId: afterKey, Limit: 2}) {
			keys = append(keys, entry.Assignment.MeetingId)
		}
		return keys
	}
	require.Equal(t, []string{"school-1.class-0001", "school-1.class-0005"}, listKeys(""))
	// A read of any other meeting would now panic.
	for key, target := range leader.meetings {
		if key < "school-1.class-0007" || key > "school-1.class-0009" {
			target.placement = nil
		}
	}
	require.Equal(t, []string{"school-1.class-0007", "school-1.class-0009"}, listKeys("school-1.class-0005"))
}

func TestScheduleQuotaCountsBytes(t *testing.T) {
	leader := newLimitedLeader(t)
	bannedIDs := make([]string, 100)
	for index := range bannedIDs {
		bannedIDs[index] = fmt.Sprint(strings.Repeat("x", 125), index)
	}
	storeSchedule := func(index int, bannedIDs []string) error {
		schedule := newSchedule(fmt.Sprint("school-a.class-", index), monday, 30)
		schedule.CallerPrefix, schedule.Policy = "school-a.", &clusterpb.LessonPolicy{BannedIds: bannedIDs}
		_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: schedule})
		return err
	}
	const scheduleCount = 100
	for index := range scheduleCount {
		require.NoError(t, storeSchedule(index, nil))
	}
	largeCount := 0
	for largeCount < scheduleCount && storeSchedule(largeCount, bannedIDs) == nil {
		largeCount++
	}
	require.InDelta(t, (testScheduleLimit/2-scheduleCount)*timetable.BytesPerWeight/(100*146), largeCount, 1)
	require.ErrorContains(t, storeSchedule(scheduleCount, bannedIDs), "quota")
	require.NoError(t, storeSchedule(0, bannedIDs), "a replacement of equal size needs no quota")
	require.NoError(t, storeSchedule(0, nil))
	require.NoError(t, storeSchedule(largeCount, bannedIDs))

	shortBans := &clusterpb.LessonPolicy{BannedIds: slices.Repeat([]string{"1"}, 100)}
	require.GreaterOrEqual(t, timetable.ComputeWeight(&clusterpb.Schedule{Policy: shortBans}), 4, "100 short bans take the memory of 4 plain schedules")
}

func newTwoShardLeader(t *testing.T) *Leader {
	cluster, err := config.Generate([]string{"north=192.0.2.1"})
	require.NoError(t, err)
	leader := NewLeader(0, cluster, rand.New(rand.NewPCG(1, 2)), State{ShardCount: 2})
	leader.LoadShard(0, 1, ShardState{})
	leader.LoadShard(0, 2, ShardState{})
	return leader
}

func TestImportThatWaitsForSuspendedShardBlocksNoOther(t *testing.T) {
	leader, meetingIDs := newTwoShardLeader(t), map[int]string{}
	for index := 0; len(meetingIDs) < 2; index++ {
		meetingID := fmt.Sprint("class-", index)
		meetingIDs[leader.selectShard(meetingID)] = meetingID
	}
	leader.SetSchedule(monday, &clusterpb.SetScheduleRequest{Schedules: listMinutelySchedules(meetingIDs[1], maxScheduleBatchSize)}, func(error) {})
	require.Len(t, leader.TakeEffects().Writes, maxScheduleBatchSize)
	leader.SuspendShard(0, 1)
	_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedules: listMinutelySchedules(meetingIDs[2], 2)})
	require.NoError(t, err)
}

func TestExpiryPassesLongLessonsInBoundedSteps(t *testing.T) {
	stored := []*clusterpb.Schedule{newSchedule("short", monday.Add(time.Minute), 2)}
	for index := range maxDueSchedulesPerStep {
		long := newSchedule(fmt.Sprint("long-", index), monday, 2)
		long.EndUnixMs = monday.Add(10 * time.Hour).UnixMilli()
		stored = append(stored, long)
	}
	leader := newScheduleLeader(t, stored...)
	countExpired := func(sinceStart time.Duration) int {
		leader.ExpireSchedules(monday.Add(sinceStart))
		return len(leader.TakeEffects().Writes)
	}
	require.Equal(t, []int{0, 1, maxExpiredSchedulesPerScan}, []int{countExpired(5 * time.Hour), countExpired(5 * time.Hour), countExpired(12 * time.Hour)})
}

func TestPendingWritesOfSlowShardRefuseNoMeetingOfAnother(t *testing.T) {
	leader := newTwoShardLeader(t)
	addTestNodes(leader)
	for range maxPendingWriteCount {
		leader.requestWrite(1, MeetingDeletion{}, func(time.Duration, uint64) {})
	}
	leader.TakeEffects()
	for index := range 8 {
		meetingID := fmt.Sprint("class-", index)
		response := resolveJoin(t, leader, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID})
		require.Equal(t, leader.selectShard(meetingID) == 1, response.GetRefusal() != nil, meetingID)
	}
}

func TestLargeDeclarationsWithoutMembersLeaveCapacityToOthers(t *testing.T) {
	leader := newScheduleLeader(t)
	addTestNodes(leader)
	startMeeting := func(meetingID string, declaredSize uint32, memberCount int) *clusterpb.Refusal {
		response := resolveJoin(t, leader, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, DeclaredSize: declaredSize, SlotLayers: []uint32{2}})
		leader.SetMemberCount(0, meetingID, memberCount)
		return response.GetRefusal()
	}
	for index := range 20 {
		startMeeting(fmt.Sprint("school-1.class-", index), 3000, 1)
	}
	require.Nil(t, startMeeting("school-2.math", 25, 1))
	require.Nil(t, startMeeting("school-2.assembly", 0, leader.fleet.CountSchedulableMembers()*3/2))
	require.NotNil(t, startMeeting("school-2.art", 25, 1))
}
