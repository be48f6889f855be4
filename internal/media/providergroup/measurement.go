package providergroup

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// measurement sums the observations and allocations of the congested members in phaseMeasuring.
type measurement struct {
	signals
	// baseKilobits is the rate of audio and base layers integrated over sendSeconds.
	baseKilobits float32
	// fixedKilobits is the same for the whole rate of the members who do not follow a small change of the
	// share, because they request less or have only base layers above it. boundSeconds is the time of the others.
	fixedKilobits, boundSeconds float32
}

func (s *measurement) addAllocation(m *Member, shareKbps, seconds float32) {
	s.baseKilobits += float32(m.baseKbps) * seconds
	if float32(m.demandKbps) > shareKbps && float32(m.baseKbps) < shareKbps {
		s.boundSeconds += seconds
	} else {
		s.fixedKilobits += float32(m.allocatedKbps) * seconds
	}
}

// carriesBaseLayers reports whether the delivered rate suffices for all audio and base layers.
func (s *measurement) carriesBaseLayers() bool {
	return s.baseKilobits*s.arrivalSeconds <= s.receivedBytes*8/1000*s.sendSeconds*targetLoad
}

// finishMeasurement ends phaseMeasuring and sets the share if that is urgent. Any other correction
// waits for the fleet's mean, which has less noise.
func (g *group) finishMeasurement(now time.Duration, fleet Summary) {
	isFirst := g.shareKbps == 0
	g.setPhase(phaseResting, now, restDuration)
	g.agreementTime = now + restDuration
	if isFirst && !g.isEntryConfirmed(now, fleet) {
		g.phase = phaseIdle
		return
	}
	if g.measurement.arrivalSeconds <= 0 {
		return
	}
	isExceeded := g.updateMeasuredShare(now, fleet, isFirst)
	if isFirst || isExceeded && g.measuredKbps < g.targetKbps {
		g.setTarget(now, g.measuredKbps, restDuration)
	} else if g.measuredKbps > g.targetKbps*urgentRaiseGain {
		g.setTarget(now, g.measuredKbps, raiseDuration)
	}
}

// measureCapacity returns the capacity per member, from what was delivered while the queue stood.
//
// It scales the share and the ramp by the delivered part, because the rate of a few local meetings
// differs from the share by their dither. Without a share, or in overload, it uses the rate itself.
func (g *group) measureCapacity(isFirst bool) (capacityKbps, lossShare float32) {
	m := &g.measurement
	lossShare = max(m.getLossShare()-g.usualLossShare, 0)
	if isFirst || lossShare > overloadLossShare {
		// Members that receive nothing report nothing, so the time of all of them is the divisor.
		memberSeconds := max(m.arrivalSeconds, g.peakCount*float32(measurementDuration.Seconds())*g.getLimitedShare())
		return m.receivedBytes * 8 / 1000 / memberSeconds, lossShare
	}
	return (g.shareKbps*m.sendSeconds + m.rampKilobits) * (1 - lossShare) / m.arrivalSeconds, lossShare
}

// updateMeasuredShare sets measuredKbps, and reports whether the media alone exceeds the capacity.
func (g *group) updateMeasuredShare(now time.Duration, fleet Summary, isFirst bool) (isExceeded bool) {
	capacityKbps, lossShare := g.measureCapacity(isFirst)
	isExceeded = lossShare > entryLossShare || capacityKbps < g.shareKbps && g.measurement.getQueueDelay() > exceededQueueDelay
	shareKbps := capacityKbps * targetLoad
	switch isCut := isFirst || now < g.overloadEnd || g.ineffectiveCutCount > 0; {
	case now < g.overloadEnd+restDuration && !isFirst && lossShare < overloadLossShare:
		// The queue is still draining the keyframes of the cut.
	case !isCut || !g.measurement.carriesBaseLayers():
		g.baseShareKbps = shareKbps
	case isFirst:
		g.baseShareKbps = allocation.NoLimit / 2
	}
	// Growth that a ramp of padding has caused ends with the ramp.
	isFillingFast := g.measurement.getGrowth() > overloadGrowth && g.measurement.rampKilobits == 0
	steadyCount := g.steadyCount
	g.steadyCount = 0
	switch {
	case (lossShare > overloadLossShare || isFillingFast) && (isFirst || capacityKbps < g.shareKbps):
		shareKbps = capacityKbps * overloadLoad
		g.overloadEnd, g.ineffectiveCutCount = now+overloadDuration, 0
	case isFirst && fleet.LimitedCount >= minCongestedCount:
		shareKbps = float32(fleet.ShareSumKbps) / float32(fleet.LimitedCount)
	case !isFirst && (isExceeded || g.ineffectiveCutCount > 0):
		// The members who follow the share must also make room for those who do not.
		if g.ineffectiveCutCount == maxIneffectiveCutCount {
			shareKbps = capacityKbps * decisiveLoad
		}
		fixedKbps := min(g.measurement.fixedKilobits/max(g.measurement.boundSeconds, 1e-6), g.shareKbps)
		shareKbps -= fixedKbps * max(1-shareKbps/g.shareKbps, 0)
		isExceeded = isExceeded || g.measurement.getQueueDelay() > 2*congestedQueueDelay
	case shareKbps <= g.measuredKbps*smoothingRange:
		shareKbps = g.measuredKbps + smoothingGain*(shareKbps-g.measuredKbps)
		g.steadyCount = steadyCount + 1
	case steadyCount >= steadyMeasurementCount && g.measuredKbps < shareKbps && shareKbps < g.measuredKbps*urgentRaiseGain:
		shareKbps = g.measuredKbps
	}
	g.measuredKbps = max(shareKbps, minShareKbps)
	return isExceeded
}
