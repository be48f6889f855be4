package congestion

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

const (
	// keepShare and raiseShare are the shares of the estimate up to which enhancement layers are kept
	// and added. The rest absorbs keyframes, retransmissions and measurement error.
	keepShare  = 0.96
	raiseShare = 0.885

	// boundShare is the share of the capacity's lower bound up to which they are added.
	boundShare = 0.93

	// A missing base layer is a frozen tile, so base layers are added up to baseRaiseShare. While no
	// queue stands, they are kept within the estimate's uncertainty, up to maxBaseKeepShare.
	baseRaiseShare   = 0.915
	maxBaseKeepShare = 1.06

	// collapseShare is the share of the allocated rate below which the old layers cannot last until a keyframe.
	collapseShare = 0.85

	// sheddingShare is the share of the estimate that layers may use in stateLate.
	sheddingShare = 0.7

	// stateDuration is the time for which a state outlasts its cause, and the deadline of the escalations.
	// Downshifts have twice this time.
	stateDuration = time.Second

	// pauseQueueDelay is the queueing delay above which a tile that awaits a downshift stops in stateCollapsed.
	pauseQueueDelay = 120 * time.Millisecond

	// restartDelay is the delay from which a tile needs a new keyframe after a collapse. The rest of
	// lateQueueDelay is the transfer of a picture.
	restartDelay = 270 * time.Millisecond

	// lateQueueDelay is the queueing delay at which pictures are no longer useful in a conversation.
	lateQueueDelay = 400 * time.Millisecond
)

// state says how well the path carries the allocated layers. A higher state replaces a lower one.
type state uint8

const (
	// stateSteady: the layers fit.
	stateSteady state = iota
	// stateOverloaded: the estimate has fallen below the layers. Tiles keep their old layer until its keyframe.
	stateOverloaded
	// stateLate: pictures wait for lateQueueDelay, whatever the estimate says. Enhancement layers are
	// shed, and base layers too if that lasts for stateDuration.
	stateLate
	// stateCollapsed: the estimate has fallen below collapseShare of the layers. Tiles drop their backlog
	// and restart at a keyframe.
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
	switch {
	case estimate < c.allocatedRate*collapseShare || isFalling && c.projectQueueDelay(now) > restartDelay:
		c.enterState(now, stateCollapsed)
	case estimate*keepShare < c.allocatedRate:
		c.enterState(now, stateOverloaded)
	}
	if c.getState(now) == stateCollapsed && c.IsDraining(now) {
		// A keyframe that leaves before the queue has drained does not end the downshift.
		c.stateStart, c.stateEnd = now, now+stateDuration
	}
}

// GetLimits returns the rates within which layers are allocated at time now. They are zero while the
// path has delivered nothing for stateDuration.
func (c *Controller) GetLimits(now time.Duration) allocation.Limits {
	if c.measureOverdueTime(now) > stateDuration && (c.getState(now) != stateCollapsed || c.IsDraining(now) || c.isFeedbackMissing(now)) {
		return allocation.Limits{}
	}
	keep, raise := c.estimate*keepShare, min(c.estimate*raiseShare, c.capacity.provenRate*boundShare)
	// A viewer without video has too few samples for a tight lower bound, so its first tile needs none.
	baseKeep, baseRaise := keep, max(raise*(baseRaiseShare/raiseShare), min(c.estimate*baseRaiseShare, rateFromKbps(oneTileKbps)))
	current, uncertainty := c.getState(now), c.capacity.estimate/c.capacity.lowerBound
	if current != stateLate && c.delay.ownQueueDelay <= standingQueueDelay && !c.ceiling.isActive() {
		baseKeep = max(keep, c.estimate*min(uncertainty*keepShare-(1-keepShare), maxBaseKeepShare))
	}
	switch current {
	case stateLate:
		keep, raise = c.estimate*sheddingShare, 0
		if c.stateEnd-c.stateStart >= 2*stateDuration {
			baseKeep = min(baseKeep, max(keep, rateFromKbps(oneTileKbps)))
		}
	case stateOverloaded, stateCollapsed:
		// The queue and the keyframes of the downshift need room. An enhancement layer that does not
		// fit delays the downshift, so the lower bound applies to it.
		keep, raise = min(c.estimate*raiseShare*uncertainty, c.capacity.lowerBound*keepShare, keep), 0
		if c.delay.queueDelay > 2*standingQueueDelay {
			baseKeep = max(c.estimate*baseRaiseShare, min(c.estimate*keepShare, rateFromKbps(oneTileKbps)))
		}
	}
	if c.delay.hasForeignQueue() {
		raise = min(raise, c.capacity.estimate*contentionShare)
	}
	if c.isContended(now) && !c.ceiling.isActive() {
		// The download yields, so base layers need no margin within the share.
		baseKeep, baseRaise = max(baseKeep, c.estimate), max(baseRaise, c.estimate*keepShare)
	}
	return allocation.Limits{
		KeepKbps: baseKeep.toKbps(), RaiseKbps: baseRaise.toKbps(), EnhancementKeepKbps: keep.toKbps(), EnhancementRaiseKbps: raise.toKbps(),
	}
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
func (c *Controller) ObserveTile(now, backlog time.Duration, isAboveTarget bool) TileAction {
	delay := backlog + c.projectQueueDelay(now)
	switch hasCollapsed := c.HasCollapsed(now); {
	case isAboveTarget && (now < c.shared.drainEnd || hasCollapsed && backlog > pauseQueueDelay || delay > lateQueueDelay+pauseQueueDelay):
		return TilePauses
	case c.getState(now) == stateCollapsed && backlog > lateQueueDelay:
		return TilePauses
	}
	if backlog > 0 && delay > lateQueueDelay && c.pacer.budgetBytes <= 0 && c.estimate < 2*c.allocatedRate {
		c.enterState(now, stateLate)
	}
	if c.getState(now) != stateSteady && backlog > pauseQueueDelay && delay > restartDelay {
		return TileRequestsKeyframe
	}
	return TileContinues
}

// IsDraining reports whether the packets that were sent before a collapse still block the path. A
// keyframe would wait behind them, and the next one is granted only after an interval.
func (c *Controller) IsDraining(now time.Duration) bool {
	return now < c.shared.drainEnd || c.getState(now) == stateCollapsed && c.projectQueueDelay(now) > restartDelay
}

// HasCollapsed reports whether a downshift after a collapse of the capacity may still be under way.
func (c *Controller) HasCollapsed(now time.Duration) bool {
	return c.state == stateCollapsed && now < c.stateEnd+stateDuration
}

// IsRecovering reports whether any downshift may still be under way. A receiver's request for a
// keyframe is then part of it, and as urgent.
func (c *Controller) IsRecovering(now time.Duration) bool {
	return c.state != stateSteady && now < c.stateEnd+stateDuration || now < c.shared.lastOverloadTime+2*stateDuration
}
