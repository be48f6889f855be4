package congestion

import "time"

const (
	// reboundGain bounds the error of a rate that was measured during an overload.
	reboundGain = 1.3

	// One slow sample below suspectRatio times the allocated rate can be the first sign of an empty token bucket.
	// The next may take seconds if the excess is small, so padding provokes it.
	suspectRatio = 4
)

// tokenBucket is the hypothesis that the latest overload met a token bucket, which passes bursts quickly
// again once it has refilled. The bucket was empty at that overload, so a path that has since delivered
// more than it could have refilled has really recovered.
type tokenBucket struct {
	// rate is the capacity during the overload. A rebound until reboundEnd sets a ceiling at it.
	rate       rate
	reboundEnd time.Duration
	// previousRate is the rate of the latest overload that ended in a rebound.
	previousRate rate
	// tokenBytes is the most that the bucket can hold now. A negative value refutes it.
	tokenBytes float32
	// lowestAllocatedRate is the lowest allocation below the demand since the overload. A bucket that has refilled meanwhile has a higher rate.
	lowestAllocatedRate rate
}

func (b *tokenBucket) recordOverload(now time.Duration, capacity rate) {
	*b = tokenBucket{rate: capacity, previousRate: b.previousRate, reboundEnd: now + stateDuration, tokenBytes: minBurstBytes, lowestAllocatedRate: rateFromKbps(MaxKbps)}
}

// suspectTokenBucket starts the padding that verifies one slow sample after previousCapacity.
func (c *Controller) suspectTokenBucket(now time.Duration, previousCapacity rate) {
	if suspectRate := suspectRatio * c.allocatedRate; c.capacity.latest < suspectRate && previousCapacity > hiddenLimitGain*suspectRate {
		c.prober.verificationEnd = now + stateDuration
	}
}

// detectTokenBucket sets a ceiling if bursts pass much faster soon after an overload.
func (c *Controller) detectTokenBucket(now time.Duration, r report, hasSample bool) {
	b, d, capacity := &c.bucket, &c.delay, c.capacity.estimate
	refillRate := max(b.rate, c.ceiling.limit) * reboundGain
	b.tokenBytes = min(b.tokenBytes+refillRate.getBytesIn(r.arrivalSpan), maxBucketBytes) - float32(r.receivedBytes)
	isOverloaded := capacity*keepShare < c.allocatedRate
	if isOverloaded {
		// The overload explains the loss of the packets in flight.
		c.loss.score, c.loss.ignoreUntil = 0, max(c.loss.ignoreUntil, now)
	}
	// During a downshift the allocated rate has fallen already. A much faster sample then includes tokens.
	isLimited := isOverloaded || c.getState(now) != stateSteady && capacity*keepShare < c.demandRate && (now >= b.reboundEnd || capacity < b.rate*reboundGain)
	// Layers that nearly use up the rate keep a bucket empty for seconds after its overflow, or after a trial of its ceiling.
	isNearlyFull := d.isOwnQueue && capacity*collapseShare < c.allocatedRate && capacity*keepShare < c.demandRate
	isLikelyBucket := now < c.pacingLimit.expiry || isSameRate(capacity, b.previousRate)
	isLimited = isLimited || isNearlyFull && isLikelyBucket && !c.ceiling.isActive()
	isDelayed := r.lostCount > 0 || d.queueDelay > 3*d.jitter || r.maxDelay-d.baseDelay > probeDeviations*d.jitter
	switch {
	case hasSample && isDelayed && isLimited:
		b.recordOverload(now, capacity)
	case b.tokenBytes < 0:
		b.reboundEnd = now
	case now < b.reboundEnd && capacity > b.rate*hiddenLimitGain && c.capacity.provenRate > b.rate:
		b.reboundEnd = now
		// A bucket that runs empty can pass for a varying path, but each overload shows the same rate.
		isVariation := c.isVarying(now) && !isSameRate(b.rate, b.previousRate)
		b.previousRate = b.rate
		// A bucket refills only while its queue is empty.
		if !isVariation && !d.hasForeignQueue() && max(b.rate*raiseShare, b.lowestAllocatedRate/keepShare) < c.demandRate {
			c.setCeiling(now, max(b.rate, b.lowestAllocatedRate/baseRaiseShare))
			// The bucket is nearly empty now, so the trial needs the fewest bytes.
			c.ceiling.trialStart = now
		}
	}
}
