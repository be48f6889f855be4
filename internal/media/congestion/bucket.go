package congestion

import "time"

const (
	// If the capacity appears to rise by reboundGain within reboundWindow of an overload, a token
	// bucket has refilled: real recoveries are rarely so soon.
	reboundGain   = 1.3
	reboundWindow = 3 * time.Second

	// An overload of fewer than minOverloadSampleCount samples was a stall of the path or of a host.
	minOverloadSampleCount = 2

	// sameRateTolerance is the relative difference within which two overloads show one bucket's rate.
	sameRateTolerance = 0.08
)

// detectTokenBucket sets the ceiling to a capacity that was measured during an overload, if bursts
// pass faster again soon afterwards.
func (c *Controller) detectTokenBucket(now time.Duration, hasSample, hasLoss bool) {
	l, capacity := &c.ceiling, c.capacity.estimate
	l.confirmTokenBucket(now, &c.capacity)
	switch {
	case capacity < c.allocatedRate:
		if now >= l.reboundEnd {
			l.overloadSampleCount = 0
		}
		// The overload explains the loss of the packets in flight.
		l.overloadCapacity, l.reboundEnd = capacity, now+reboundWindow
		l.score, l.ignoreUntil, l.isMeasuringTrial = 0, now, false
		l.isCeilingDue = true
	case l.isBucketConfirmed && l.isCeilingDue && c.delay.ownQueueDelay <= standingQueueDelay:
		l.isCeilingDue, l.reboundEnd = false, now
		c.setCeiling(now, min(capacity, l.overloadCapacity))
	case now >= l.reboundEnd:
	case capacity > l.overloadCapacity*reboundGain:
		l.reboundEnd = now
		// A bucket refills only while its queue is empty.
		if l.overloadSampleCount >= minOverloadSampleCount && !c.delay.hasForeignQueue() {
			c.setCeiling(now, l.overloadCapacity)
		}
	case c.delay.ownQueueDelay > standingQueueDelay:
		l.overloadCapacity = capacity
	}
	// An empty bucket delays or drops packets. Slow samples with neither are jitter.
	if hasSample && now < l.reboundEnd && (hasLoss || c.delay.queueDelay > 3*c.delay.jitter) {
		l.overloadSampleCount++
	}
}

// confirmTokenBucket recognizes a capacity that returns to that of the last overload just after a rise.
func (l *lossCeiling) confirmTokenBucket(now time.Duration, capacity *capacityEstimator) {
	if l.overloadCapacity == 0 {
		return
	}
	switch ratio := capacity.latest / l.overloadCapacity; {
	case capacity.provenRate > l.overloadCapacity*hiddenLimitGain && l.riseTime == 0 && (now < l.reboundEnd || l.isActive()):
		l.riseTime = now
	case ratio < 1+sameRateTolerance && l.riseTime != 0:
		l.isBucketConfirmed = l.isBucketConfirmed || ratio > 1-sameRateTolerance && now-l.riseTime < reboundWindow
		l.riseTime = 0
	}
}
