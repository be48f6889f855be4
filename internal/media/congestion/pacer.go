package congestion

import "time"

const (
	// pacingGain lets a backlog drain while the estimate is slightly low. The excess waits in the
	// bottleneck's queue, which holds as little as 50 ms.
	pacingGain = 1.1

	// An own queue above toleratedQueueDelay is drained within about drainDuration, at no less than
	// minPacingGain.
	toleratedQueueDelay = 10 * time.Millisecond
	drainDuration       = 150 * time.Millisecond
	minPacingGain       = 0.7

	// burstDuration is the largest burst, as a time at the pacing rate. Longer bursts need fewer
	// system calls and overflow shorter queues.
	burstDuration = 20 * time.Millisecond

	// Bursts are burstIntervalJitters times the jitter apart, up to maxBurstInterval, which exceeds a
	// picture interval. Shorter bursts measure the jitter rather than the capacity.
	burstIntervalJitters = 9
	maxBurstInterval     = 36 * time.Millisecond

	// minBurstBytes lets two packets leave together, so that their spacing can be measured.
	minBurstBytes = 1400

	// A backlog is paced at the estimate once the own queue is standingQueueDelay long. On a nearly full link,
	// the reported delay therefore varies around that value without any overload, up to maxPacedQueueDelay.
	maxPacedQueueDelay = 2 * standingQueueDelay

	// Video waits when feedback is missing for restartDelay, or for emptyQueueAllowance while none has
	// shown an overload, or a queue other than the pacer's. It is then more likely lost or delayed on its own path.
	emptyQueueAllowance = 900 * time.Millisecond

	// Retransmissions may use retransmissionShare of the estimate or of twice the allocated rate,
	// whichever is lower, averaged over retransmissionWindow.
	retransmissionShare  = 0.25
	retransmissionWindow = time.Second
)

// pacer is a token bucket for all packets and another one for retransmissions.
type pacer struct {
	pacingRate    rate
	burstDuration time.Duration
	// budgetBytes was the balance at lastSendTime. It is negative after a burst overshoots.
	budgetBytes  float32
	lastSendTime time.Duration
	// retransmissionDebtEnd is when the granted retransmissions are paid for at their rate.
	retransmissionDebtEnd time.Duration
}

func (p *pacer) reset(now time.Duration, estimate rate) {
	*p = pacer{pacingRate: estimate * pacingGain, burstDuration: burstDuration, lastSendTime: now, retransmissionDebtEnd: now}
	p.budgetBytes = p.getBurstBytes()
}

func (p *pacer) getBurstBytes() float32 {
	return max(p.pacingRate.getBytesIn(p.burstDuration), minBurstBytes)
}

func (p *pacer) getBudgetBytes(now time.Duration) float32 {
	return min(p.budgetBytes+p.pacingRate.getBytesIn(max(now-p.lastSendTime, 0)), p.getBurstBytes())
}

func (p *pacer) consumeBudget(now time.Duration, ipBytes int) {
	if now > p.lastSendTime {
		// Traffic that ignores the budget blocks media for at most shortQueueDelay.
		p.budgetBytes = max(p.getBudgetBytes(now), -p.pacingRate.getBytesIn(shortQueueDelay))
		p.lastSendTime = now
	}
	p.budgetBytes -= float32(ipBytes)
}

// setEstimate slows the pacer while the transport's own queue is long. A backlog is better kept at the
// sender, which can skip it and lets audio pass it.
func (p *pacer) setEstimate(estimate rate, ownQueueDelay time.Duration) {
	drainShare := rate(max(ownQueueDelay-toleratedQueueDelay, 0)) / rate(drainDuration)
	p.pacingRate = estimate * max(pacingGain-drainShare, minPacingGain)
	p.budgetBytes = min(p.budgetBytes, p.getBurstBytes())
}

// GetSendBudget returns how many bytes may leave at time now. While it is positive, one more packet of
// any size may be sent. OnPacketSent subtracts from it, so a caller may read it once per burst and
// subtract the sizes itself.
func (c *Controller) GetSendBudget(now time.Duration) int {
	budgetBytes := c.pacer.getBudgetBytes(now)
	if c.isQueueFull(now) {
		return 0
	}
	if c.isFeedbackMissing(now) {
		// The receiver reports a lost packet only after a later one arrives, so sending never stops entirely.
		if now-c.pacer.lastSendTime < solicitationInterval {
			return 0
		}
		budgetBytes = min(budgetBytes, minBurstBytes)
	}
	return int(budgetBytes)
}

// GetBurstInterval returns how long packets should be collected into one burst.
func (c *Controller) GetBurstInterval() time.Duration {
	return min(burstIntervalJitters*c.delay.jitter, maxBurstInterval)
}

// NeedsEveryPacketMeasured reports whether the link is so narrow that a burst has only one or two video
// packets. An audio packet should then precede them.
func (c *Controller) NeedsEveryPacketMeasured() bool { return c.estimate < rateFromKbps(3*oneTileKbps) }

// GetNextSendTime returns when a sender with a backlog should send its next burst. It is after now.
func (c *Controller) GetNextSendTime(now time.Duration) time.Duration {
	// Waiting for less than a full burst leaves room for a late timer.
	missingBytes := max(c.pacer.getBurstBytes()*3/4, minBurstBytes-1) - c.pacer.getBudgetBytes(now)
	wait := max(c.pacer.pacingRate.getDuration(missingBytes), time.Millisecond)
	if c.isQueueFull(now) || c.isFeedbackMissing(now) {
		wait = max(wait, burstDuration)
	}
	return now + min(wait, UpdateInterval)
}

// AllowRetransmission reports whether a retransmission of ipBytes fits the retransmission budget,
// and if so charges it. The packet still needs OnPacketSent.
func (c *Controller) AllowRetransmission(now time.Duration, ipBytes int) bool {
	if c.shared.IsOverloaded && c.backoff.queue.isBeyondRepair() {
		// All transports' repairs would keep the shared queue full, and delay the keyframes that replace them.
		return false
	}
	debtEnd := max(c.pacer.retransmissionDebtEnd, now)
	if debtEnd-now > retransmissionWindow {
		return false
	}
	c.pacer.retransmissionDebtEnd = debtEnd + (clampRate(min(c.estimate, 2*c.allocatedRate)) * retransmissionShare).getDuration(float32(ipBytes))
	return true
}

// isQueueFull reports whether video must wait for the bottleneck's queue. At the sender it can still be skipped.
func (c *Controller) isQueueFull(now time.Duration) bool {
	return c.queue.idleTime > now && c.projectQueueDelay(now) > shortQueueDelay
}

func (c *Controller) isFeedbackMissing(now time.Duration) bool {
	allowance := restartDelay
	isPacedQueue := c.delay.isOwnQueue && c.delay.queueDelay < maxPacedQueueDelay
	if (c.delay.queueDelay <= standingQueueDelay || isPacedQueue) && c.getState(now) == stateSteady {
		allowance = emptyQueueAllowance
	}
	if now-c.queue.updateTime <= allowance {
		return false
	}
	// An estimate far above the allocated rate permits many bytes, so their age counts too. A
	// publisher's feedback may be waiting in its downlink, which is no reason to stop all its viewers.
	isOverdue := !c.isUplink && c.measureOverdueTime(now) > max(allowance, lateQueueDelay)
	return isOverdue || float32(c.history.bytesInFlight) > c.pathRate.getBytesIn(c.roundTripTime+allowance)
}
