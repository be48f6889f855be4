package congestion

import "time"

const (
	// collapseShare is the share of the allocated rate below which the old layers cannot last until a keyframe.
	collapseShare = 0.85

	// stateDuration is the time for which a state outlasts its cause.
	// Downshifts have twice this time.
	stateDuration = time.Second
)

// A picture waits first at the sender and then in the bottleneck's queue. Three limits apply to these delays.
const (
	// shortQueueDelay is the longest queue into which video is sent. At the sender it can still be skipped.
	shortQueueDelay = 120 * time.Millisecond
	// restartDelay leaves just enough of lateQueueDelay for the transfer of a picture.
	restartDelay = 270 * time.Millisecond
	// lateQueueDelay is the delay at which pictures are no longer useful in a conversation.
	lateQueueDelay = 400 * time.Millisecond
)

// state says how well the path carries the allocated layers. A higher state replaces a lower one.
type state uint8

const (
	// stateSteady: the layers fit.
	stateSteady state = iota
	// stateOverloaded: the estimate has fallen below the layers. Tiles keep their old layer until its keyframe.
	stateOverloaded
	// stateCollapsed: the path's rate has fallen below collapseShare of the layers. The state lasts until its
	// queue has drained.
	stateCollapsed
)

// enterState starts or prolongs next, unless a higher state applies.
func (c *Controller) enterState(now time.Duration, next state) {
	current := c.getState(now)
	if next > current {
		c.state, c.stateStart = next, now
	}
	if next >= current {
		c.stateEnd = now + stateDuration
	}
}

func (c *Controller) getState(now time.Duration) state {
	if now >= c.stateEnd {
		return stateSteady
	}
	return c.state
}

func (c *Controller) setEstimate(now time.Duration, estimate rate) {
	// The layers may have followed a fall in several steps, but the packets in flight have not.
	isFalling := estimate < c.estimate*collapseShare || c.getState(now) == stateOverloaded
	c.estimate = estimate
	c.fall.updateDuration(now, estimate*raiseShare > c.allocatedRate || c.isFallWithinNoise())
	isOverloaded := estimate*keepShare < c.allocatedRate
	if isOverloaded {
		c.overloadEnd = now + stateDuration
	}
	switch {
	case c.pathRate < c.allocatedRate*collapseShare || isFalling && c.projectQueueDelay(now) > restartDelay:
		if c.getState(now) != stateCollapsed {
			// The collapse explains the loss of the packets in flight.
			c.capacityBeforeCollapse, c.loss.ignoreUntil = c.variation.meanCapacity, max(c.loss.ignoreUntil, now)
		}
		c.enterState(now, stateCollapsed)
	case isOverloaded:
		c.enterState(now, stateOverloaded)
	case c.hasRecovered(now):
		c.stateEnd = min(c.stateEnd, now)
	}
	if c.hasQueueOfCollapse(now) {
		// A keyframe that leaves before the queue has drained does not end the downshift.
		c.stateStart, c.stateEnd = now, now+stateDuration
	}
}

// hasRecovered reports whether the link has proven far more than the layers need, so that an upshift need not await the state's end.
func (c *Controller) hasRecovered(now time.Duration) bool {
	provenRate := min(c.estimate, c.bound.rate, c.capacity.provenRate)
	return provenRate > hiddenLimitGain*c.allocatedRate && c.delay.queueDelay < standingQueueDelay+c.delay.jitter && !c.isContended(now)
}

// measureOverdueTime returns by how much the oldest packet in flight has exceeded the round trip. Unlike
// the delays in feedback, it also grows while the path delivers nothing.
func (c *Controller) measureOverdueTime(now time.Duration) time.Duration {
	// A running sender solicits feedback, so a longer silence is its own stall and not the path's.
	now = min(now, c.pacer.lastSendTime+2*solicitationInterval)
	switch {
	case c.history.isEmpty():
		return 0
	case !c.hasRoundTripTime:
		return now - c.history.oldestSendTime - maxRoundTripTime
	}
	return now - c.history.oldestSendTime - c.roundTripTime
}

// hasQueueOfCollapse reports whether the packets that were sent before a collapse still block the path.
func (c *Controller) hasQueueOfCollapse(now time.Duration) bool {
	return c.getState(now) == stateCollapsed && c.projectQueueDelay(now) > restartDelay
}

// IsDraining reports whether keyframe requests must wait for a shared bottleneck to make room. They do not wait
// for the own queue, whose projection is far too long until feedback has shown at which delay it drops packets.
func (c *Controller) IsDraining(now time.Duration) bool { return now < c.shared.drainEnd }

// IsRecovering reports whether any downshift may still be under way. A receiver's request for a
// keyframe is then part of it, and as urgent.
func (c *Controller) IsRecovering(now time.Duration) bool {
	return c.state != stateSteady && now < c.stateEnd+stateDuration || now < c.shared.lastOverloadTime+2*stateDuration || c.backoff.isDraining()
}
