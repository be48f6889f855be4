package providergroup

import (
	"math"
	"time"
)

// shouldEnter reports whether an idle group starts its first episode.
func (g *group) shouldEnter(now time.Duration, fleet Summary) bool {
	isUnanimous := g.congested.sendSeconds > unanimousShare*g.allSeconds
	g.countDelayRise()
	if fleet.LimitedCount >= minFleetLimitedCount && g.congested.getQueueDelay() > getGrownDelay(g.constantDelay) {
		// A nearly full link also has a constant delay. It has grown because this loop left, and the others yield to it.
		g.foreignDelayEnd = 0
	}
	if !g.isCongestionWidespread() || !g.congested.isOneQueue() {
		g.evidence, g.initialDelay = 0, 0
		return false
	}
	if isUnanimous && g.initialDelay == 0 {
		g.initialDelay = g.congested.getQueueDelay()
	}
	switch {
	case isUnanimous && (g.isOverflowing() || g.hasQueueGrown(now)):
		g.evidence += 8 * tickInterval
	case !g.isDegraded(now):
		g.evidence = 0
	default:
		g.evidence += tickInterval
	}
	return g.isLimitedElsewhere(now, fleet) || g.countCongestedMembers(fleet) >= minCongestedCount && g.evidence >= entryDuration
}

// countDelayRise also counts while the delay is too short to show whether it is one queue. A queue of 100 ms would
// otherwise overflow before it has grown beyond initialDelay.
func (g *group) countDelayRise() {
	if delay := g.congested.getQueueDelay(); !g.isCongestionWidespread() {
		g.riseCount, g.riseDelay = 0, 0
	} else if delay > g.riseDelay+congestedQueueDelay/2 {
		g.riseCount, g.riseDelay = g.riseCount+1, delay
	}
}

// countCongestedMembers covers the fleet. After loss, one report spans the time of many, so the observed time alone
// would overstate the count.
func (g *group) countCongestedMembers(fleet Summary) uint32 {
	return max(min(countMembers(g.congested.sendSeconds), g.congestedMemberCount), fleet.CongestedCount)
}

func (g *group) updateCommonQueue(now time.Duration, fleet Summary) {
	if g.hasCommonQueue = g.detectCommonQueue(fleet); g.hasCommonQueue {
		g.queueMemberCount, g.commonQueueEnd = max(g.queueMemberCount, g.countCongestedMembers(fleet)), now+commonQueueTimeout
	} else if now >= g.commonQueueEnd {
		g.queueMemberCount = 0
	}
}

// isCongestionWidespread reports whether entryShare of the members is congested, beyond sampling error.
func (g *group) isCongestionWidespread() bool {
	return g.congested.sendSeconds > min(entryShare+entrySamplingError/float32(math.Sqrt(float64(g.memberCount))), maxEntryShare)*g.allSeconds
}

// detectCommonQueue reports whether several members have the same delay, even if they are too few to limit the group.
func (g *group) detectCommonQueue(fleet Summary) bool {
	return g.countCongestedMembers(fleet) > 1 && g.isCongestionWidespread() && g.congested.getVariation() <= sharpQueueVariation
}

func (g *group) isLimitedElsewhere(now time.Duration, fleet Summary) bool {
	return fleet.LimitedCount >= minFleetLimitedCount && now >= g.foreignDelayEnd
}

// isEntryConfirmed reports whether the signals that started the first episode have lasted through it.
// Downloads that start together overflow their own queues for only a round trip.
func (g *group) isEntryConfirmed(now time.Duration, fleet Summary) bool {
	if g.measurement.arrivalSeconds <= 0 || g.isLimitedElsewhere(now, fleet) {
		return g.measurement.arrivalSeconds > 0
	}
	// The delays at one queue differ only by jitter, and by the timing of the reports while it fills.
	maxVariation := max(sharpQueueVariation, float32(congestedQueueDelay/2)/float32(g.congested.getQueueDelay()))
	isAlike := g.congested.getVariation() <= maxVariation || g.congested.isOneQueue() && g.measurement.getGrowth() > overloadGrowth
	return isAlike && (g.isDegraded(now) || g.hasQueueGrown(now))
}

// isDegraded reports whether the congested members have more loss than a path without congestion.
func (g *group) isDegraded(now time.Duration) bool {
	return g.isOverflowing() || now >= g.foreignDelayEnd && g.congested.getLossShare() > randomLossShare
}

// isOverflowing reports whether the congested members have more loss than a change of route would bring.
func (g *group) isOverflowing() bool {
	return g.congested.getLossShare() > overloadLossShare
}

// hasQueueGrown reports whether the members send more than gets through. A longer route raises the delay only once.
func (g *group) hasQueueGrown(now time.Duration) bool {
	isGrown := g.riseCount >= minRiseCount || g.initialDelay > 0 && g.congested.getQueueDelay() > getGrownDelay(g.initialDelay)
	return now >= g.foreignDelayEnd && isGrown
}

// getGrownDelay returns the queueing delay above which a queue of initialDelay has grown beyond noise.
func getGrownDelay(initialDelay time.Duration) time.Duration {
	return initialDelay*5/4 + congestedQueueDelay
}
