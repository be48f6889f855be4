package generator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func forEachEntry(handle func(deadline time.Duration, value int)) func([]wheelEntry[int]) {
	return func(entries []wheelEntry[int]) {
		for _, entry := range entries {
			handle(entry.deadline, entry.value)
		}
	}
}

func TestWheelExpiresEveryEntryOnceAndNeverEarly(t *testing.T) {
	const step, entryCount = time.Millisecond, 5000
	start := -time.Second
	wheel := newTimerWheel[int](start)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range entryCount {
		wheel.schedule(start+time.Duration(random.Int64N(int64(20*time.Second))), index)
	}
	expired := map[int]bool{}
	for now := start; now < 20*time.Second; now += step {
		for wheel.expireSlot(now, forEachEntry(func(deadline time.Duration, index int) {
			require.False(t, expired[index])
			expired[index] = true
			require.LessOrEqual(t, deadline, now)
			require.Less(t, now-deadline, step+1<<wheelSlotShift)
		})) {
		}
	}
	require.Len(t, expired, entryCount)
}

func TestWheelKeepsInsertionOrderForPastDeadlines(t *testing.T) {
	wheel := newTimerWheel[int](time.Second)
	wheel.schedule(0, 1)
	wheel.schedule(time.Millisecond, 2)
	var order []int
	for wheel.expireSlot(2*time.Second, forEachEntry(func(_ time.Duration, value int) {
		order = append(order, value)
		if value == 1 {
			wheel.schedule(0, 3)
		}
	})) {
	}
	require.Equal(t, []int{1, 2, 3}, order)
}
