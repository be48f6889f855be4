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

	// A missing base layer is a frozen tile, so base layers are added up to baseRaiseShare. While no
	// queue stands, they are kept within the estimate's uncertainty, up to maxBaseKeepShare.
	baseRaiseShare   = 0.915
	maxBaseKeepShare = 1.06

	// sheddingShare is the share of the estimate that layers may use while a queue must drain.
	sheddingShare = 0.7
)

// GetLimits returns the rates within which layers are allocated at time now. They are zero while
// feedback is silent and the oldest packet is overdue by stateDuration.
func (c *Controller) GetLimits(now time.Duration) allocation.Limits {
	current := c.getState(now)
	if c.measureOverdueTime(now) > stateDuration && now-c.queue.updateTime > restartDelay {
		return allocation.Limits{}
	}
	keep, raise := c.getEnhancementLimits(current)
	baseKeep, baseRaise := c.getBaseLimits(now, current)
	if c.toleratesFall(now) {
		baseKeep = max(baseKeep, c.allocatedRate/keepShare)
	}
	if c.isVarying(now) {
		keep, raise = min(keep, c.variation.meanCapacity*keepShare), min(raise, c.variation.meanCapacity*raiseShare)
	}
	if c.delay.hasForeignQueue() && now-c.contention.foreignStart < 2*stateDuration && !c.isContended(now) {
		// It is not known yet whether this is a download, which would take an added layer away again.
		share := c.capacity.estimate * contentionShare
		raise, baseRaise = min(raise, share), min(baseRaise, share)
		if current != stateSteady {
			keep = min(keep, share)
		}
	}
	if c.isContended(now) && c.HasShallowQueue() {
		// Faster bursts may use the tokens that a policer has saved during the download's backoff.
		raise = min(raise, c.contention.lowestEstimate*raiseShare)
	}
	if limit := c.backoff.limit; limit > 0 {
		keep, raise = min(keep, limit), min(raise, limit*raiseShare)
		if baseLimit := max(limit, rateFromKbps(oneTileKbps)); c.backoff.limitsBaseLayers {
			baseKeep, baseRaise = min(baseKeep, baseLimit), min(baseRaise, baseLimit)
		}
	}
	limits := allocation.Limits{
		KeepKbps: baseKeep.toKbps(), RaiseKbps: baseRaise.toKbps(), EnhancementKeepKbps: keep.toKbps(), EnhancementRaiseKbps: raise.toKbps(),
	}
	if c.isContended(now) {
		yieldToLongQueue(&limits, c.delay.queueDelay)
	}
	return limits
}

// yieldToLongQueue lowers limits by the queueDelay beside a download. The download's window drains at the rate that the
// media leaves, so each layer lengthens the wait of the audio and of the first tile.
func yieldToLongQueue(limits *allocation.Limits, queueDelay time.Duration) {
	if queueDelay > shortQueueDelay {
		limits.EnhancementRaiseKbps = 0
	}
	if queueDelay > restartDelay {
		// A large picture or a repair would miss its deadline.
		limits.EnhancementKeepKbps, limits.RaiseKbps = 0, min(limits.RaiseKbps, oneTileKbps)
	}
	if queueDelay > lateQueueDelay {
		limits.KeepKbps = min(limits.KeepKbps, oneTileKbps)
	}
}

// getEnhancementLimits errs on the low side: an enhancement layer that does not fit delays the downshift.
func (c *Controller) getEnhancementLimits(current state) (keep, raise rate) {
	switch current {
	case stateSteady:
		return c.estimate * keepShare, min(min(c.estimate, c.bound.rate)*raiseShare, c.capacity.provenRate*keepShare)
	case stateCollapsed:
		// A layer that barely fits is lost again to the estimate's noise, and there is no time for a second keyframe.
		return min(c.estimate*sheddingShare, c.capacity.lowerBound*keepShare), 0
	default:
		// The queue and the keyframes of the downshift need room.
		return min(c.estimate*min(raiseShare*c.capacity.getUncertainty(), keepShare), c.capacity.lowerBound*keepShare), 0
	}
}

// getBaseLimits errs on the high side: a missing base layer is a frozen tile.
func (c *Controller) getBaseLimits(now time.Duration, current state) (keep, raise rate) {
	oneTile := rateFromKbps(oneTileKbps)
	// A viewer without video has too few samples for a tight lower bound, so its first tile needs none.
	keep, raise = c.estimate*keepShare, min(c.estimate*baseRaiseShare, max(min(c.capacity.provenRate*maxBaseKeepShare, c.bound.rate*baseRaiseShare), oneTile))
	hasOwnQueue := c.delay.ownQueueDelay > standingQueueDelay+c.delay.jitter
	switch {
	case c.isContended(now):
		// The download yields, so no queue of the transport's own would ever reveal an estimate that is too high.
		return keep, c.estimate * baseRaiseShare
	case current != stateSteady && c.queue.isOverflowing(now) && c.delay.queueDelay < shortQueueDelay:
		// The queue holds no burst, so the repairs and the backlog need more room.
		keep = c.estimate * raiseShare
		raise = min(raise, keep)
	case current != stateSteady && c.delay.queueDelay > 2*standingQueueDelay:
		keep = c.estimate * baseRaiseShare
	case !hasOwnQueue:
		uncertainRate := c.estimate * min(c.capacity.getUncertainty()*keepShare-(1-keepShare), maxBaseKeepShare)
		keep = max(keep, min(uncertainRate, c.bound.rate*keepShare))
		if current == stateSteady && c.bound.rate > hiddenLimitGain*c.estimate {
			// No load has confirmed this estimate, so its uncertainty also counts in favor of a missing tile.
			raise = max(raise, keep*baseRaiseShare/keepShare)
		}
		if current == stateOverloaded && now-c.stateStart < lateQueueDelay {
			// A fall that builds no queue may be the jitter's, and waiting for more samples delays no picture.
			keep = max(keep, c.allocatedRate/keepShare)
		}
	}
	// Suspending the only tile saves no other, so it needs no margin.
	return max(keep, min(c.estimate, oneTile)), raise
}

// GetSafeKbps returns the highest total of the sent layers while some of them await their downshift.
func (c *Controller) GetSafeKbps() int { return (c.estimate * baseRaiseShare).toKbps() }

// ReserveSpeech lowers the limits of a viewer who receives no audio. Speech of audioKbps can start at any time. It may
// use the margin of the limits, but must fit the link, unless that would suspend a tile with an ample margin,
// or after feedback that has lowered the estimate only briefly.
func (c *Controller) ReserveSpeech(limits *allocation.Limits, audioKbps int) {
	audioRate, provenRate := rateFromKbps(audioKbps), min(c.estimate, c.bound.rate)
	keepRate := max(c.estimate-audioRate, c.estimate*baseRaiseShare)
	if c.toleratesFall(c.fall.updateTime) {
		limits.EnhancementKeepKbps = min(limits.EnhancementKeepKbps, keepRate.toKbps())
		keepRate = max(keepRate, c.allocatedRate/keepShare)
	}
	limits.KeepKbps = min(limits.KeepKbps, keepRate.toKbps())
	limits.RaiseKbps = min(limits.RaiseKbps, max(provenRate-audioRate, provenRate*raiseShare).toKbps())
}
