package congestion

import "time"

// HasHeadroom reports whether the estimate is at least ratio times the allocated rate of SetRates.
func (c *Controller) HasHeadroom(ratio float32) bool {
	return c.estimate >= rate(ratio)*c.allocatedRate
}

// HasOverflowed reports whether the transport's packets have recently filled a queue or emptied a token bucket.
// Unlike HasShallowQueue, it is false after random loss on a link with spare capacity.
func (c *Controller) HasOverflowed(now time.Duration) bool {
	return c.queue.isOverflowing(now) || now < c.pacingLimit.expiry
}

// IsFeedbackOverdue reports whether feedback has been lost or delayed for longer than its interval and jitter explain.
func (c *Controller) IsFeedbackOverdue(now time.Duration) bool {
	return c.measureOverdueTime(now) > shortQueueDelay
}
