package congestion

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

const (
	// boundDriftPerSecond is the relative rise of the capacity that needs no proof.
	boundDriftPerSecond = 0.01

	// A sample adds at most riseThreshold/2 standard deviations to the CUSUM statistic, after riseAllowance is subtracted.
	riseThreshold = 8
	riseAllowance = 0.3

	// A bound is void once the measured noise exceeds the one that it assumed by maxNoiseRatio.
	maxNoiseRatio = 1.5

	// The excess of a trial doubles every trialDoublingTime plus two round trips.
	trialDoublingTime = 300 * time.Millisecond

	// maxBucketBytes is the largest token bucket that a trial empties, and bucketQueueBytes the smallest queue behind one.
	maxBucketBytes   = 64_000
	bucketQueueBytes = 4000
)

// capacityBound is the lowest upper bound of a loaded link's capacity since its last proven rise. Layers are added
// only within it.
//
// Faster bursts alone are weak evidence of a rise: jitter has outliers, and a token bucket passes bursts at the line
// rate. Where either can explain them, the path must deliver more bytes than a token bucket with the bound's rate
// could. A trial of padding supplies those bytes.
type capacityBound struct {
	rate rate
	// riseScore is the CUSUM statistic of the samples that were faster than rate.
	riseScore float32
	// tokenBytes is the most that the token bucket can hold now. A negative value refutes it.
	tokenBytes float32
	// assumedNoiseSeconds is the noise with which rate was computed before the jitter was measured, or 0.
	assumedNoiseSeconds float32
	// maxQueueBytes is the longest own queue that the path has held.
	maxQueueBytes float32
	updateTime    time.Duration
	// The bound counts as withholding a layer until withholdingEnd, which outlasts the low demand during a change of speaker.
	withholdingEnd time.Duration
	// A token bucket that an overload or a trial has emptied passes bursts quickly again before reboundEnd.
	reboundEnd time.Duration
	// isLossy means that sustained loss has set rate, so it also limits the allocated layers.
	isLossy bool
	// trialStart is 0 outside a trial.
	trialStart time.Duration
}

// isTokenBucketPossible reports whether a rate above the bound needs the proof of delivered bytes.
func (b *capacityBound) isTokenBucketPossible(now time.Duration) bool {
	return now < min(b.withholdingEnd, b.reboundEnd)
}

// updateBound lowers or raises the bound after the estimator has used a sample.
func (c *Controller) updateBound(now time.Duration) {
	b, e, noiseSeconds := &c.bound, &c.capacity, c.delay.getSpacingNoise()
	sample, upperBound := e.samples[e.newestIndex], e.upperBound
	b.rate, b.updateTime = clampRate(b.rate*(1+boundDriftPerSecond*rate(toSeconds(now-b.updateTime)))), now
	if upperBound < b.rate && (c.delay.isOwnQueue || e.estimate*keepShare < c.allocatedRate) {
		boundRate := upperBound
		if c.delay.jitterSampleCount < jitterWindowCount && c.delay.queueDelay < standingQueueDelay {
			// The jitter may still be underestimated, and no queue confirms the fall.
			boundRate = min(upperBound*reboundGain, b.rate)
		}
		b.setRate(boundRate, noiseSeconds)
		if c.delay.jitterSampleCount < jitterWindowCount {
			b.assumedNoiseSeconds = noiseSeconds
		}
	}
	deviationCount := (sample.byteCount/float32(b.rate) - sample.seconds) / (noiseSeconds * sqrt(max(sample.trainCount, 1)))
	b.riseScore = min(max(b.riseScore+min(deviationCount-riseAllowance, riseThreshold/2), 0), riseThreshold)
	needsDelivery := b.isTokenBucketPossible(now) || now < b.withholdingEnd && e.lowerBound < b.rate*reboundGain
	wasNoiseUnderestimated := b.assumedNoiseSeconds > 0 && noiseSeconds > maxNoiseRatio*b.assumedNoiseSeconds
	switch {
	case wasNoiseUnderestimated || b.tokenBytes < 0 || b.riseScore == riseThreshold && !needsDelivery:
		b.setRate(max(upperBound, b.rate), noiseSeconds)
	case deviationCount < changeDeviations && upperBound < b.rate*hiddenLimitGain:
		b.tokenBytes = min(b.tokenBytes, b.getEmptyBucketBytes(noiseSeconds))
	}
}

