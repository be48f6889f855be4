package providergroup

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

type phase uint8

const (
	// phaseIdle: no member is limited.
	phaseIdle phase = iota
	// phaseMeasuring: the queue is not empty, so the delivered rate is the capacity.
	phaseMeasuring
	// phaseResting: the queue drains and the members move to the share.
	phaseResting
	// phaseRamping: the members add padding until the queue builds or their demand is reached.
	phaseRamping
)

// group is the state of one network's viewers in one event loop.
type group struct {
	key         Key
	memberCount int

	phase    phase
	phaseEnd time.Duration
	// episode counts the starts of phaseMeasuring. firstEpisode is the one that left phaseIdle.
	episode, firstEpisode uint32
	// evidence is the weighted time in phaseIdle for which the conditions for entry have held.
	evidence time.Duration
	// initialDelay is the delay on which the members first agreed, or 0 while they are not congested.
	initialDelay time.Duration
	// agreementTime is when the fleet's share is adopted, or 0 if it has been.
	agreementTime time.Duration

	// shareKbps moves to targetKbps by raiseStepKbps per tick. measuredKbps is this loop's own view of
	// the right share, which it publishes.
	shareKbps, targetKbps, raiseStepKbps, measuredKbps float32
	// baseShareKbps is the share without the further cut that drains a queue. Base layers may use it.
	baseShareKbps float32
	// steadyCount is the number of consecutive measurements that were smoothed into measuredKbps.
	steadyCount int
	// maxDemandKbps is the highest demand of a limited member since the ramp started.
	maxDemandKbps float32
	// The latest ramp pads the packets sent in [rampStart, rampEnd).
	rampStart, rampEnd time.Duration

	// allSeconds and limitedSeconds are the decaying observed time of all members and the limited ones.
	allSeconds, limitedSeconds float32
	// peakCount is the number of reporting members, as a slowly decaying maximum.
	peakCount float32
	// congested holds the decaying observations of congested members, and calm those of the others.
	congested, calm signals
	// measurement holds the observations of phaseMeasuring.
	measurement    measurement
	usualLossShare float32

	// cutEnd is when the keyframes of the latest decrease of the share no longer add to the queue.
	cutEnd time.Duration
	// overloadEnd is when the layer switches after a cut for overload have completed.
	overloadEnd         time.Duration
	isOverloaded        bool
	ineffectiveCutCount int
	foreignDelayEnd     time.Duration
}

func (g *group) addObservation(m *Member, o congestion.Observation) {
	isCongested := o.QueueDelay >= congestedQueueDelay
	isInEpisode := g.phase == phaseMeasuring || g.phase == phaseResting && g.isCongested()
	// A member whose own link may be the cause must at least have the group's delay.
	if delay := g.congested.getQueueDelay(); isCongested && isInEpisode && (o.HasSpareCapacity || (o.QueueDelay-delay).Abs() < delay/3) {
		m.episode = g.episode
	}
	m.observedEpisode = g.episode
	if !o.HasSpareCapacity {
		return
	}
	g.allSeconds += float32(o.SendSpan.Seconds())
	if g.phase != phaseIdle && !m.IsLimited() {
		return
	}
	g.limitedSeconds += float32(o.SendSpan.Seconds())
	g.maxDemandKbps = max(g.maxDemandKbps, float32(m.demandKbps))
	if isCongested {
		g.congested.addObservation(o, 0)
	} else {
		g.calm.addObservation(o, 0)
	}
	if g.phase == phaseMeasuring && isCongested {
		g.measurement.addObservation(o, g.getRampKbps(o.LastSendTime-o.SendSpan/2-paddingLag))
		g.measurement.addAllocation(m, g.shareKbps, float32(o.SendSpan.Seconds()))
	}
}

