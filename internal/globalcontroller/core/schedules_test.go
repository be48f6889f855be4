package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

var monday = time.Date(2030, 1, 7, 9, 0, 0, 0, time.UTC)

func newSchedule(meetingID string, startTime time.Time, declaredSize uint32) *clusterpb.Schedule {
	return &clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: startTime.UnixMilli(), DeclaredSize: declaredSize, OriginZone: "north"}
}

func newScheduleLeader(t testing.TB, stored ...*clusterpb.Schedule) *Leader {
	cluster, err := config.Generate([]string{"north=192.0.2.1"})
	require.NoError(t, err)
	for _, schedule := range stored {
		schedule.LessonId = schedule.StartUnixMs
	}
	return NewLeader(0, cluster, rand.New(rand.NewPCG(1, 2)), State{Schedules: timetable.NewIndex(stored...), WallTime: monday})
}

func listSchedules(leader *Leader, request *clusterpb.ListSchedulesRequest) []*clusterpb.Schedule {
	return slices.Collect(leader.SnapshotSchedules().ScanListed(request))
}

func TestNewLeaderSelectsCurrentLessonBeforeItsFirstScan(t *testing.T) {
	leader := newScheduleLeader(t, newSchedule("math", monday.Add(-time.Hour), 10), newSchedule("math", monday, 10))
	current, _ := leader.schedules.findCurrent("math")
	require.Equal(t, monday.UnixMilli(), current.StartUnixMs)
}

// commitSchedules returns the changes that request commits on the Sunday before monday, and its result.
func commitSchedules(t *testing.T, leader *Leader, request *clusterpb.SetScheduleRequest) (changes []ScheduleChange, err error) {
	replyCount := 0
	leader.SetSchedule(monday.AddDate(0, 0, -1), request, func(result error) { replyCount, err = replyCount+1, result })
	for _, write := range leader.TakeEffects().Writes {
		require.Zero(t, replyCount, "the reply follows the last commit")
		changes = append(changes, write.Change.(ScheduleChange))
		leader.CompleteWrite(0, write, 1)
	}
	require.Equal(t, 1, replyCount)
	return changes, err
}

func listDeclaredSizes(leader *Leader, request *clusterpb.ListSchedulesRequest) (sizes []uint32) {
	for _, schedule := range listSchedules(leader, request) {
		sizes = append(sizes, schedule.DeclaredSize)
	}
	return sizes
}

func TestMeetingKeepsOneSchedulePerStart(t *testing.T) {
	leader, tuesday := newScheduleLeader(t), monday.AddDate(0, 0, 1)
	for _, request := range []*clusterpb.SetScheduleRequest{
		{Schedule: newSchedule("math", monday, 9)},
		{Schedules: []*clusterpb.Schedule{newSchedule("math", tuesday, 30), newSchedule("art", tuesday, 20), newSchedule("math", monday, 10)}},
	} {
		_, err := commitSchedules(t, leader, request)
		require.NoError(t, err)
	}
	changes, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedules: []*clusterpb.Schedule{newSchedule("valid", monday, 1), newSchedule("empty", monday, 0)}})
	require.ErrorContains(t, err, `schedule of "empty": declared_size is 0`)
	require.Empty(t, changes)
	require.Equal(t, []uint32{10, 20, 30}, listDeclaredSizes(leader, nil))
	require.Equal(t, []uint32{10, 30}, listDeclaredSizes(leader, &clusterpb.ListSchedulesRequest{MeetingIdPrefix: "math"}))
	require.Equal(t, []uint32{20}, listDeclaredSizes(leader, &clusterpb.ListSchedulesRequest{After: newSchedule("math", monday, 0), Limit: 1}))

	for _, step := range []struct {
		wallTime                             time.Time
		expectedDueSize, expectedCurrentSize int
	}{{monday.Add(-time.Hour), 0, 10}, {monday, 10, 10}, {monday.Add(time.Hour), 0, 10}, {tuesday.Add(-time.Hour), 0, 30}} {
		leader.AdvanceSchedules(step.wallTime)
		leader.ExpireSchedules(step.wallTime)
		require.EqualValues(t, step.expectedDueSize, leader.schedules.findDue(lesson.FormatKey("math", monday.UnixMilli())).GetDeclaredSize())
		require.Equal(t, step.expectedDueSize, leader.fleet.FindZone("north").ScheduledMemberCount)
		current, _ := leader.schedules.findCurrent("math")
		require.EqualValues(t, step.expectedCurrentSize, current.GetDeclaredSize())
	}
	require.Len(t, leader.TakeEffects().Writes, 1, "Monday's schedule has expired")

	for _, step := range []struct {
		removed       *clusterpb.Schedule
		expectedSizes []uint32
	}{{newSchedule("art", monday, 0), []uint32{10, 20, 30}}, {newSchedule("art", tuesday, 0), []uint32{10, 30}}, {&clusterpb.Schedule{MeetingId: "math"}, nil}} {
		_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: step.removed, Remove: true})
		require.NoError(t, err)
		require.Equal(t, step.expectedSizes, listDeclaredSizes(leader, nil))
	}
}

// BenchmarkWeekOfSchedules times the leader's work with 1.2 million schedules, of which 30,000 are due.
func BenchmarkWeekOfSchedules(b *testing.B) {
	var schedules []*clusterpb.Schedule
	for index := range 1_200_000 {
		schedules = append(schedules, newSchedule(fmt.Sprint("class-", index/40), monday.Add(time.Duration(index%40-1)*time.Hour), 25))
	}
	leader, random := newScheduleLeader(b, schedules...), rand.New(rand.NewPCG(1, 2))
	b.Run("scan", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			leader.AdvanceSchedules(monday.Add(time.Duration(index%2) * scheduleScanInterval))
		}
	})
	b.Run("resolve_and_assign", func(b *testing.B) {
		for b.Loop() {
			key, _ := leader.selectLessonKey(&clusterpb.ResolveMeetingRequest{MeetingId: schedules[random.IntN(len(schedules))].MeetingId})
			require.Len(b, leader.buildLessons(&meeting{id: key}), 3)
		}
	})
}

func TestScheduleOutlivesItsRemovedZone(t *testing.T) {
	leader, schedule := newScheduleLeader(t), newSchedule("math", monday, 9)
	_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: schedule})
	require.NoError(t, err)
	replaced, err := config.Generate([]string{"replacement=192.0.2.1"})
	require.NoError(t, err)
	leader = NewLeader(0, replaced, rand.New(rand.NewPCG(1, 2)), State{Schedules: timetable.NewIndex(listSchedules(leader, nil)...), WallTime: monday})
	onDemand := newSchedule("art", monday, 20)
	onDemand.OnDemand = &clusterpb.OnDemandLesson{}
	_, err = commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedules: []*clusterpb.Schedule{newSchedule("math", monday, 10), onDemand}})
	require.NoError(t, err)
	leader.AdvanceSchedules(monday)
	require.Equal(t, 30, leader.fleet.FindZone("replacement").ScheduledMemberCount)
	_, err = commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: newSchedule("new", monday, 10)})
	require.ErrorContains(t, err, "is not a home zone")
}

func TestListOfSchedulesStaysWithinItsCallersPrefix(t *testing.T) {
	leader := newScheduleLeader(t, newSchedule("school-1-b.math", monday, 10), newSchedule("school-1-b-math", monday, 20))
	require.Equal(t, []uint32{20}, listDeclaredSizes(leader, &clusterpb.ListSchedulesRequest{MeetingIdPrefix: "school-1-b", ExcludedSchoolNames: []string{"school-1-b"}}))
}
