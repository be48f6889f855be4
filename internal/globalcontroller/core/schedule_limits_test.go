package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func listMinutelySchedules(meetingID string, count int) (schedules []*clusterpb.Schedule) {
	for index := range count {
		schedules = append(schedules, newSchedule(meetingID, monday.Add(time.Duration(index)*time.Minute), 30))
	}
	return schedules
}

func TestParallelImportQueuesFewWrites(t *testing.T) {
	leader, refusedCount := newScheduleLeader(t), 0
	for range 100 {
		leader.SetSchedule(monday, &clusterpb.SetScheduleRequest{Schedules: listMinutelySchedules("math", 1000)}, func(error) { refusedCount++ })
	}
	leader.SetSchedule(monday, &clusterpb.SetScheduleRequest{Schedule: newSchedule("art", monday, 30)}, func(error) { refusedCount++ })
	require.Equal(t, []int{1001, 99}, []int{len(leader.TakeEffects().Writes), refusedCount})
}

func TestLargeDeletionProceedsInSteps(t *testing.T) {
	leader := newScheduleLeader(t, listMinutelySchedules("math", 2500)...)
	for _, expectedCount := range []int{1500, 500, 0} {
		_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{MeetingId: "math"}, Remove: true})
		require.Equal(t, expectedCount, len(listSchedules(leader, nil)))
		require.Equal(t, expectedCount == 0, err == nil, "only the last step reports success")
	}
}

func TestWrongClockOfLeaderDeletesNoSchedule(t *testing.T) {
	leader := newScheduleLeader(t, newSchedule("math", monday, 30))
	leader.AdvanceSchedules(monday.AddDate(0, 1, 0))
	require.Empty(t, leader.TakeEffects().Writes)
}