func (g *group) tick(now time.Duration, fleet Summary) {
	switch g.phase {
	case phaseIdle:
		if g.shouldEnter(now, fleet) {
			// Skipping episodes exempts every member until it sees this one.
			g.episode += toleratedMissCount + 1
			g.firstEpisode, g.ineffectiveCutCount, g.evidence = g.episode+1, 0, 0
			g.shareKbps, g.targetKbps, g.measuredKbps = 0, 0, 0
			g.startEpisode(now)
		}
	case phaseMeasuring:
		if now >= g.phaseEnd {
			g.finishMeasurement(now, fleet)
		}
	case phaseResting:
		g.continueRest(now, fleet)
	case phaseRamping:
		g.continueRamp(now)
	}
	g.shareKbps = min(g.shareKbps+g.raiseStepKbps, g.targetKbps)
	g.isOverloaded = now < g.overloadEnd && g.isCongested()
	if g.calm.sendSeconds > g.congested.sendSeconds {
		g.usualLossShare += usualLossGain * (g.calm.getLossShare() - g.usualLossShare)
	}
	g.peakCount = max(g.peakCount*peakDecay, min(float32(countMembers(g.allSeconds)), float32(g.memberCount)))
	g.allSeconds *= signalDecay
	g.limitedSeconds *= signalDecay
	g.congested.scale(signalDecay)
	g.calm.scale(signalDecay)
}

func (g *group) isCongested() bool { return g.congested.sendSeconds > episodeShare*g.limitedSeconds }

// countMembers converts a decaying sum of observed time, just before its decay, to a member count.
func countMembers(seconds float32) uint32 {
	return uint32(seconds*(1-signalDecay)/float32(tickInterval.Seconds()) + 0.5)
}

func (g *group) startEpisode(now time.Duration) {
	g.episode++
	g.measurement = measurement{}
	g.rampEnd = min(g.rampEnd, now)
	g.setPhase(phaseMeasuring, now, measurementDuration)
}

func (g *group) setPhase(next phase, now, duration time.Duration) {
	g.phase, g.phaseEnd = next, now+duration
}

func isWithin(value, reference, tolerance float32) bool {
	return value >= reference*(1-tolerance) && value <= reference*(1+tolerance)
}

// setTarget lowers the share at once or raises it over duration, and extends the rest accordingly.
func (g *group) setTarget(now time.Duration, targetKbps float32, duration time.Duration) {
	if g.shareKbps == 0 || targetKbps < g.shareKbps {
		g.shareKbps, g.cutEnd = targetKbps, now+restDuration
	}
	g.targetKbps = targetKbps
	g.raiseStepKbps = (targetKbps - g.shareKbps) * float32(tickInterval) / float32(duration)
	g.setPhase(phaseResting, now, duration+settleDuration)
}

func (g *group) continueRest(now time.Duration, fleet Summary) {
	if g.agreementTime != 0 && now >= g.agreementTime {
		g.adoptFleetShare(now, fleet)
	}
	if !g.isCongested() || g.congested.getQueueDelay() < time.Duration(float32(g.measurement.getQueueDelay())*drainedQueueShare) {
		g.ineffectiveCutCount = 0
	}
	lossShare := g.congested.getLossShare() - g.usualLossShare
	switch {
	case g.isCongested() && lossShare > 2*overloadLossShare && now >= g.overloadEnd:
		g.startEpisode(now)
	case now < g.phaseEnd && g.isMeasurementStale(now):
		g.startEpisode(now)
	case now < g.phaseEnd || now < g.overloadEnd:
	case !g.isCongested():
		g.maxDemandKbps = 0
		g.rampStart, g.rampEnd = now, now+time.Hour
		g.setPhase(phaseRamping, now, 0)
	case g.congested.getQueueDelay() > 2*congestedQueueDelay && !g.congested.isOneQueue() && g.congested.getGrowth() > drainingGrowth:
		// The delays come from downloads on separate lines.
		g.phase = phaseIdle
	case g.ineffectiveCutCount >= maxIneffectiveCutCount && (lossShare < randomLossShare || !g.congested.isOneQueue()):
		g.phase, g.foreignDelayEnd = phaseIdle, now+foreignDelayHold
	default:
		g.ineffectiveCutCount++
		g.startEpisode(now)
	}
}

