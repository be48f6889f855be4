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
)

func TestSchedulePageEqualsFilteredList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateSchedule := func() *clusterpb.Schedule {
		return newSchedule(fmt.Sprintf("%b", random.IntN(40)), monday.Add(time.Duration(random.IntN(8))*time.Millisecond), 30)
	}
	leader := newScheduleLeader(t)
	for range 1000 {
		leader.schedules.apply(ScheduleChange{generateSchedule(), random.IntN(3) == 0})
		request := &clusterpb.ListSchedulesRequest{MeetingIdPrefix: generateSchedule().MeetingId, Limit: 1 + random.Uint32N(30)}
		request.MeetingIdPrefix = request.MeetingIdPrefix[:random.IntN(len(request.MeetingIdPrefix)+1)]
		if random.IntN(2) == 0 {
			request.After = generateSchedule()
		}
		var expected []*clusterpb.Schedule
		for _, schedule := range leader.schedules.all {
			isAfter := request.After == nil || compareSchedules(schedule, request.After) > 0
			if isAfter && strings.HasPrefix(schedule.MeetingId, request.MeetingIdPrefix) && len(expected) < int(request.Limit) {
				expected = append(expected, schedule)
			}
		}
		require.Equal(t, expected, leader.ListSchedules(request), "request %v", request)
	}
}

func TestScheduleSnapshotIgnoresLaterCommits(t *testing.T) {
	stored := listMinutelySchedules("math", 3)
	for _, request := range []*clusterpb.SetScheduleRequest{
		{Schedule: newSchedule("math", monday, 31)},
		{Schedule: newSchedule("art", monday, 30)},
		{Schedule: newSchedule("math", monday, 0), Remove: true},
	} {
		leader := newScheduleLeader(t, stored...)
		listSchedules := leader.SnapshotSchedules()
		_, err := commitSchedules(t, leader, request)
		require.NoError(t, err)
		require.Equal(t, stored, listSchedules(nil))
		require.NotEqual(t, stored, leader.SnapshotSchedules()(nil))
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
	for index := range 30_000 {
		schedules = append(schedules, listMinutelySchedules(fmt.Sprintf("school%d-math", index), 4)...)
	}
	leader, request := newScheduleLeader(t, schedules...), &clusterpb.ListSchedulesRequest{MeetingIdPrefix: "school500-"}
	require.Len(t, leader.ListSchedules(request), 4)
	scanDuration := measureMinDuration(func() {
		require.False(t, slices.ContainsFunc(leader.schedules.all, func(schedule *clusterpb.Schedule) bool { return strings.HasPrefix(schedule.MeetingId, "absent") }))
	})
	// The list reads about 250 of 120,000 schedules.
	require.Less(t, measureMinDuration(func() { leader.ListSchedules(request) }), scanDuration/5)
}
