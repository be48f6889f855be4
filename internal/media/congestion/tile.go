package congestion

import "time"

// maxDrainDelay exceeds lateQueueDelay by the longest run of late pictures that is no freeze.
const maxDrainDelay = lateQueueDelay + 150*time.Millisecond

// TileAction says what a tile does about its backlog.
type TileAction uint8

const (
	// TileContinues sends the backlog.
	TileContinues TileAction = iota
	// TileRequestsKeyframe does so too, but needs a keyframe to skip to.
	TileRequestsKeyframe
	// TilePauses drops the backlog and waits for a keyframe.
	TilePauses
)

// ObserveTile returns the action of a tile whose oldest unsent packet has waited for backlog.
// isAboveTarget means that it still sends a layer that the link does not carry.
//
// A tile gives up its backlog only when its pictures are late anyway. A fall of the capacity that ends
// before then costs no keyframe.
func (c *Controller) ObserveTile(now, backlog time.Duration, isAboveTarget bool) TileAction {
	if isAboveTarget && (c.mustDrainSharedQueue(now) || c.isMediaQueueDropping()) {
		return TilePauses
	}
	if backlog <= shortQueueDelay {
		if c.needsKeyframes(now) {
			return TileRequestsKeyframe
		}
		return TileContinues
	}
	if backlog > restartDelay && c.capacity.latest > hiddenLimitGain*c.pacingLimit.rate && now > c.pacingLimit.overflowDeadline+5*stateDuration {
		c.pacingLimit.expiry = 0 // The limit delays pictures, and bursts no longer meet a token bucket.
	}
	delay := backlog + c.projectQueueDelay(now)
	if delay <= restartDelay {
		return TileContinues
	}
	// A full queue holds the old layer back, and may be the projection of one wrong sample.
	if isAboveTarget && (backlog > restartDelay || !c.isQueueFull(now)) || c.getState(now) == stateCollapsed && backlog > lateQueueDelay {
		return TilePauses
	}
	c.lastBacklogTime = now
	if c.getState(now) == stateSteady {
		return TileContinues
	}
	return TileRequestsKeyframe
}

// needsKeyframes reports whether the pictures of all tiles will be late, although no backlog shows it yet. That is so
// behind the queue of a collapse, and while a starting download overflows a queue that is too long for repairs.
func (c *Controller) needsKeyframes(now time.Duration) bool {
	return c.getState(now) == stateCollapsed && c.projectQueueDelay(now) > lateQueueDelay ||
		c.isContended(now) && c.IsRecovering(now) && c.queue.isOverflowing(now) && c.delay.queueDelay > shortQueueDelay
}

// ProjectDelay returns the time until ipBytes have passed the bottleneck, behind its queue and beside audioKbps.
func (c *Controller) ProjectDelay(now time.Duration, ipBytes, audioKbps int) time.Duration {
	return c.projectQueueDelay(now) + clampRate(c.estimate-rateFromKbps(audioKbps)).getDuration(float32(ipBytes))
}

// CanDrainBacklog reports whether a tile whose oldest unsent packet has waited for backlog is catching up, as
// behind a large keyframe. drainDelay is ProjectDelay for the backlogs of all tiles, and so the delay of the
// newest picture. Discarding such a backlog is always a freeze, whereas sending it makes few pictures late.
func (c *Controller) CanDrainBacklog(now, backlog, drainDelay time.Duration) bool {
	switch {
	case backlog <= shortQueueDelay || c.getState(now) == stateCollapsed || c.isContended(now) || c.shared.IsCongested || now < c.shared.drainEnd:
		return false
	case now < c.overloadEnd:
		// After a fall of the capacity, late pictures also delay the downshift.
		return drainDelay < restartDelay
	default:
		return drainDelay < maxDrainDelay
	}
}