// isMeasurementStale reports whether the queue has grown since the latest measurement and still grows,
// although no cut is under way. The capacity is then below the share, and a rest would fill the queue.
func (g *group) isMeasurementStale(now time.Duration) bool {
	return now >= max(g.cutEnd, g.overloadEnd) && g.isCongested() && g.congested.isOneQueue() && g.congested.getGrowth() > 1 &&
		g.congested.getQueueDelay() > max(getGrownDelay(g.measurement.getQueueDelay()), exceededQueueDelay)
}

// adoptFleetShare moves to the mean of the fleet's measurements. Every loop does so at about the same
// time, so their shares are equal and their ramps start together.
func (g *group) adoptFleetShare(now time.Duration, fleet Summary) {
	g.agreementTime = 0
	agreedKbps := g.measuredKbps
	if fleet.LimitedCount > 0 {
		agreedKbps = max(float32(fleet.ShareSumKbps)/float32(fleet.LimitedCount), minShareKbps)
	}
	if g.isCongested() {
		agreedKbps = min(agreedKbps, g.targetKbps)
	}
	if phaseEnd := g.phaseEnd; now < phaseEnd {
		// The members are following an urgent change already.
		g.setTarget(now, agreedKbps, restDuration)
		g.measuredKbps, g.phaseEnd = agreedKbps, phaseEnd+settleDuration/2
	} else if !isWithin(agreedKbps, g.targetKbps, shareDeadband) {
		g.setTarget(now, agreedKbps, restDuration)
	}
}

// getLimitedShare returns the share of the reporting members that are behind the bottleneck.
func (g *group) getLimitedShare() float32 { return g.limitedSeconds / max(g.allSeconds, 1e-6) }

func (g *group) continueRamp(now time.Duration) {
	// The feedback for the packets sent before provenTime has arrived.
	provenTime := now - 2*measurementDuration
	switch {
	case g.isCongested():
		g.startEpisode(now)
	case provenTime > g.rampStart && (g.shareKbps+g.getRampKbps(provenTime))*targetLoad >= g.maxDemandKbps:
		g.rampEnd = now
		if g.shareKbps >= g.maxDemandKbps {
			g.phase = phaseIdle
			return
		}
		g.measuredKbps = g.maxDemandKbps * (1 + 2*shareDeadband)
		g.setTarget(now, g.measuredKbps, raiseDuration)
	}
}

// getRampKbps returns the padding per member for packets sent at sendTime.
func (g *group) getRampKbps(sendTime time.Duration) float32 {
	if sendTime < g.rampStart || sendTime >= g.rampEnd {
		return 0
	}
	seconds := float32((sendTime - g.rampStart).Seconds())
	lateSeconds := max(seconds-float32(rampKnee.Seconds()), 0)
	return g.shareKbps * (rampStep + rampSlope*seconds + rampAcceleration*lateSeconds*lateSeconds)
}

func (g *group) getControl() congestion.SharedControl {
	return congestion.SharedControl{
		IsCongested:  g.shareKbps != minShareKbps && (g.phase == phaseMeasuring || g.isCongested()),
		IsOverloaded: g.isOverloaded,
	}
}

func (g *group) buildSummary() Summary {
	summary := Summary{Key: g.key}
	if g.isCongestionWidespread() {
		summary.CongestedCount = countMembers(g.congested.sendSeconds / signalDecay)
	}
	if g.phase != phaseIdle && g.measuredKbps > 0 {
		summary.LimitedCount = min(countMembers(g.limitedSeconds/signalDecay), uint32(g.memberCount))
		summary.ShareSumKbps = uint64(g.measuredKbps) * uint64(summary.LimitedCount)
	}
	return summary
}
