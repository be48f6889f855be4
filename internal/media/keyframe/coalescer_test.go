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

func TestLaterRetriesAreEarly(t *testing.T) {
	expected := []time.Duration{0, UrgentInterval, 2*UrgentInterval - retryAdvance, 3*UrgentInterval - retryAdvance}
	require.Equal(t, expected, collectRequestTimes(PriorityUrgent, 1380*time.Millisecond, 3))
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

func TestPublisherThatMovesUnderUrgentRequestsSendsAtMost21KeyframesIn10s(t *testing.T) {
	for moveTime := 5 * time.Second; moveTime < 6*time.Second; moveTime += 20 * time.Millisecond {
		var coalescer Coalescer
		keyframeCount := 0
		for now := time.Duration(0); now < 10*time.Second; now += 5 * time.Millisecond {
			if now == moveTime {
				coalescer = Coalescer{}
			}
			coalescer.RequestKeyframe(now, PriorityUrgent)
			if now == moveTime || coalescer.PollRequest(now) {
				coalescer.ObserveKeyframe(now)
				keyframeCount++
			}
		}
		require.LessOrEqual(t, keyframeCount, 21, "moveTime %v", moveTime)
	}
}

func TestExpensiveKeyframePostponesRequests(t *testing.T) {
	findRequestTime := func(priority Priority, transferTime time.Duration) (now time.Duration) {
		var coalescer Coalescer
		coalescer.ObserveKeyframe(0)
		coalescer.ObserveTransfer(transferTime, transferTime)
		for now = transferTime; ; now += 10 * time.Millisecond {
			if coalescer.RequestKeyframe(now, priority); coalescer.PollRequest(now) {
				return now
			}
		}
	}
	require.Equal(t, senderInterval, findRequestTime(PriorityUrgent, senderInterval/2))
	require.LessOrEqual(t, findRequestTime(PriorityDeferred, harmlessTransferTime), DeferredInterval)
	require.Equal(t, 800*time.Millisecond, findRequestTime(PriorityUrgent, 400*time.Millisecond))
	require.Equal(t, maxSpacing, findRequestTime(PriorityDeferred, 400*time.Millisecond))
}

func TestUpshiftDoesNotWaitAfterKeyframeOfBaseLayerAlone(t *testing.T) {
	for keyframeAge, isExpected := range map[time.Duration]bool{33 * time.Millisecond: true, senderInterval: false} {
		var coalescer Coalescer
		coalescer.ObserveKeyframe(time.Minute)
		coalescer.ObserveAddedLayers(keyframeAge)
		coalescer.RequestKeyframe(time.Minute+senderInterval, PriorityDeferred)
		require.Equal(t, isExpected, coalescer.PollRequest(time.Minute+senderInterval))
	}
}
