package congestion

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

const (
	// keepShare and raiseShare are the shares of the capacity up to which enhancement layers are kept
	// and added. The rest absorbs keyframes, retransmissions and measurement error.
	keepShare  = 0.96
	raiseShare = 0.885

	// boundShare is the share of the capacity's lower bound up to which they are added.
	boundShare = 0.93

	// A missing base layer is a frozen tile, so base layers are added up to baseRaiseGain times more.
	// They are also kept within the part of the estimate's uncertainty that keepShare does not cover.
	baseRaiseGain   = 1.035
	maxBaseKeepGain = 1.1

	// A queue that has not drained for lastingQueueDuration ends that tolerance.
	lastingQueueDuration = 600 * time.Millisecond

	// For recoveryDuration after an overload, layers are kept only up to recoveryShare, or base layers
	// up to baseRecoveryShare: the keyframes of the downshift and the queue need the room.
	recoveryDuration  = time.Second
	recoveryShare     = 0.89
	baseRecoveryShare = 0.925

	// largeFallShare is the share of the previous estimate below which the capacity has changed.
	largeFallShare = 0.75

	// pauseQueueDelay is the queueing delay above which a tile that awaits a downshift stops.
	// marginalPauseQueueDelay replaces it if the link still carries collapseShare of the old rate,
	// because the old layer then lasts until the keyframe without a freeze.
	pauseQueueDelay         = 120 * time.Millisecond
	marginalPauseQueueDelay = 550 * time.Millisecond
	collapseShare           = 0.85

	// lateQueueDelay is the queueing delay at which pictures are no longer useful in a conversation.
	lateQueueDelay = 400 * time.Millisecond

	// For sheddingDuration after such a delay, layers may use sheddingShare of the capacity, but no
	// less than audio and one base layer.
	sheddingDuration = 500 * time.Millisecond
	sheddingShare    = 0.7

	// Base layers are shed only if the delay recurs for tileSheddingDelay. The keyframes with which
	// all tiles start on a new transport cause it once.
	tileSheddingDelay = time.Second

	// After feedbackTimeout without feedback, the estimate halves every feedbackHalfLife. A shorter
	// timeout mistakes a burst of lost feedback packets for an outage.
	feedbackTimeout  = 1100 * time.Millisecond
	feedbackHalfLife = 150 * time.Millisecond
)

// GetLimits returns the rates within which layers are allocated at time now. They decay while feedback
// is overdue.
func (c *Controller) GetLimits(now time.Duration) allocation.Limits {
	keep, raise := c.getBaseKeepRate(now), min(c.estimate*raiseShare, c.capacity.provenRate*boundShare)
	if now < c.contention.end {
		keep, raise = min(keep, c.capacity.estimate*contentionShare), min(raise, c.capacity.estimate*contentionShare*raiseShare)
	}
	if overdue := now - c.unansweredSince - feedbackTimeout; c.isUnanswered && overdue > 0 {
		halvingCount := min(overdue/feedbackHalfLife+1, 16)
		keep, raise = min(keep, c.demandRate)/rate(int(1)<<halvingCount), 0
	}
	limits := allocation.Limits{
		KeepKbps: keep.toKbps(), RaiseKbps: (raise * baseRaiseGain).toKbps(),
		EnhancementKeepKbps: (c.estimate * keepShare).toKbps(), EnhancementRaiseKbps: raise.toKbps(),
	}
	if now < c.sheddingEnd {
		limits = limits.CapEnhancement((c.estimate * sheddingShare).toKbps())
	}
	if now < c.recoveryEnd {
		// An enhancement layer that does not fit delays the downshift, so the lower bound applies to it.
		limits = limits.CapEnhancement(min(c.estimate*recoveryShare*c.getUncertainty(), c.capacity.lowerBound*keepShare).toKbps())
		limits.EnhancementRaiseKbps = 0
	}
	return limits
}

