package providergroup

import (
	"math"
	"time"
)

// shouldEnter reports whether an idle group starts its first episode.
func (g *group) shouldEnter(now time.Duration, fleet Summary) bool {
	isWidespread := g.isCongestionWidespread()
	if !isWidespread || !g.isDegraded(now) {
		g.harmedSince = now
		return isWidespread && g.isLimitedElsewhere(now, fleet)
	}
	isLasting := now-g.harmedSince >= entryDuration || g.congested.getLossShare() > overloadLossShare/2
	congestedCount := max(countMembers(g.congested.sendSeconds), fleet.CongestedCount)
	return g.isLimitedElsewhere(now, fleet) || congestedCount >= minCongestedCount && isLasting && g.congested.isOneQueue()
}

// isCongestionWidespread reports whether entryShare of the members is congested, beyond sampling error.
func (g *group) isCongestionWidespread() bool {
	samplingError := entrySamplingError / float32(math.Sqrt(float64(g.memberCount)))
	return g.congested.sendSeconds > min(entryShare+samplingError, maxEntryShare)*g.allSeconds
}

func (g *group) isLimitedElsewhere(now time.Duration, fleet Summary) bool {
	return fleet.LimitedCount >= minCongestedCount && now >= g.foreignDelayEnd
}

// isEntryConfirmed reports whether the signals that started the first episode have lasted through it.
// Downloads that start together overflow their own queues for only a round trip.
func (g *group) isEntryConfirmed(now time.Duration, fleet Summary) bool {
	if g.measurement.arrivalSeconds <= 0 || g.isLimitedElsewhere(now, fleet) {
		return g.measurement.arrivalSeconds > 0
	}
	isLasting := now-g.harmedSince >= entryDuration || g.congested.getLossShare() > 2*overloadLossShare
	return isLasting && g.congested.isOneQueue() && g.isDegraded(now)
}

// isDegraded reports whether the congested members have loss or a delay that video cannot tolerate.
func (g *group) isDegraded(now time.Duration) bool {
	excessLossShare := g.congested.getLossShare() - g.usualLossShare
	if now < g.foreignDelayEnd {
		return excessLossShare > overloadLossShare
	}
	return excessLossShare > entryLossShare || g.congested.getQueueDelay() > entryQueueDelay
}