func (b *capacityBound) setRate(boundRate rate, noiseSeconds float32) {
	b.rate, b.riseScore, b.isLossy, b.assumedNoiseSeconds = boundRate, 0, false, 0
	b.tokenBytes = b.getEmptyBucketBytes(noiseSeconds)
}

// lowerToLossyRate takes the delivery rate of a path that drops packets although its bursts are fast, as a policer does.
func (b *capacityBound) lowerToLossyRate(now time.Duration, lossyRate rate, noiseSeconds float32) {
	b.setRate(clampRate(lossyRate), noiseSeconds)
	b.isLossy, b.withholdingEnd, b.reboundEnd = true, now+stateDuration, now+stateDuration
}

// getEmptyBucketBytes returns the tokens that are assumed after a slow sample. Jitter can shorten the time between two reports.
func (b *capacityBound) getEmptyBucketBytes(noiseSeconds float32) float32 {
	return minBurstBytes + float32(b.rate)*noiseSeconds*changeDeviations
}

// updateBoundTrial counts the delivered bytes against the bound, and starts or ends its trial.
func (c *Controller) updateBoundTrial(now time.Duration, r report) {
	b, d := &c.bound, &c.delay
	if r.arrivalSpan > 0 {
		b.tokenBytes = min(b.tokenBytes+(b.rate/keepShare).getBytesIn(r.arrivalSpan)-float32(r.receivedBytes), maxBucketBytes)
	}
	switch {
	case c.isVarying(now):
		b.rate, b.withholdingEnd = max(b.rate, c.variation.meanCapacity), 0
	case c.isContended(now) || c.shared.HasFairShare:
		b.withholdingEnd = 0 // The transport cannot deliver the whole capacity.
	case b.rate*raiseShare < c.demandRate:
		b.withholdingEnd = now + stateDuration
	}
	if d.isOwnQueue {
		b.maxQueueBytes = max(b.maxQueueBytes, min(b.rate, c.capacity.latest).getBytesIn(d.ownQueueDelay))
	}
	queueDelay := d.queueDelay
	if d.hasForeignQueue() {
		// The first bursts of a trial use saved tokens, so the start of its queue can pass for other traffic's.
		queueDelay = d.ownQueueDelay
	}
	hasQueue := queueDelay > toleratedQueueDelay+3*d.jitter || c.queue.isOverflowing(now) || c.loss.score >= lossScoreThreshold/4
	// The padding of a backoff empties a token bucket too, in stateSteady.
	isOverloaded := c.capacity.estimate*keepShare < c.allocatedRate || hasQueue && (b.trialStart > 0 || d.isOwnQueue || c.getState(now) != stateSteady)
	if isOverloaded || now < b.reboundEnd && (hasQueue || d.isOwnQueue || b.trialStart > 0) {
		b.reboundEnd = now + stateDuration
	}
	switch {
	case hasQueue && b.trialStart > 0:
		b.riseScore, b.trialStart = 0, 0
	case b.riseScore < riseThreshold/2 || now >= b.withholdingEnd || c.allocatedRate >= c.demandRate:
		b.trialStart = 0
	case b.trialStart == 0 && !hasQueue:
		b.trialStart = now
	}
}

// getBoundTrialRate returns the total rate of the bound's trial at time now, or 0 outside a trial. The initial
// excess fits the known queue until feedback can end the trial.
func (c *Controller) getBoundTrialRate(now time.Duration) rate {
	b := &c.bound
	if b.trialStart == 0 {
		return 0
	}
	queueBytes := max(min(b.maxQueueBytes/2, b.rate.getBytesIn(shortQueueDelay)), bucketQueueBytes)
	excessRate := min(rateFromTransfer(queueBytes, c.roundTripTime+twcc.FeedbackInterval), b.rate)
	doublingCount := min(float64(now-b.trialStart)/float64(trialDoublingTime+2*c.roundTripTime), 3)
	return b.rate + excessRate*rate(math.Exp2(doublingCount))
}

// getSustainedRate returns the capacity without the rebound of a possible token bucket. It leaves room for the allocated layers.
func (c *Controller) getSustainedRate(now time.Duration) rate {
	if c.bound.isTokenBucketPossible(now) && c.bound.isLossy {
		return min(c.capacity.estimate, c.bound.rate)
	}
	if c.bound.isTokenBucketPossible(now) && c.allocatedRate < c.demandRate {
		return min(c.capacity.estimate, max(c.bound.rate, c.allocatedRate/baseRaiseShare))
	}
	return c.capacity.estimate
}