// getUncertainty returns the ratio of the capacity's estimate to its lower bound.
func (c *Controller) getUncertainty() rate { return c.capacity.estimate / c.capacity.lowerBound }

func (c *Controller) getBaseKeepRate(now time.Duration) rate {
	switch {
	case now < c.sheddingEnd && c.isSheddingTiles:
		return min(c.estimate*keepShare, max(c.estimate*sheddingShare, rateFromKbps(oneTileKbps)))
	case now < c.recoveryEnd && (c.isCollapsed || now < c.largeFallEnd):
		if c.delay.queueDelay < 2*standingQueueDelay {
			return c.estimate * keepShare // The queue has drained, so a lower estimate is probably noise.
		}
		return c.estimate * baseRecoveryShare
	case now-c.drainTime > lastingQueueDuration || c.ceiling.isActive():
		return c.estimate * keepShare
	default:
		return c.estimate * keepShare * min(max(c.getUncertainty()-(1-keepShare), 1), maxBaseKeepGain)
	}
}

// projectQueueDelay returns how long a packet that leaves now waits behind the bytes in flight, if
// none of them is lost. The delay that feedback reports is that of a packet sent one delay earlier.
func (c *Controller) projectQueueDelay() time.Duration {
	return max(c.estimate.getDuration(float32(c.history.bytesInFlight))-c.roundTripTime, 0)
}

// ShouldPause reports whether a tile that awaits the keyframe of a downshift should stop at its next
// picture boundary instead of continuing on the old layer. backlog is how long that tile's oldest
// unsent packet has waited at the sender.
func (c *Controller) ShouldPause(now, backlog time.Duration) bool {
	if c.HasCollapsed(now) {
		return now < c.shared.drainEnd || max(c.delay.ownQueueDelay, c.projectQueueDelay())+backlog > pauseQueueDelay
	}
	return now < c.shared.drainEnd || c.delay.ownQueueDelay+backlog > marginalPauseQueueDelay
}

// ObserveBacklog reports whether a tile should skip to a new keyframe, because its pictures would
// be too late to be shown. backlog is as for ShouldPause.
//
// A tile skips only just after a collapse of the capacity. At other times the keyframe would add to
// the backlog, and many tiles could repeat that for ever. Instead, GetLimits falls for a while, so that
// the tiles of lowest priority make room.
func (c *Controller) ObserveBacklog(now, backlog time.Duration) (shouldSkip bool) {
	isPaced := (c.pacer.budgetBytes <= 0 || c.isInFlightLimitReached()) && c.estimate < 2*c.allocatedRate
	if !isPaced || min(c.delay.ownQueueDelay, c.projectQueueDelay())+backlog <= lateQueueDelay {
		return false
	}
	if c.HasCollapsed(now) {
		return true
	}
	if now >= c.sheddingEnd {
		c.sheddingStart = now
	}
	c.sheddingEnd, c.isSheddingTiles = now+sheddingDuration, now-c.sheddingStart >= tileSheddingDelay
	return false
}

// IsDraining reports whether the packets that were sent before a collapse still block the path. A
// keyframe would wait behind them, and the next one is granted only after an interval.
func (c *Controller) IsDraining(now time.Duration) bool {
	return now < c.shared.drainEnd || c.isCollapsed && now < c.recoveryEnd && c.isInFlightLimitReached()
}

// HasCollapsed reports whether the estimate has recently been below collapseShare of the allocated rate.
func (c *Controller) HasCollapsed(now time.Duration) bool {
	return c.isCollapsed && now < c.recoveryEnd+recoveryDuration
}

// IsRecovering reports whether the path has just been overloaded. A receiver's request for a keyframe
// is then part of a downshift, and as urgent.
func (c *Controller) IsRecovering(now time.Duration) bool {
	return now < c.recoveryEnd+recoveryDuration || now < c.shared.lastOverloadTime+2*recoveryDuration
}
