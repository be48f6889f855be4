package congestion

import "time"

const (
	// The loss score rises by 1 for a lost packet and falls by a credit for a received one, so it
	// drifts upwards above a loss rate of about that credit. Loss in a standing queue is more likely
	// congestion than loss without one, and a mean above queueLossShare suggests that the queue is full.
	randomLossShare = 0.12
	queueLossShare  = 0.06

	// lossScoreThreshold is high enough that 3% loss in bursts of two packets practically never reaches it.
	lossScoreThreshold = 24

	// minLossDuration is the least time over which loss must continue and the delivery rate is measured.
	minLossDuration = 300 * time.Millisecond

	// lossWindowCount is the number of packets in the mean loss.
	lossWindowCount = 100

	// While other traffic fills the queue, the estimate is contentionShare of the capacity. That lasts for
	// contentionDuration after its queue has grown or overflowed, which a longer route never does. It
	// ends when the queue has been empty for emptyQueueDuration, which exceeds a download's backoff.
	contentionShare    = 0.5
	contentionDuration = 4 * time.Second
	emptyQueueDuration = 500 * time.Millisecond
)

// lossTracker tells congestion from random loss.
type lossTracker struct {
	score float32
	// meanShare is the mean loss over lossWindowCount packets.
	meanShare float32
	// runStart, runReceivedBytes and runLostBytes describe the packets since score was last 0.
	runStart                       time.Duration
	runReceivedBytes, runLostBytes float32
	// runCapacity is the capacity before them.
	runCapacity rate
	// ignoreUntil excludes the packets whose loss the transport's own overload explains.
	ignoreUntil time.Duration
	// contentionEnd is the time until which contentionShare applies.
	contentionStart, contentionEnd time.Duration
	// lastQueueTime and lastEmptyTime are the latest times with and without a standing queue.
	lastQueueTime, lastEmptyTime time.Duration
	// lowestForeignDelay is the least delay since other traffic's queue was last seen to grow.
	lowestForeignDelay time.Duration
}

func (c *Controller) isContended(now time.Duration) bool { return now < c.loss.contentionEnd }

// getCapacityShare returns the part of the capacity that the transport may use.
func (c *Controller) getCapacityShare(now time.Duration) rate {
	if c.isContended(now) {
		return c.capacity.estimate * contentionShare
	}
	return c.capacity.estimate
}

// attributeQueueToOverload revokes the signs of other traffic that a collapse of the capacity explains. The
// report that spans a collapse has fast bursts before a long delay, as beside a download.
func (c *Controller) attributeQueueToOverload(now time.Duration) {
	c.loss.ignoreUntil = max(c.loss.ignoreUntil, now)
	if !c.isContended(now) || c.loss.contentionStart > now-stateDuration {
		c.loss.contentionEnd, c.delay.floorDelay, c.delay.ownQueueDelay = 0, c.delay.baseDelay, c.delay.queueDelay
	}
}

// detectContention recognizes a download, which fills the queue whatever the transport sends.
func (c *Controller) detectContention(now time.Duration, r report) {
	l := &c.loss
	if c.delay.queueDelay >= standingQueueDelay {
		l.lastQueueTime = now
	} else if l.lastEmptyTime = now; now > l.lastQueueTime+emptyQueueDuration {
		l.contentionEnd = 0
	}
	l.meanShare = (l.meanShare*lossWindowCount + float32(r.lostCount)) / (lossWindowCount + float32(r.receivedCount+r.lostCount))
	if r.firstSendTime < l.ignoreUntil {
		l.meanShare = 0
	}
	// A longer route is constant once it is measured, but a download's queue keeps growing.
	foreignDelay := c.delay.floorDelay - c.delay.baseDelay
	if now-l.lastEmptyTime < emptyQueueDuration || !c.delay.hasForeignQueue() {
		l.lowestForeignDelay = c.delay.queueDelay
	}
	l.lowestForeignDelay = min(l.lowestForeignDelay, c.delay.queueDelay)
	hasGrown := foreignDelay > l.lowestForeignDelay+standingQueueDelay/2+c.delay.jitter
	if c.delay.hasForeignQueue() && !c.shared.IsCongested && (hasGrown || r.lostCount > 0 && l.meanShare > queueLossShare) {
		if !c.isContended(now) {
			l.contentionStart = now
		}
		l.contentionEnd, l.lowestForeignDelay = now+contentionDuration, foreignDelay
	}
}

func (c *Controller) updateLossScore(r report) {
	l := &c.loss
	if r.firstSendTime < l.ignoreUntil || r.lastSendTime-r.firstSendTime > minLossDuration {
		// Neither an overload that is over nor an outage says what the path carries now.
		l.score = 0
		return
	}
	credit := float32(randomLossShare)
	if c.delay.queueDelay > standingQueueDelay {
		credit = queueLossShare
	}
	if l.score == 0 {
		l.runStart, l.runReceivedBytes, l.runLostBytes, l.runCapacity = r.lastSendTime, 0, 0, c.capacity.estimate
	} else {
		l.runReceivedBytes += float32(r.receivedBytes)
		l.runLostBytes += float32(r.lostBytes)
	}
	// The bounds keep one burst of loss from reaching the threshold or outlasting minLossDuration there.
	change := min(float32(r.lostCount)-credit*float32(r.receivedCount), lossScoreThreshold/2)
	l.score = min(max(l.score+change, 0), lossScoreThreshold)
}

// measureLossyRate returns the delivery rate if loss has lasted long enough to be congestion, and otherwise 0.
func (c *Controller) measureLossyRate(now time.Duration, r report) rate {
	l := &c.loss
	duration := r.lastSendTime - l.runStart
	if l.score < lossScoreThreshold || duration < minLossDuration || r.lostCount == 0 {
		return 0
	}
	delivered, floor := rateFromTransfer(l.runReceivedBytes, duration), rateFromKbps(oneTileKbps)
	// The smallest flow at a shared queue must not yield to the larger ones, unless it loses most packets even at the floor.
	if c.delay.hasForeignQueue() && (c.pathRate > floor || l.runLostBytes < l.runReceivedBytes) {
		return max(delivered, floor)
	}
	return delivered
}
