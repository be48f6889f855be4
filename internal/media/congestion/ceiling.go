package congestion

import (
	"math"
	"time"
)

const (
	// A ceiling is needed only while bursts pass hiddenLimitGain times faster. Otherwise they measure the path.
	hiddenLimitGain = 2

	// A ceiling is tested after minTrialDelay. A trial delays the other flows too, so the delay
	// doubles with each failure up to maxTrialDelay.
	minTrialDelay = 700 * time.Millisecond
	maxTrialDelay = 10 * time.Second

	// A trial pads the transport to a rate that doubles every trialDoublingTime plus two round trips. It
	// passes once it has stayed at trialHeadroom times the demand for long enough to empty a token bucket.
	trialDoublingTime = 300 * time.Millisecond
	trialHeadroom     = 1.3

	// trialProvenShare of the rate at which a trial meets a shared queue had passed without delay.
	trialProvenShare = 0.5
)

// ceiling limits the estimate after sustained loss at a queue that other flows share. A trial of padding lifts it.
type ceiling struct {
	// limit is 0 if there is no ceiling.
	limit rate
	// peakCapacity is the highest capacity that bursts have shown since setTime.
	peakCapacity rate
	// lossyRate is the allocated rate at which loss set the limit, and lossyCapacity the capacity before that loss, or 0.
	lossyRate, lossyCapacity rate
	// setTime is when limit was last set or tested. Packets sent before it say nothing about limit.
	setTime time.Duration
	// trialStart is the start of the next or current trial, trialDelay after setTime on average.
	trialStart, trialDelay time.Duration
	// lowestQueueDelay is the least queueing delay from setTime to trialStart.
	lowestQueueDelay time.Duration
	// hasFailedTrial means that a trial ended at setTime.
	hasFailedTrial bool
}

func (l *ceiling) isActive() bool { return l.limit > 0 }

func (l *ceiling) isHiddenFromBursts() bool { return l.peakCapacity >= l.limit*hiddenLimitGain }

// getTrialRate returns the total rate of the trial for packets sent at sendTime, or 0 outside a trial.
func (c *Controller) getTrialRate(sendTime time.Duration) rate {
	l := &c.ceiling
	if !l.isActive() || sendTime < l.trialStart {
		return 0
	}
	doublingCount := min(float64(sendTime-l.trialStart)/float64(trialDoublingTime+2*c.roundTripTime), 10)
	return min(l.limit*rate(math.Exp2(doublingCount)), c.demandRate*trialHeadroom)
}

func (c *Controller) updateCeiling(now time.Duration, r report, hasSample bool) {
	l := &c.ceiling
	if c.shared.IsCongested {
		// The loss is not on the viewer's own link.
		*l, c.loss.score = ceiling{setTime: now}, 0
		return
	}
	if c.capacity.estimate*keepShare < c.allocatedRate {
		// The overload explains the loss of the packets in flight.
		c.loss.score, c.loss.ignoreUntil = 0, max(c.loss.ignoreUntil, now)
	}
	if hasSample && l.isActive() {
		l.peakCapacity = max(l.peakCapacity, c.capacity.latest)
		if c.getCapacityShare(now)*raiseShare < l.lossyRate || c.capacity.latest*hiddenLimitGain < l.lossyCapacity {
			l.limit = 0 // A full queue had cut the bursts short. They now show the fall that caused the loss.
		}
	}
	if r.firstSendTime < l.setTime {
		l.lowestQueueDelay = c.delay.queueDelay
		return
	}
	c.updateLossScore(r)
	if l.isActive() {
		c.judgeCeiling(now, r)
	}
	switch limit := c.measureLossyRate(now, r); {
	case limit == 0:
	case c.delay.queueDelay > standingQueueDelay && now-c.contention.lossTime > 2*stateDuration && !l.isActive() &&
		(suspectRatio*c.allocatedRate > c.capacity.estimate || c.shared.HasSeparateQueue):
		// On a link of this size, or without other viewers, a download that starts is the likeliest cause. Its share may suffice.
		c.contention.endTime, c.contention.lossTime = now+contentionDuration, now
		c.loss.score, c.loss.ignoreUntil = 0, now
	case !c.delay.hasForeignQueue() && !c.isContended(now) && !l.isActive():
		c.bound.lowerToLossyRate(now, limit, c.delay.getSpacingNoise())
		c.loss.score, c.loss.ignoreUntil = 0, now
	default:
		c.setCeiling(now, limit)
		l.lossyRate, l.lossyCapacity = c.allocatedRate, c.loss.runCapacity
	}
}

// judgeCeiling keeps, raises or lifts an active ceiling, from a report of packets that were sent under it.
func (c *Controller) judgeCeiling(now time.Duration, r report) {
	l, trialRate := &c.ceiling, c.getTrialRate(r.lastSendTime)
	hasQueueGrown := c.delay.queueDelay > l.lowestQueueDelay+standingQueueDelay+c.delay.jitter
	isOverloaded := c.loss.score >= lossScoreThreshold/2 || c.capacity.latest < trialRate
	switch {
	case trialRate <= c.allocatedRate:
		l.lowestQueueDelay = min(l.lowestQueueDelay, c.delay.queueDelay)
		if hasQueueGrown && c.delay.hasForeignQueue() && c.loss.score == 0 && c.backoff.isDownload {
			l.limit = 0 // A download takes whatever the transport yields.
		}
	case isOverloaded && (!l.isHiddenFromBursts() || c.delay.isOwnQueue && !c.delay.hasForeignQueue()):
		// Bursts or the capacity bound measure the path.
		l.limit, c.bound.reboundEnd = 0, now+stateDuration
	// A download's queue grows in any case, so a short shared one fails a trial only by loss.
	case isOverloaded || hasQueueGrown && (c.backoff.limit > 0 || c.delay.queueDelay > shortQueueDelay):
		limit, lossyRate, lossyCapacity := l.limit, l.lossyRate, l.lossyCapacity
		if c.delay.hasForeignQueue() {
			// Other flows fill this queue too, so the delivery rate would overstate the free capacity.
			limit = max(limit, trialRate*trialProvenShare)
		}
		c.setCeiling(now, limit)
		l.hasFailedTrial, l.lossyRate, l.lossyCapacity = true, lossyRate, lossyCapacity
	case c.hasTrialPassed(r.lastSendTime):
		l.limit = 0
	}
}

// hasTrialPassed reports whether the trial had sent enough when the packets of sendTime left.
func (c *Controller) hasTrialPassed(sendTime time.Duration) bool {
	fullRate := c.demandRate * trialHeadroom
	holdTime := clampRate(fullRate - c.ceiling.limit).getDuration(maxBucketBytes)
	return c.getTrialRate(sendTime-min(max(holdTime, trialDoublingTime), stateDuration)) >= fullRate
}

// setCeiling sets the limit and schedules its trial.
func (c *Controller) setCeiling(now time.Duration, limit rate) {
	l := &c.ceiling
	l.hasFailedTrial = false
	if now-l.trialStart > maxTrialDelay/2 {
		l.trialDelay = 0
	}
	l.trialDelay = min(max(2*l.trialDelay, minTrialDelay), maxTrialDelay)
	l.limit, l.peakCapacity, l.lossyRate, l.lossyCapacity, l.setTime, l.trialStart = clampRate(limit), 0, 0, 0, now, now+c.drawJittered(l.trialDelay)
	l.lowestQueueDelay, c.loss.score = c.delay.queueDelay, 0
}
