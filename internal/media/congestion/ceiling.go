package congestion

import "time"

const (
	// The loss score rises by 1 for a lost packet and falls by a credit for a received one, so it
	// drifts upwards above a loss rate of about that credit. Loss in a standing queue is more likely
	// congestion than loss without one.
	lossCreditWithoutQueue = 0.12
	lossCreditWithQueue    = 0.06
	standingQueueDelay     = 25 * time.Millisecond

	// lossScoreThreshold is crossed about once in 2,000 minutes by 3% loss in bursts of two packets.
	lossScoreThreshold = 24

	// minLossDuration is the least time over which the delivery rate is measured.
	minLossDuration = 250 * time.Millisecond

	// explainedLossRatio is how far the capacity may exceed the delivery rate and still explain loss.
	explainedLossRatio = 1.25

	// A ceiling is tested after a delay that doubles with each failure.
	minTrialDelay = time.Second
	maxTrialDelay = 8 * time.Second

	// A trial pads the transport to trialGain times the ceiling for trialDuration.
	trialGain     = 2
	trialDuration = 400 * time.Millisecond

	// trialLossShare is the share of lost bytes at which a trial fails.
	trialLossShare = 0.1
)

// lossCeiling limits the estimate where bursts pass at a high rate but sustained traffic does not:
// at a policer, or at a queue that many flows share.
type lossCeiling struct {
	// limit is 0 if there is no ceiling.
	limit rate

	score float32
	// runStart and runBytes describe the packets delivered since score was last 0.
	runStart time.Duration
	runBytes float32
	// ignoreUntil excludes packets that were sent before the last reaction took effect.
	ignoreUntil time.Duration

	trialDelay time.Duration
	// The next or current trial pads the packets sent in [trialStart, trialStart+trialDuration).
	trialStart                         time.Duration
	trialReceivedBytes, trialLostBytes float32
}

func (l *lossCeiling) isActive() bool { return l.limit > 0 }

func (l *lossCeiling) isInTrial(now time.Duration) bool {
	return l.isActive() && now >= l.trialStart && now < l.trialStart+trialDuration
}

func (c *Controller) updateCeiling(now time.Duration, r report) {
	l := &c.ceiling
	if c.shared.IsCongested {
		*l = lossCeiling{ignoreUntil: now}
		return
	}
	if l.isActive() && r.lastSendTime >= l.trialStart {
		c.evaluateTrial(now, r)
		return
	}
	if r.firstSendTime < l.ignoreUntil {
		return
	}
	credit := float32(lossCreditWithoutQueue)
	if c.delay.queueDelay > standingQueueDelay {
		credit = lossCreditWithQueue
	}
	if l.score == 0 {
		l.runStart, l.runBytes = r.lastSendTime, 0
	} else {
		l.runBytes += float32(r.receivedBytes)
	}
	l.score = max(l.score+float32(r.lostCount)-credit*float32(r.receivedCount), 0)
	duration := r.lastSendTime - l.runStart
	if l.score < lossScoreThreshold || duration < minLossDuration {
		return
	}
	l.score, l.ignoreUntil = 0, now
	deliveryRate := clampRate(rateFromTransfer(l.runBytes, duration))
	if c.capacity.estimate > deliveryRate*explainedLossRatio && c.delay.ownQueueDelay < standingQueueDelay {
		l.limit = deliveryRate
		c.scheduleTrial(now, 2*l.trialDelay)
	}
}

func (c *Controller) evaluateTrial(now time.Duration, r report) {
	l := &c.ceiling
	l.trialReceivedBytes += float32(r.receivedBytes)
	l.trialLostBytes += float32(r.lostBytes)
	if r.lastSendTime < l.trialStart+trialDuration {
		return
	}
	l.ignoreUntil = now
	if l.trialLostBytes > trialLossShare*(l.trialReceivedBytes+l.trialLostBytes) {
		c.scheduleTrial(now, 2*l.trialDelay)
		return
	}
	l.limit *= trialGain
	l.trialStart, l.trialReceivedBytes, l.trialLostBytes = now, 0, 0
	if l.limit >= c.capacity.estimate || l.limit*raiseShare >= c.demandRate {
		l.limit = 0
	}
}

func (c *Controller) scheduleTrial(now, delay time.Duration) {
	l := &c.ceiling
	l.trialDelay = min(max(delay, minTrialDelay), maxTrialDelay)
	l.trialStart, l.trialReceivedBytes, l.trialLostBytes = now+c.drawJittered(l.trialDelay), 0, 0
}
