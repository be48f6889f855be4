package timetable

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
)

func compareStarts(a, b *clusterpb.Schedule) int {
	return cmp.Or(cmp.Compare(a.StartUnixMs, b.StartUnixMs), cmp.Compare(a.MeetingId, b.MeetingId))
}

func filterSchedules(schedules map[string]*clusterpb.Schedule, request *clusterpb.ListSchedulesRequest) (selected []*clusterpb.Schedule) {
	compare := func(a, b *clusterpb.Schedule) int {
		return cmp.Or(compareStarts(a, b), cmp.Compare(a.LessonId, b.LessonId))
	}
	for _, schedule := range slices.SortedFunc(maps.Values(schedules), compare) {
		isMeetingSelected := (schedule.MeetingId == request.MeetingId || request.MeetingId == "") && auth.MatchesMeetingPrefix(schedule.MeetingId, request.MeetingIdPrefix)
		isTimeSelected := schedule.StartUnixMs >= request.FromUnixMs && (request.UntilUnixMs == 0 || schedule.StartUnixMs < request.UntilUnixMs)
		isAfter := request.After == nil || compareStarts(schedule, request.After) > 0
		if schedule.State == 0 && isMeetingSelected && isTimeSelected && isAfter && len(selected) < int(request.Limit) {
			selected = append(selected, schedule)
		}
	}
	return selected
}

func TestIndexAndItsClonesEqualFilteredMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateSchedule := func() *clusterpb.Schedule {
		schedule := &clusterpb.Schedule{MeetingId: fmt.Sprintf("%b-%b", random.IntN(20), random.IntN(4)), LessonId: 1 + random.Int64N(4), StartUnixMs: 1 + random.Int64N(4)}
		if schedule.State = clusterpb.ScheduleState(max(0, random.IntN(10)-7)); !IsJoinable(schedule) {
			schedule.StartUnixMs = 0
		}
		return schedule
	}
	index, expected := NewIndex(), map[string]*clusterpb.Schedule{}
	clone, expectedInClone := index.Clone(), maps.Clone(expected)
	for step := range 3000 {
		schedule := generateSchedule()
		key := fmt.Sprint(schedule.MeetingId, "/", schedule.LessonId)
		require.Same(t, expected[key], index.FindByID(schedule.MeetingId, schedule.LessonId))
		if random.IntN(4) == 0 {
			index.Delete(schedule.MeetingId, schedule.LessonId)
			delete(expected, key)
		} else {
			index.Put(schedule)
			expected[key] = schedule
		}
		meetingID := generateSchedule().MeetingId
		request := &clusterpb.ListSchedulesRequest{
			MeetingIdPrefix: meetingID[:random.IntN(len(meetingID)+1)], Limit: 1 + random.Uint32N(30), FromUnixMs: random.Int64N(3), UntilUnixMs: random.Int64N(7),
		}
		if random.IntN(2) == 0 {
			request.After = generateSchedule()
		}
		if random.IntN(4) == 0 {
			request.MeetingId = meetingID
		}
		require.Equal(t, filterSchedules(expected, request), slices.Collect(index.ScanListed(request)), "request %v", request)
		require.Equal(t, filterSchedules(expectedInClone, request), slices.Collect(clone.ScanListed(request)), "request %v", request)
		require.Equal(t, []int{len(expected), len(expected)}, []int{index.CountAll(), index.CountByCaller("").Joinable + index.CountByCaller("").Tombstones})
		if step%100 == 0 {
			clone, expectedInClone = index.Clone(), maps.Clone(expected)
		}
	}
}

// measureMinDuration returns the shortest of 30 runs, which other processes on the machine rarely prolong.
func measureMinDuration(runOperation func()) time.Duration {
	durations := make([]time.Duration, 30)
	for index := range durations {
		startTime := time.Now()
		runOperation()
		durations[index] = time.Since(startTime)
	}
	return slices.Min(durations)
}

func TestListOfOneSchoolSkipsOtherSchools(t *testing.T) {
	var schedules []*clusterpb.Schedule
	for index := range int64(120_000) {
		schedules = append(schedules, &clusterpb.Schedule{MeetingId: fmt.Sprintf("school%d-math", index/4), LessonId: 1 + index%4, StartUnixMs: 1 + index%4})
	}
	selection := NewIndex(schedules...).ScanListed(&clusterpb.ListSchedulesRequest{MeetingIdPrefix: "school500-"})
	require.Len(t, slices.Collect(selection), 4)
	scanDuration := measureMinDuration(func() {
		require.False(t, slices.ContainsFunc(schedules, func(schedule *clusterpb.Schedule) bool { return strings.HasPrefix(schedule.MeetingId, "absent") }))
	})
	// The list reads about 300 of 120,000 schedules.
	require.Less(t, measureMinDuration(func() { _ = slices.Collect(selection) }), scanDuration/5)
}
