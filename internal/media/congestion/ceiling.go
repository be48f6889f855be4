package congestion

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

const (
	// The loss score rises by 1 for a lost packet and falls by a credit for a received one, so it
	// drifts upwards above a loss rate of about that credit. Loss in a standing queue is more likely
	// congestion than loss without one.
	lossCreditWithoutQueue = 0.12
	lossCreditWithQueue    = 0.07
	standingQueueDelay     = 25 * time.Millisecond

	// lossScoreThreshold is high enough that 3% loss in bursts of two packets practically never
	// reaches it.
	lossScoreThreshold = 24

	// minLossDuration is the least time over which loss must continue and the delivery rate is measured.
	minLossDuration = 300 * time.Millisecond

	// explainedLossShare is the share of the capacity above which the offered rate explains loss.
	explainedLossShare = 0.8

	// At a queue that other flows fill, audio and one base layer are kept unless that rate too has
	// severeLossShare of loss. Otherwise the smallest flow would yield to the larger ones.
	severeLossShare = 0.5

	// A link that has fallen to less than maxFallenRatio times the offered rate is the bottleneck.
	maxFallenRatio = 4

	// A ceiling stays only if bursts pass hiddenLimitGain times faster. Otherwise it came from noise,
	// and the bursts measure the path well enough.
	hiddenLimitGain = 2

	// A ceiling is tested after a delay that grows by trialBackoff with each failure.
	minTrialDelay = 700 * time.Millisecond
	maxTrialDelay = 3 * time.Second
	// A trial at a shared queue delays the other flows too, so it is rarer.
	maxSharedTrialDelay = 10 * time.Second
	trialBackoff        = 2

	// A trial pads the transport to a rate that starts at the ceiling and doubles every
	// trialDoublingTime plus two round trips, up to trialHeadroom times the demand. It passes when it
	// has been there long enough to empty a token bucket of maxBucketBytes, within bounds.
	trialDoublingTime = 300 * time.Millisecond
	trialHeadroom     = 1.3
	maxBucketBytes    = 64_000
	minTrialHoldTime  = 250 * time.Millisecond
	maxTrialHoldTime  = 1500 * time.Millisecond

	// At a token bucket, the trial first sends maxBucketBytes above the ceiling, so slowly that at most
	// bucketQueueBytes queue until feedback ends it. Such a trial loses nothing, and needs no backoff.
	bucketQueueBytes = 4000

	// trialLossScore is the loss score at which a trial fails, and trialQueueDelay the added delay.
	trialLossScore  = 5
	trialQueueDelay = 30 * time.Millisecond

	// trialProvenShare of the rate at which a trial meets a shared queue had passed without delay.
	trialProvenShare = 0.35

	// trialMeasurementShare discounts the short measurement that follows a failed trial.
	trialMeasurementShare = 0.95
)

// lossCeiling limits the estimate where bursts pass at a high rate but sustained traffic does not:
// at a token bucket, or at a queue that other flows share. Only sustained padding can lift it.
type lossCeiling struct {
	// limit is 0 if there is no ceiling.
	limit rate
	// peakCapacity is the highest capacity that bursts have shown since the limit was set.
	peakCapacity rate

	// offeredRate is the rate whose loss set the limit, if the capacity did not explain it then.
	offeredRate rate

	score float32
	// runStart, runReceivedBytes and runLostBytes describe the packets since score was last 0.
	runStart                       time.Duration
	runReceivedBytes, runLostBytes float32
	// ignoreUntil excludes packets that were sent before the last reaction took effect.
	ignoreUntil time.Duration

	// explainedLossEnd is the time until which the capacity cannot explain further loss.
	explainedLossEnd time.Duration

	// overloadCapacity is the capacity of the latest overload, which is recent until reboundEnd.
	overloadCapacity rate
	reboundEnd       time.Duration
	// overloadSampleCount is the number of capacity samples since that overload began.
	overloadSampleCount int32

	// riseTime is when bursts began to pass much faster than overloadCapacity, or 0.
	riseTime time.Duration
	// Once isBucketConfirmed, every overload sets a ceiling (isCeilingDue), and only a trial lifts it.
	isBucketConfirmed, isCeilingDue bool

	// fallenCapacity is the lowest capacity since a large fall, which is recent until fallEnd.
	fallenCapacity, previousCapacity rate
	fallEnd                          time.Duration

	// trialStart is the start of the next or current trial.
	trialStart, trialDelay time.Duration
	// calmQueueDelay is the queueing delay before the trial.
	calmQueueDelay time.Duration
	// excess sums what was delivered after a trial failed, while isMeasuringTrial.
	excess           transfer
	isMeasuringTrial bool
}

