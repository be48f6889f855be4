package congestion

import "time"

// queueModel projects the bottleneck's queue to the present. The delay in feedback is that of a packet
// that left a round trip and that delay ago, which after a collapse is most of the time for a downshift.
type queueModel struct {
	// rate is the capacity that the projection assumes.
	rate rate
	// idleTime is when the queue is empty, if nothing follows the coveredBytes that were in flight at updateTime.
	idleTime, updateTime time.Duration
	coveredBytes         int32
	// limit is the delay at which the queue drops packets, or 0 if that is unknown.
	limit time.Duration
	// overflowEnd is minLossDuration after the latest report of a packet that the queue has dropped.
	overflowEnd time.Duration
}

// detectOverflow attributes loss to the queue if it comes with a delay, on a link that is busy.
func (c *Controller) detectOverflow(now time.Duration, r report) {
	isDelayed := r.maxDelay-c.delay.baseDelay > standingQueueDelay+3*c.delay.jitter/2
	if r.lostCount > 0 && isDelayed && (c.capacity.estimate < hiddenLimitGain*c.allocatedRate || c.isContended(now)) {
		c.queue.overflowEnd = now + minLossDuration
	}
}

func (q *queueModel) isOverflowing(now time.Duration) bool { return now < q.overflowEnd }

// observeLimit takes the longest queueing delay and the loss of one report.
func (q *queueModel) observeLimit(maxQueueDelay time.Duration, lostCount int32) {
	if lostCount > 1 && maxQueueDelay > standingQueueDelay {
		q.limit = maxQueueDelay
	} else if maxQueueDelay > q.limit+standingQueueDelay {
		q.limit = 0
	}
}

// updateQueueModel passes the packets in flight through a tail-drop queue, behind the latest reported one.
func (c *Controller) updateQueueModel(now time.Duration, capacity rate) {
	q, h := &c.queue, &c.history
	q.rate, q.idleTime, q.updateTime, q.coveredBytes = capacity, now, now, h.bytesInFlight
	if c.delay.ownQueueDelay <= toleratedQueueDelay && c.getState(now) == stateSteady && capacity > c.allocatedRate {
		return
	}
	q.idleTime = c.delay.previousSendTime + max(c.delay.getLastOwnDelay()-c.delay.jitter, 0)
	for sequence := h.oldest; sequence != h.next; sequence++ {
		sendTime, ipBytes := h.getPacket(now, sequence)
		start := max(q.idleTime, sendTime)
		if q.limit == 0 || start-sendTime < q.limit {
			q.idleTime = start + capacity.getDuration(float32(ipBytes))
		}
	}
}

// projectQueueDelay returns how long a packet that leaves now waits at the bottleneck.
func (c *Controller) projectQueueDelay(now time.Duration) time.Duration {
	q := &c.queue
	laterDuration := q.rate.getDuration(float32(c.history.bytesInFlight - q.coveredBytes))
	return max(max(q.idleTime, q.updateTime)+laterDuration-now, 0)
}

// HasLongQueue reports whether the transport's own queue delayed the latest reported packets so much that
// the repair of an audio packet is too late, and only prolongs the queue.
func (c *Controller) HasLongQueue() bool { return c.delay.ownQueueDelay > shortQueueDelay }

// HasShallowQueue reports whether the bottleneck has dropped packets at a short delay, and held none for longer since.
func (c *Controller) HasShallowQueue() bool {
	return c.queue.limit > 0 && c.queue.limit < shortQueueDelay
}
