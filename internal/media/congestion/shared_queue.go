package congestion

import "time"

const (
	// deliveryWindow is the time constant of the delivered and the lost bytes.
	deliveryWindow = 150 * time.Millisecond

	// minRiseCount is the number of rises from which a delay is a growing queue. A longer route causes one,
	// and jitter may add another.
	minRiseCount = 3
)

// sharedQueue describes the bottleneck's whole queue, whoever fills it.
type sharedQueue struct {
	// lastBusyTime is the latest time with more delay than jitter, and lastLosslessTime without loss in a queue.
	lastBusyTime, lastLosslessTime time.Duration
	// lastOverloadTime is the latest time with over shortQueueDelay, or with over randomLossShare of loss in a queue.
	lastOverloadTime time.Duration
	// The delay has risen riseCount times since the queue was empty, last to riseDelay.
	riseDelay time.Duration
	riseCount int32
	// deliveredBytes, lostBytes and arrivalSeconds decay with deliveryWindow.
	deliveredBytes, lostBytes, arrivalSeconds float32
	// isOverflowing means that the queue has dropped packets for longer than a download needs to react.
	isOverflowing bool
}

// addReport takes a report with a positive arrivalSpan.
func (q *sharedQueue) addReport(now time.Duration, r report, d *delayTracker) {
	decay := max(1-toSeconds(r.arrivalSpan)/toSeconds(deliveryWindow), 0)
	q.deliveredBytes = q.deliveredBytes*decay + float32(r.receivedBytes)
	q.lostBytes = q.lostBytes*decay + float32(r.lostBytes)
	q.arrivalSeconds = q.arrivalSeconds*decay + toSeconds(r.arrivalSpan)

	if d.queueDelay > toleratedQueueDelay+d.jitter*3/2 {
		q.lastBusyTime = now
	}
	if d.queueDelay < standingQueueDelay {
		q.riseDelay, q.riseCount = 0, 0
	} else if d.queueDelay > q.riseDelay+standingQueueDelay/2+d.jitter {
		q.riseDelay, q.riseCount = d.queueDelay, q.riseCount+1
	}

	if d.queueDelay <= standingQueueDelay || q.lostBytes <= queueLossShare*q.deliveredBytes {
		q.lastLosslessTime = now
	}
	if d.queueDelay > shortQueueDelay || d.queueDelay > standingQueueDelay && q.lostBytes > randomLossShare*q.deliveredBytes {
		q.lastOverloadTime = now
	}
	q.isOverflowing = r.lostCount > 0 && now > q.lastLosslessTime+lateQueueDelay && q.lostBytes > randomLossShare*q.deliveredBytes
}

func (q *sharedQueue) getDeliveredRate() rate { return rate(q.deliveredBytes / q.arrivalSeconds) }

// isBeyondRepair reports whether the lost bytes exceed the budget for retransmissions.
func (q *sharedQueue) isBeyondRepair() bool {
	return q.lostBytes > 2*retransmissionShare*q.deliveredBytes
}

func (q *sharedQueue) hasGrownSteadily() bool { return q.riseCount >= minRiseCount }