func (l *lossCeiling) isActive() bool { return l.limit > 0 }

func (l *lossCeiling) isHiddenFromBursts() bool {
	return l.isBucketConfirmed || l.peakCapacity >= l.limit*hiddenLimitGain
}

// getTrialRate returns the total rate of the trial for packets sent at sendTime, or 0 outside a trial.
func (c *Controller) getTrialRate(sendTime time.Duration) rate {
	l := &c.ceiling
	if !l.isActive() || sendTime < l.trialStart {
		return 0
	}
	startRate, elapsed, doublingTime := l.limit, sendTime-l.trialStart, trialDoublingTime+2*c.roundTripTime
	if l.isBucketConfirmed {
		excessRate := rateFromTransfer(bucketQueueBytes, c.roundTripTime+twcc.FeedbackInterval)
		startRate, elapsed, doublingTime = startRate+excessRate, max(elapsed-excessRate.getDuration(maxBucketBytes), 0), doublingTime/2
	}
	doublingCount := min(float64(elapsed)/float64(doublingTime), 10)
	return min(startRate*rate(math.Exp2(doublingCount)), c.demandRate*trialHeadroom)
}

func (c *Controller) updateCeiling(now time.Duration, r report, hasSample bool) {
	l := &c.ceiling
	if c.shared.IsCongested {
		if l.isActive() {
			c.capacity.provenRate = c.capacity.lowerBound // The loss was not on the viewer's own link.
		}
		*l = lossCeiling{ignoreUntil: now}
		return
	}
	c.detectTokenBucket(now, hasSample, r.lostCount > 0)
	l.trackFall(now, c.capacity.estimate)
	l.peakCapacity = max(l.peakCapacity, c.capacity.provenRate)
	if l.isActive() && now >= l.trialStart && !l.isHiddenFromBursts() {
		l.limit = 0
	}
	if r.firstSendTime < l.ignoreUntil {
		if l.isMeasuringTrial {
			l.excess.add(transfer{byteCount: float32(r.receivedBytes), seconds: toSeconds(r.arrivalSpan)})
		}
		return
	}
	if l.isMeasuringTrial {
		l.finishTrialMeasurement()
	}
	c.updateLossScore(r)
	if r.lastSendTime < l.trialStart {
		l.calmQueueDelay = c.delay.queueDelay
	}
	duration := r.lastSendTime - l.runStart
	switch trialRate := c.getTrialRate(r.lastSendTime); {
	case c.capacity.latest < trialRate && l.peakCapacity < c.capacity.latest*reboundGain && !l.isBucketConfirmed:
		l.limit = 0 // The trial met the capacity that bursts showed all along.
	case trialRate > c.allocatedRate && (l.score >= trialLossScore || c.capacity.latest < trialRate):
		c.setCeiling(now, l.limit)
		l.isMeasuringTrial, l.excess = !c.delay.hasForeignQueue(), transfer{}
	case trialRate > c.allocatedRate && c.delay.queueDelay > l.calmQueueDelay+trialQueueDelay+3*c.delay.jitter:
		// Other flows fill this queue too, so the delivery rate would overstate the free capacity.
		provenRate := trialRate * trialProvenShare
		if capacity := c.capacity.estimate; c.demandRate < capacity && capacity < maxFallenRatio*c.demandRate {
			// The own link is the bottleneck, and a download fills its queue with or without the trial.
			provenRate = max(provenRate, min(trialRate, capacity/2))
		}
		c.setCeiling(now, max(l.limit, provenRate))
	case trialRate > 0 && c.hasTrialPassed(r.lastSendTime):
		l.limit = 0
	case l.score >= lossScoreThreshold && duration >= minLossDuration && r.lostCount > 0:
		l.score, l.ignoreUntil = 0, now
		c.reactToLoss(now, duration)
	}
}

