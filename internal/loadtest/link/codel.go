package link

import (
	"math"
	"time"
)

// The defaults of RFC 8289 and of Linux's codel.
const (
	coDelTarget   = 5 * time.Millisecond
	coDelInterval = 100 * time.Millisecond
	// coDelMemory is the time within which a new dropping state resumes the previous drop rate.
	coDelMemory = 16 * coDelInterval
)

// coDel is the active queue management of RFC 8289 on one FIFO queue.
type coDel struct {
	// firstDropTime is coDelInterval after the sojourn time reached coDelTarget, and zero while it is below.
	firstDropTime, nextDropTime time.Duration
	dropCount, initialDropCount int
	isDropping                  bool
}

// decideDrop reports whether to drop the packet that reaches the head of the queue at dequeueTime.
func (c *coDel) decideDrop(dequeueTime time.Duration, isAboveTarget bool) bool {
	switch {
	case !isAboveTarget:
		c.firstDropTime, c.isDropping = 0, false
		return false
	case c.firstDropTime == 0:
		c.firstDropTime = dequeueTime + coDelInterval
		return false
	case dequeueTime < c.firstDropTime, c.isDropping && dequeueTime < c.nextDropTime:
		return false
	case c.isDropping:
		c.dropCount++
	default:
		if c.dropCount -= c.initialDropCount; c.dropCount < 1 || dequeueTime-c.nextDropTime >= coDelMemory {
			c.dropCount = 1
		}
		c.isDropping, c.initialDropCount, c.nextDropTime = true, c.dropCount, dequeueTime
	}
	c.nextDropTime += time.Duration(float64(coDelInterval) / math.Sqrt(float64(c.dropCount)))
	return true
}

// isDroppedByCoDel decides on a packet that is offered at now. In a FIFO queue its dequeue time is already
// known. CoDel spares a backlog of one full-size packet; the backlog at the enqueue time stands in for it.
func (l *Link) isDroppedByCoDel(now time.Duration) bool {
	return l.coDel != nil &&
		l.coDel.decideDrop(max(l.busyUntil, now), l.busyUntil-now >= coDelTarget && l.busyUntil > l.getSerializationEnd(now, tcpSegmentBytes))
}
