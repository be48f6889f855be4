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
)

// lossTracker tells congestion from random loss.
type lossTracker struct {
	score float32
	// meanShare is the mean loss over lossWindowCount packets.
	meanShare float32
	// runStart, runReceivedBytes and runLostBytes describe the packets since score was last 0.
	runStart                       time.Duration
	runReceivedBytes, runLostBytes float32
	// lastLossTime is the send time of the latest report with a lost packet.
	lastLossTime time.Duration
	// ignoreUntil excludes the packets whose loss the transport's own overload explains.
	ignoreUntil time.Duration
}

func (l *lossTracker) updateMeanShare(r report) {
	l.meanShare = (l.meanShare*lossWindowCount + float32(r.lostCount)) / (lossWindowCount + float32(r.receivedCount+r.lostCount))
	if r.firstSendTime < l.ignoreUntil {
		l.meanShare = 0
	}
}

// reactToLoss answers sustained loss with the share beside a download, or else bounds the capacity by the delivered rate.
func (c *Controller) reactToLoss(now time.Duration, r report) {
	l := &c.loss
	if c.shared.IsCongested {
		l.score = 0 // The loss is not on the viewer's own link.
		return
	}
	if c.capacity.estimate*keepShare < c.allocatedRate {
		// The overload explains the loss of the packets in flight.
		l.score, l.ignoreUntil = 0, max(l.ignoreUntil, now)
	}
	c.updateLossScore(r)
	lossyRate := c.measureLossyRate(r)
	if lossyRate == 0 {
		return
	}
	l.score, l.ignoreUntil = 0, now
	if b := &c.backoff; b.isMediaQueue && b.limit < c.allocatedRate {
		b.limitsBaseLayers = true
	} else if b.isDownload && c.isContended(now) && c.delay.queueDelay > standingQueueDelay && b.queue.isBeyondRepair() {
		// A download yields before such loss, so this is media that the provider group has not recognized.
		c.startBackoff(now, lossyRate*sheddingShare)
		b.isDownload, b.isMediaQueue, b.limitsBaseLayers = false, true, true
	}
	// On a link of this size, or without other viewers, a download that starts is the likeliest cause. Its share may suffice.
	isDownloadLikely := suspectRatio*c.allocatedRate > c.capacity.estimate || c.shared.HasSeparateQueue
	if isDownloadLikely && c.delay.queueDelay > standingQueueDelay && now-c.contention.lossTime > 2*stateDuration {
		c.contention.endTime, c.contention.lossTime = now+contentionDuration, now
	} else {
		c.bound.lowerToLossyRate(now, lossyRate, c.delay.getSpacingNoise())
	}
}

func (c *Controller) updateLossScore(r report) {
	l := &c.loss
	if r.lostCount > 0 {
		l.lastLossTime = r.lastSendTime
	}
	if r.firstSendTime < l.ignoreUntil || r.lastSendTime-r.firstSendTime > minLossDuration || r.lastSendTime-l.lastLossTime > stateDuration {
		// Neither an overload that is over nor an outage says what the path carries now. The few
		// packets of a transport without video would need many seconds to repay the score.
		l.score = 0
		return
	}
	credit, maxChange := float32(randomLossShare), float32(lossScoreThreshold/5.0)
	if c.delay.queueDelay > standingQueueDelay {
		credit, maxChange = queueLossShare, lossScoreThreshold/2
	}
	if l.score == 0 {
		l.runStart, l.runReceivedBytes, l.runLostBytes = r.lastSendTime, 0, 0
	} else {
		l.runReceivedBytes += float32(r.receivedBytes)
		l.runLostBytes += float32(r.lostBytes)
	}
	// The bounds keep a few bursts of loss from reaching the threshold or outlasting minLossDuration there.
	change := min(float32(r.lostCount)-credit*float32(r.receivedCount), maxChange)
	l.score = min(max(l.score+change, 0), lossScoreThreshold)
}

// measureLossyRate returns the delivery rate if loss has lasted long enough to be congestion, and otherwise 0.
func (c *Controller) measureLossyRate(r report) rate {
	l := &c.loss
	duration := r.lastSendTime - l.runStart
	if l.score < lossScoreThreshold || duration < minLossDuration || r.lostCount == 0 {
		return 0
	}
	delivered, floor := rateFromTransfer(l.runReceivedBytes, duration), rateFromKbps(oneTileKbps)
	// The smallest flow at a shared queue must not yield to the larger ones, unless it loses most packets even at the floor.
	if c.delay.queueDelay > standingQueueDelay && (c.pathRate > floor || l.runLostBytes < l.runReceivedBytes) {
		return max(delivered, floor)
	}
	return delivered
}
