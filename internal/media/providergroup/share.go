package providergroup

import (
	"cmp"
	"time"
)

// applyMeasurement publishes what the measurement says about the share. If the media alone exceeds the
// capacity, it also cuts the share at once. Any other change waits for the fleet, whose sum has less noise.
func (g *group) applyMeasurement(now time.Duration) {
	m := &g.measurement
	isFirst, memberSeconds := g.targetKbps == unlimitedKbps, m.arrivalSeconds
	isOverflowing := g.isCongested() && m.getLossShare() > overloadLossShare
	if isOverflowing {
		// Members that receive nothing report nothing, so the time of all of them is the divisor.
		// Their next report spans that silence too, also before the measurement.
		memberSeconds = min(memberSeconds, float32(g.congestedMemberCount)*float32(measurementDuration.Seconds()))
		memberSeconds = max(memberSeconds, g.getExpectedSeconds())
	} else if !isFirst && memberSeconds <= minMeasuredShare*g.getExpectedSeconds() {
		return
	}
	capacityKbps := m.receivedBytes * 8 / 1000 / memberSeconds
	if isOverflowing && m.getLossShare() > pauseLossShare {
		g.overflowKbps = capacityKbps * g.peakCount * g.getLimitedShare()
	}
	// The padding of a ramp and the keyframes of a new share also fill the queue, but only briefly.
	isSwitching := !isFirst && now < g.restEnd
	isFillingFast := !m.hasPadding && !isSwitching && m.getGrowth() > overloadGrowth && m.getQueueDelay() > overloadQueueDelay && m.getAllocatedKbps() > capacityKbps
	isExceeded := !m.hasPadding && m.getQueueDelay() > exceededQueueDelay && m.getGrowth() > drainingGrowth
	isStillFalling := now < g.trend.steepEnd && m.getGrowth() > 1 && m.getAllocatedKbps() > capacityKbps
	capacityKbps = m.subtractDither(capacityKbps)
	isBaseLoadHigh := m.computeLoadKbps(0, g.baseShareKbps) > capacityKbps*cautiousLoad
	if isStillFalling && isBaseLoadHigh && m.isUrgent() {
		// Enhancement layers cannot absorb the fall until the fleet agrees.
		g.baseShareKbps = min(g.baseShareKbps, m.findShare(capacityKbps*targetLoad)*baseShareGain)
	}
	if isFirst || isStillFalling || isOverflowing || isFillingFast {
		g.fallTime = now
	}
	switch {
	case isOverflowing || isFillingFast:
		g.cutShare(now, capacityKbps, overloadLoad)
		g.overloadEnd, g.agreementTime, g.proposalSeconds = now+overloadDuration, 0, 0
		g.targetKbps = max(g.targetKbps, m.findShare(capacityKbps*cautiousLoad))
		if m.computeLoadKbps(0, g.baseShareKbps) > capacityKbps*cautiousLoad {
			// Repairs and keyframes would keep the queue full.
			g.baseCutEnd = now + baseCutDuration
		}
	case isFirst || isExceeded || isStillFalling:
		g.cutShare(now, capacityKbps, max(targetLoad-float32(m.getQueueDelay())/float32(drainDuration), overloadLoad))
	case !m.hasPadding && g.proposalSeconds == 0 && !g.isCongested():
		// A delay that has passed by itself may be the stall of a host, with the link not full.
		return
	default:
		g.proposeShare(now, capacityKbps*targetLoad, g.shareKbps)
		return
	}
	loadKbps := capacityKbps * targetLoad
	g.proposeShare(now, loadKbps, m.findShare(loadKbps))
}

// proposeShare publishes that the members may use loadKbps, which needs a share near shareKbps.
func (g *group) proposeShare(now time.Duration, loadKbps, shareKbps float32) {
	memberCount := g.peakCount * g.getLimitedShare()
	followerShare, availableKbps := g.measurement.linearizeLoad(loadKbps, shareKbps)
	// The loops' parts of the link shift within an episode, and their measurements do not end together.
	gain := g.measurement.sendSeconds / (g.measurement.sendSeconds + g.proposalSeconds)
	g.proposal.FollowerCount += gain * (followerShare*memberCount - g.proposal.FollowerCount)
	g.proposal.AvailableKbps += gain * (availableKbps*memberCount - g.proposal.AvailableKbps)
	g.proposalSeconds, g.agreementTime = g.measurement.sendSeconds, cmp.Or(g.agreementTime, now+agreementDelay)
}