// reactToLoss sets the ceiling to the delivery rate of the last duration, unless the capacity that
// bursts have measured explains the loss.
func (c *Controller) reactToLoss(now, duration time.Duration) {
	l := &c.ceiling
	offeredRate := rateFromTransfer(l.runReceivedBytes+l.runLostBytes, duration)
	if offeredRate >= c.capacity.estimate*explainedLossShare && now >= l.explainedLossEnd {
		// If the loss goes on, retransmissions make up that rate and another flow causes it.
		l.explainedLossEnd = now + 3*minLossDuration
		return
	}
	limit := rateFromTransfer(l.runReceivedBytes, duration)
	isAtFloor := l.isActive() && l.limit <= rateFromKbps(oneTileKbps)
	if now < l.fallEnd && l.fallenCapacity < maxFallenRatio*offeredRate {
		limit = max(limit, l.fallenCapacity/2)
	} else if c.delay.hasForeignQueue() && (!isAtFloor || limit > offeredRate*(1-severeLossShare)) {
		limit = max(limit, rateFromKbps(oneTileKbps))
	}
	c.setCeiling(now, limit)
	if offeredRate < c.capacity.estimate*explainedLossShare {
		// A full queue cuts bursts short, so the capacity may have fallen unnoticed.
		l.offeredRate = offeredRate
		c.capacity.discardSamples(l.limit * reboundGain)
	}
}

// hasTrialPassed reports whether the trial had sent enough when the packets of sendTime left.
func (c *Controller) hasTrialPassed(sendTime time.Duration) bool {
	fullRate := c.demandRate * trialHeadroom
	holdTime := clampRate(fullRate - c.ceiling.limit).getDuration(maxBucketBytes)
	return c.getTrialRate(sendTime-min(max(holdTime, minTrialHoldTime), maxTrialHoldTime)) >= fullRate
}

// finishTrialMeasurement raises the ceiling to the delivery rate of the packets that were in flight
// when the trial failed. They met an empty bucket or a full queue, so the path sustains that rate.
func (l *lossCeiling) finishTrialMeasurement() {
	l.isMeasuringTrial = false
	if l.isActive() && l.excess.seconds > 0 {
		l.limit = max(l.limit, clampRate(rate(l.excess.byteCount/l.excess.seconds)*trialMeasurementShare))
	}
}

// trackFall notes a fall by half or more of the capacity that bursts measure. A download on the same link
// overflows its queue until it has followed, and that loss is no reason to yield more than half.
func (l *lossCeiling) trackFall(now time.Duration, capacity rate) {
	if capacity < l.previousCapacity/2 {
		if now >= l.fallEnd {
			l.fallenCapacity = capacity
		}
		l.fallEnd = now + reboundWindow
	}
	l.previousCapacity, l.fallenCapacity = capacity, min(l.fallenCapacity, capacity)
	if remaining := l.fallEnd - now; l.isActive() && remaining > 0 && remaining < reboundWindow-minLossDuration {
		// The loss may have set the ceiling before the new capacity was known.
		l.limit = max(l.limit, l.fallenCapacity/2)
		if l.offeredRate >= l.fallenCapacity*explainedLossShare {
			l.limit = max(l.limit, l.fallenCapacity)
		}
	}
}

func (c *Controller) updateLossScore(r report) {
	l := &c.ceiling
	if r.lastSendTime-r.firstSendTime > minLossDuration {
		// The loss was an outage, which says nothing about the rate that the path carries now.
		l.score = 0
		return
	}
	credit := float32(lossCreditWithoutQueue)
	if c.delay.queueDelay > standingQueueDelay {
		credit = lossCreditWithQueue
	}
	if l.score == 0 {
		l.runStart, l.runReceivedBytes, l.runLostBytes = r.lastSendTime, 0, 0
	} else {
		l.runReceivedBytes += float32(r.receivedBytes)
		l.runLostBytes += float32(r.lostBytes)
	}
	// The bounds keep one burst of loss from reaching the threshold or outlasting minLossDuration there.
	change := min(float32(r.lostCount)-credit*float32(r.receivedCount), lossScoreThreshold/2)
	l.score = min(max(l.score+change, 0), lossScoreThreshold)
}

// setCeiling sets the limit and schedules its trial with jittered exponential backoff.
func (c *Controller) setCeiling(now time.Duration, limit rate) {
	l := &c.ceiling
	if now-l.trialStart > maxSharedTrialDelay/2 {
		l.trialDelay = 0
	}
	l.limit, l.peakCapacity, l.offeredRate, l.score, l.ignoreUntil = clampRate(limit), 0, 0, 0, now
	maxDelay := maxTrialDelay
	if c.delay.hasForeignQueue() {
		maxDelay = maxSharedTrialDelay
	} else if l.isBucketConfirmed {
		maxDelay = minTrialDelay
	}
	l.trialDelay = min(max(l.trialDelay*trialBackoff, minTrialDelay), maxDelay)
	l.trialStart = now + c.drawJittered(l.trialDelay)
}
