package congestion

import "time"

const (
	// A mean loss above overflowLossShare, over lossWindowCount packets, suggests a full queue.
	lossWindowCount   = 100
	overflowLossShare = 0.06

	// While another flow overflows the queue, layers use at most contentionShare of the capacity. The
	// rest carries that flow and the retransmissions. That ends contentionDuration after the last loss.
	contentionShare    = 0.6
	contentionDuration = 3 * time.Second

	// It also ends when the queue has been empty for emptyQueueDuration.
	emptyQueueDuration = 400 * time.Millisecond

	// Loss is no evidence of another flow for downshiftLossDuration after a downshift, or for
	// handOverDuration after the start, when the viewer's previous transport may still be sending.
	downshiftLossDuration = 200 * time.Millisecond
	handOverDuration      = time.Second
)

// contentionDetector recognizes a download that does not yield, because its window is minimal already.
type contentionDetector struct {
	// lossShare is the mean loss of the packets sent from ownLossEnd on.
	lossShare  float32
	ownLossEnd time.Duration
	// end is the time until which contentionShare applies.
	end, lastQueueTime time.Duration
}

func (c *Controller) detectContention(now time.Duration, r report) {
	d := &c.contention
	if c.delay.queueDelay >= standingQueueDelay {
		d.lastQueueTime = now
	} else if now > d.lastQueueTime+emptyQueueDuration {
		d.end = 0
	}
	if r.firstSendTime < d.ownLossEnd {
		d.lossShare = 0
		return
	}
	packetCount := float32(r.receivedCount + r.lostCount)
	d.lossShare = (d.lossShare*lossWindowCount + float32(r.lostCount)) / (lossWindowCount + packetCount)
	isLossy := r.lostCount > 0 && (d.lossShare > overflowLossShare || now < d.end)
	if isLossy && c.delay.hasForeignQueue() && !c.shared.IsCongested {
		d.end = now + contentionDuration
	}
}
