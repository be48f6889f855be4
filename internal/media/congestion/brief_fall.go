package congestion

import "time"

// briefFall decides for how long base layers outlast a fall of the estimate. A suspension freezes its tile until
// a keyframe, whereas a fall that ends soon, or that only jitter has caused, merely delays some pictures.
type briefFall struct {
	// duration is the time until updateTime for which the estimate has left the layers no margin, up to lateQueueDelay.
	duration, updateTime time.Duration
}

func (f *briefFall) updateDuration(now time.Duration, hasMargin bool) {
	change := min(now-f.updateTime, lateQueueDelay)
	if hasMargin {
		change = -change
	}
	f.duration, f.updateTime = min(max(f.duration+change, 0), lateQueueDelay), now
}

// toleratesFall reports whether the allocated base layers can continue, whatever the estimate, without a late picture.
func (c *Controller) toleratesFall(now time.Duration) bool {
	f := &c.fall
	switch {
	case c.isUplink || c.isContended(now):
		return false
	case c.queue.isOverflowing(now) && !c.isFallWithinNoise() || c.projectQueueDelay(now) > restartDelay || now < c.lastBacklogTime+2*UpdateInterval:
		return false
	}
	return f.duration+now-f.updateTime < lateQueueDelay
}

// isFallWithinNoise reports whether the path delivers the layers without a queue, and the estimate is significantly
// below neither its recent mean nor the capacity that leaves them a margin.
func (c *Controller) isFallWithinNoise() bool {
	upperBound := c.estimate * (1 + (c.capacity.getUncertainty()-1)*significantDeviations/boundDeviations)
	upperBound = min(upperBound, c.bound.rate)
	return c.delay.queueDelay < standingQueueDelay+c.delay.jitter && upperBound*raiseShare > c.allocatedRate && upperBound > c.variation.meanCapacity
}
