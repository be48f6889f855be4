package virtual_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
)

func TestEventsRunInOrderOfTimeAndScheduling(t *testing.T) {
	t.Parallel()
	type record struct {
		time  time.Duration
		index int
	}
	scheduler, random := virtual.NewScheduler(-100), rand.New(rand.NewPCG(1, 0))
	var expected, actual []record
	var scheduleEvent func()
	scheduleEvent = func() {
		if index, delay := len(expected), time.Duration(random.IntN(40)-3); index < 20_000 {
			expected = append(expected, record{scheduler.GetTime() + max(delay, 0), index})
			scheduler.Schedule(delay, func() {
				actual = append(actual, record{scheduler.GetTime(), index})
				scheduleEvent()
			})
		}
	}
	for range 1000 {
		scheduleEvent()
		scheduler.RunUntil(scheduler.GetTime() + 7)
	}
	slices.SortStableFunc(expected, func(a, b record) int { return cmp.Compare(a.time, b.time) })
	require.Equal(t, expected, actual)
}

func TestTimersDoNotAllocate(t *testing.T) {
	scheduler := virtual.NewScheduler(0)
	defer scheduler.Stop()
	process := scheduler.NewProcess(1).NewChild()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		process.Post(time.Millisecond, func() {})
		process.ScheduleTask(time.Second, func() {})
		scheduler.RunUntil(scheduler.GetTime() + time.Second)
	}))
}
