package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const testScheduleLimit = 2500

func newLimitedLeader(t *testing.T, stored ...*clusterpb.Schedule) *Leader {
	leader := newScheduleLeader(t, stored...)
	leader.schedules.maxCount = testScheduleLimit
	return leader
}

func TestRestrictedCallerCannotFillScheduleLimit(t *testing.T) {
	stored := listMinutelySchedules("school-a.math", testScheduleLimit/2)
	for _, schedule := range stored {
		schedule.CallerPrefix = "school-a."
	}
	leader := newLimitedLeader(t, stored...)
	addSchedule := func(callerPrefix string) error {
		schedule := newSchedule(callerPrefix+"art", monday, 30)
		schedule.CallerPrefix = callerPrefix
		_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: schedule})
		return err
	}
	require.ErrorContains(t, addSchedule("school-a."), "quota")
	_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: newSchedule("school-a.math", monday, 0), Remove: true})
	require.NoError(t, err)
	require.NoError(t, addSchedule("school-a."))
	require.NoError(t, addSchedule("school-b."))
	require.NoError(t, addSchedule("school-a."), "a replacement needs no quota")
}

func TestScheduleLimitsCountWritesInFlight(t *testing.T) {
	for callerPrefix, limit := range map[string]int{"school-a.": testScheduleLimit / 2, "": testScheduleLimit} {
		stored := listMinutelySchedules(callerPrefix+"math", limit-2)
		for _, schedule := range stored {
			schedule.CallerPrefix = callerPrefix
		}
		leader, refusedCount := newLimitedLeader(t, stored...), 0
		for _, concurrentNames := range [][]string{{"art"}, {"art", "biology", "chemistry"}} {
			for _, name := range concurrentNames {
				schedule := newSchedule(callerPrefix+name, monday, 30)
				schedule.CallerPrefix = callerPrefix
				leader.SetSchedule(monday, &clusterpb.SetScheduleRequest{Schedule: schedule}, func(err error) {
					if err != nil {
						refusedCount++
					}
				})
			}
			for _, write := range leader.TakeEffects().Writes {
				leader.CompleteWrite(0, write, 1)
			}
		}
		require.Equal(t, []int{limit, 1}, []int{len(listSchedules(leader, nil)), refusedCount}, "caller prefix %q", callerPrefix)
	}
}

func TestRetryOfScheduleInFlightCountsOnceTowardLimit(t *testing.T) {
	leader := newLimitedLeader(t, listMinutelySchedules("math", testScheduleLimit-2)...)
	var refusedIDs []string
	for _, meetingID := range []string{"art", "art", "biology", "biology", "chemistry"} {
		leader.SetSchedule(monday, &clusterpb.SetScheduleRequest{Schedule: newSchedule(meetingID, monday, 30)}, func(err error) {
			if err != nil {
				refusedIDs = append(refusedIDs, meetingID)
			}
		})
	}
	require.Equal(t, []string{"chemistry"}, refusedIDs)
}

func TestTombstonesOfOneCallerAreBounded(t *testing.T) {
	tombstones := listMinutelySchedules("school-a.math", testScheduleLimit+1)
	for _, schedule := range tombstones {
		schedule.CallerPrefix, schedule.State = "school-a.", clusterpb.ScheduleState_SCHEDULE_STATE_TOMBSTONE
	}
	leader := newLimitedLeader(t, tombstones...)
	for callerPrefix, isRefused := range map[string]bool{"school-a.": true, "school-b.": false} {
		schedule := newSchedule(callerPrefix+"art", monday, 30)
		schedule.CallerPrefix = callerPrefix
		_, err := commitSchedules(t, leader, &clusterpb.SetScheduleRequest{Schedule: schedule})
		require.Equal(t, isRefused, err != nil, "error is %v", err)
	}
}
