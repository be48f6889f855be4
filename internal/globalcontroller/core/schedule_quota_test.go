package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestRestrictedCallerCannotFillScheduleLimit(t *testing.T) {
	stored := listMinutelySchedules("school-a.math", maxScheduleCount/2)
	for _, schedule := range stored {
		schedule.CallerPrefix = "school-a."
	}
	leader := newScheduleLeader(t, stored...)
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
	for callerPrefix, limit := range map[string]int{"school-a.": maxScheduleCount / 2, "": maxScheduleCount} {
		stored := listMinutelySchedules(callerPrefix+"math", limit-2)
		for _, schedule := range stored {
			schedule.CallerPrefix = callerPrefix
		}
		leader, refusedCount := newScheduleLeader(t, stored...), 0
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
		require.Equal(t, []int{limit, 1}, []int{len(leader.ListSchedules(nil)), refusedCount}, "caller prefix %q", callerPrefix)
	}
}

func TestRetryOfScheduleInFlightCountsOnceTowardLimit(t *testing.T) {
	leader := newScheduleLeader(t, listMinutelySchedules("math", maxScheduleCount-2)...)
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
