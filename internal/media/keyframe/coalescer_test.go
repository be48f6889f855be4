package keyframe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// collectRequestTimes repeats a request until endTime. The sender answers after 50 ms, except the first lostCount times.
func collectRequestTimes(priority Priority, endTime time.Duration, lostCount int) (times []time.Duration) {
	var coalescer Coalescer
	for now := time.Duration(0); now < 3*time.Second; now += 10 * time.Millisecond {
		if len(times) > lostCount && now == times[len(times)-1]+50*time.Millisecond {
			coalescer.ObserveKeyframe(now)
		}
		if now < endTime {
			coalescer.RequestKeyframe(now, priority)
		}
		if coalescer.PollRequest(now) {
			times = append(times, now)
		}
	}
	return times
}

func TestRequestsAreSpacedByPriority(t *testing.T) {
	require.Equal(t, []time.Duration{0, UrgentInterval, 2 * UrgentInterval}, collectRequestTimes(PriorityUrgent, 1020*time.Millisecond, 0))
	require.Equal(t, []time.Duration{0, DeferredInterval}, collectRequestTimes(PriorityDeferred, 1020*time.Millisecond, 0))
}

func TestLostRequestIsRetriedAndEndsWithTheKeyframe(t *testing.T) {
	require.Equal(t, []time.Duration{0, UrgentInterval}, collectRequestTimes(PriorityDeferred, 550*time.Millisecond, 1))
}

func TestAbandonedRequestExpires(t *testing.T) {
	require.Equal(t, []time.Duration{0}, collectRequestTimes(PriorityUrgent, 100*time.Millisecond, 1))
}

func TestDeferredRequestsCompensateForUrgentOnes(t *testing.T) {
	var coalescer Coalescer
	keyframeCount := 0
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		coalescer.RequestKeyframe(now, PriorityDeferred)
		if now%(4*time.Second) == 0 {
			coalescer.RequestKeyframe(now, PriorityUrgent)
		}
		if coalescer.PollRequest(now) {
			coalescer.ObserveKeyframe(now)
			keyframeCount++
		}
	}
	require.Less(t, keyframeCount, 60)
}