// cutShare lowers the share until the members use the part load of capacityKbps. Base layers keep their
// share if the capacity carries them.
func (g *group) cutShare(now time.Duration, capacityKbps, load float32) {
	m := &g.measurement
	if m.computeLoadKbps(0, g.baseShareKbps) > capacityKbps && m.isUrgent() {
		g.baseShareKbps = m.findShare(capacityKbps*targetLoad) * baseShareGain
	}
	if shareKbps := m.findShare(capacityKbps * load); shareKbps < g.targetKbps*(1-shareDeadband) {
		g.setTarget(now, min(shareKbps, g.shareKbps))
		g.hasCut = true
	}
}

// adoptFleetShare moves to the share that the measurements of all loops yield together. Every loop does
// so at about the same time, so their shares are equal and their ramps start together.
func (g *group) adoptFleetShare(now time.Duration, fleet Summary) {
	if fleet.AvailableKbps == 0 {
		fleet = g.proposal
	}
	if fleet.AvailableKbps == 0 {
		return
	}
	// With few followers or none, the quotient overstates the change: a lower share has more, and no share need exceed all demands.
	agreedKbps := min(fleet.AvailableKbps/max(fleet.FollowerCount, 1e-3), max(g.targetKbps, g.getFullShareKbps()))
	agreedKbps = max(agreedKbps, g.shareKbps*cautiousLoad, minShareKbps)
	g.trend.addShare(now, agreedKbps, now < g.overloadEnd)
	agreedKbps = g.trend.projectShare()
	// A queue that needed no cut may be that of keyframes or slides, on a link that is not full. It suspends no tile.
	if baseKbps := agreedKbps * baseShareGain; !isWithin(baseKbps, g.baseShareKbps, shareDeadband) && (g.hasCut || baseKbps > g.baseShareKbps) {
		g.baseShareKbps = baseKbps
	}
	switch {
	case isWithin(agreedKbps, g.targetKbps, shareDeadband):
	case agreedKbps > g.targetKbps && g.hasCut:
		// The capacity may still be falling, so the next ramp decides.
	case agreedKbps > g.targetKbps && g.phase == phaseMeasuring:
		g.agreementTime = now + agreementDelay
	default:
		g.setTarget(now, agreedKbps)
	}
}

// getFullShareKbps returns a share that limits no member.
func (g *group) getFullShareKbps() float32 {
	return max(g.maxDemandKbps*(1+2*shareDeadband), minShareKbps)
}

func (g *group) getBaseShareKbps(now time.Duration) float32 {
	if now < g.baseCutEnd {
		return min(g.baseShareKbps, g.shareKbps*baseShareGain)
	}
	return g.baseShareKbps
}

// getMinBaseDither is 1 after a fall of the capacity, so that no member's base layers exceed their share. A tile that
// the dither adds is not due, but its keyframe would refill the queue and delay those that are.
func (g *group) getMinBaseDither(now time.Duration) float32 {
	return min(float32(g.fallTime+ditherPauseDuration+ditherReturnDuration-now)/float32(ditherReturnDuration), 1)
}

func isWithin(value, reference, tolerance float32) bool {
	return value >= reference*(1-tolerance) && value <= reference*(1+tolerance)
}

// setTarget lowers the share at once or starts to raise it. No ramp starts until the members have followed.
func (g *group) setTarget(now time.Duration, targetKbps float32) {
	g.targetKbps, g.shareKbps, g.restEnd = targetKbps, min(g.shareKbps, targetKbps), now+switchDuration
}

// raiseShare moves the share towards its target. The steps shrink with the room that remains for their keyframes.
func (g *group) raiseShare(now time.Duration) {
	if g.shareKbps < g.targetKbps && now >= g.overloadEnd {
		g.shareKbps, g.restEnd = min(g.shareKbps+raiseGain*(g.targetKbps*(1+shareDeadband)-g.shareKbps), g.targetKbps), now+switchDuration
	}
}
