package providergroup

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

const (
	// congestedQueueDelay is the queueing delay at which a member counts as congested. It is above the
	// jitter that remains in the minimum of a report, and far below the size of a provider's queue.
	congestedQueueDelay = 15 * time.Millisecond

	// A group becomes limited when entryShare of its local members, and minCongestedCount members in
	// the fleet, are congested, and they have entryLossShare more loss than usual or entryQueueDelay.
	// Delay alone may be a longer route.
	// Unless the loss is heavy, that must last entryDuration.
	entryDuration     = 800 * time.Millisecond
	entryShare        = 0.3
	minCongestedCount = 12
	entryLossShare    = 0.02
	entryQueueDelay   = 250 * time.Millisecond

	// episodeShare is the share of the limited members that must be congested to start an episode.
	episodeShare = 0.5

	// signalDecay is the weight that the recent signals keep at each tick, and usualLossGain the
	// weight of one tick in the loss that the group has without congestion.
	signalDecay   = 0.5
	usualLossGain = 0.01

	// peakDecay lets the count of reporting members outlast an overload of a few seconds.
	peakDecay = 0.995

	// measurementDuration is the time at the start of an episode over which the capacity is measured.
	measurementDuration = 200 * time.Millisecond

	// targetLoad is the media's share of the measured capacity. The rest drains keyframes and ramps.
	targetLoad = 0.89

	// Above overloadLossShare the share is cut to overloadLoad, because every viewer then needs a
	// keyframe at once.
	overloadLossShare = 0.1
	overloadLoad      = 0.55

	// overloadDuration is the time that the members need to follow such a cut.
	overloadDuration = 1100 * time.Millisecond

	// shareDeadband is the relative error of the share that is not worth layer switches.
	shareDeadband = 0.045

	// A measurement without loss has the weight smoothingGain, unless it is smoothingRange times higher
	// than the last. Keyframes disturb it, and every change of the share causes more keyframes.
	smoothingGain  = 0.4
	smoothingRange = 1.12

	// urgentRaiseGain is the rise of the share that starts before the fleet has agreed on it.
	urgentRaiseGain = 1.5

	// minShareKbps is below any base layer. At this share the members' own controllers take over.
	minShareKbps = 100

	// restDuration lets the queue drain and the fleet agree on a measurement. settleDuration is the
	// further time for the layer switches after a change of the share.
	restDuration   = 500 * time.Millisecond
	settleDuration = 500 * time.Millisecond

	// raiseDuration spreads the keyframes of a raise.
	raiseDuration = 800 * time.Millisecond

	// The ramp rises by rampSlope of the share per second, which reaches an unchanged capacity gently.
	// After rampKnee the capacity has changed, and rampAcceleration per second squared is added.
	rampSlope        = 0.3
	rampKnee         = 700 * time.Millisecond
	rampAcceleration = 1.2

	// paddingLag is the mean time until a member applies the ramp: it does so on feedback.
	paddingLag = 30 * time.Millisecond

	// After maxIneffectiveCutCount cuts that did not lower the delay to drainedQueueShare, with no more
	// than randomLossShare of loss, the delay is not the media's. The group then reacts only to overload
	// for foreignDelayHold.
	// The last cut goes to decisiveLoad, so that a capacity that keeps falling is not mistaken for this.
	decisiveLoad           = 0.72
	drainedQueueShare      = 0.8
	randomLossShare        = 0.05
	maxIneffectiveCutCount = 2
	foreignDelayHold       = 20 * time.Second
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
	// harmedSince is the last time in phaseIdle at which the conditions for entry did not hold.
	harmedSince time.Duration
	// agreementTime is when the fleet's share is adopted, or 0 if it has been.
	agreementTime time.Duration

	// shareKbps moves to targetKbps by raiseStepKbps per tick. measuredKbps is this loop's own view of
	// the right share, which it publishes.
	shareKbps, targetKbps, raiseStepKbps, measuredKbps float32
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
	measurement    signals
	usualLossShare float32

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
	}
}

func (g *group) tick(now time.Duration, fleet Summary) {
	switch g.phase {
	case phaseIdle:
		if g.shouldEnter(now, fleet) {
			// Skipping episodes exempts every member until it sees this one.
			g.episode += toleratedMissCount + 1
			g.firstEpisode, g.ineffectiveCutCount = g.episode+1, 0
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

func (g *group) shouldEnter(now time.Duration, fleet Summary) bool {
	isWidespread := g.congested.sendSeconds > entryShare*g.allSeconds
	if !isWidespread || !g.isHarmed(now) {
		g.harmedSince = now
		return isWidespread && g.isLimitedElsewhere(now, fleet)
	}
	isLasting := now-g.harmedSince >= entryDuration || g.congested.getLossShare() > overloadLossShare/2
	congestedCount := max(countMembers(g.congested.sendSeconds), fleet.CongestedCount)
	return g.isLimitedElsewhere(now, fleet) || congestedCount >= minCongestedCount && isLasting && g.congested.isOneQueue()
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
	return isLasting && g.congested.isOneQueue() && g.isHarmed(now)
}

// isHarmed reports whether the congested members have loss or a delay that video cannot tolerate.
func (g *group) isHarmed(now time.Duration) bool {
	excessLossShare := g.congested.getLossShare() - g.usualLossShare
	if now < g.foreignDelayEnd {
		return excessLossShare > overloadLossShare
	}
	return excessLossShare > entryLossShare || g.congested.getQueueDelay() > entryQueueDelay
}

func (g *group) isCongested() bool { return g.congested.sendSeconds > episodeShare*g.limitedSeconds }

// countMembers converts a decaying sum of observed time, just before its decay, to a member count.
func countMembers(seconds float32) uint32 {
	return uint32(seconds*(1-signalDecay)/float32(tickInterval.Seconds()) + 0.5)
}

func (g *group) startEpisode(now time.Duration) {
	g.episode++
	g.measurement = signals{}
	g.rampEnd = min(g.rampEnd, now)
	g.setPhase(phaseMeasuring, now, measurementDuration)
}

func (g *group) setPhase(next phase, now, duration time.Duration) {
	g.phase, g.phaseEnd = next, now+duration
}

// finishMeasurement derives the capacity per member from what was delivered while the queue stood.
func (g *group) finishMeasurement(now time.Duration, fleet Summary) {
	m := &g.measurement
	isFirst := g.shareKbps == 0
	g.setPhase(phaseResting, now, restDuration)
	g.agreementTime = now + restDuration
	if isFirst && !g.isEntryConfirmed(now, fleet) {
		g.phase = phaseIdle
		return
	}
	if m.arrivalSeconds <= 0 {
		return
	}
	lossShare := max(m.getLossShare()-g.usualLossShare, 0)
	capacityKbps := (g.shareKbps*m.sendSeconds + m.rampKilobits) * (1 - lossShare) / m.arrivalSeconds
	if isFirst || lossShare > overloadLossShare {
		// Members that receive nothing report nothing, so the time of all of them is the divisor.
		memberSeconds := max(m.arrivalSeconds, g.peakCount*float32(measurementDuration.Seconds())*g.getLimitedShare())
		capacityKbps = m.receivedBytes * 8 / 1000 / memberSeconds
	}
	// The media alone exceeds the capacity, which no burst of keyframes explains for long.
	isExceeded := lossShare > entryLossShare || capacityKbps < g.shareKbps && m.getQueueDelay() > 3*congestedQueueDelay
	switch {
	case lossShare > overloadLossShare && (isFirst || capacityKbps < g.shareKbps):
		g.measuredKbps = capacityKbps * overloadLoad
		g.overloadEnd, g.ineffectiveCutCount = now+overloadDuration, 0
	case isFirst && fleet.LimitedCount >= minCongestedCount:
		g.measuredKbps = float32(fleet.ShareSumKbps) / float32(fleet.LimitedCount)
	case g.ineffectiveCutCount == maxIneffectiveCutCount:
		g.measuredKbps = capacityKbps * decisiveLoad
	case isExceeded || g.ineffectiveCutCount > 0:
		g.measuredKbps = capacityKbps * targetLoad
	case capacityKbps*targetLoad > g.measuredKbps*smoothingRange:
		g.measuredKbps = capacityKbps * targetLoad
	default:
		g.measuredKbps += smoothingGain * (capacityKbps*targetLoad - g.measuredKbps)
	}
	g.measuredKbps = max(g.measuredKbps, minShareKbps)
	// Only an excess and a large raise are urgent. Any other correction waits for the fleet's mean, which has less noise.
	if isFirst || isExceeded && g.measuredKbps < g.targetKbps {
		g.setTarget(now, g.measuredKbps, restDuration)
	} else if g.measuredKbps > g.targetKbps*urgentRaiseGain {
		g.setTarget(now, g.measuredKbps, raiseDuration)
	}
}

func isWithin(value, reference, tolerance float32) bool {
	return value >= reference*(1-tolerance) && value <= reference*(1+tolerance)
}

// setTarget lowers the share at once or raises it over duration, and extends the rest accordingly.
func (g *group) setTarget(now time.Duration, targetKbps float32, duration time.Duration) {
	if g.shareKbps == 0 || targetKbps < g.shareKbps {
		g.shareKbps = targetKbps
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
	case now < g.phaseEnd || now < g.overloadEnd:
	case !g.isCongested():
		g.maxDemandKbps = 0
		g.rampStart, g.rampEnd = now, now+time.Hour
		g.setPhase(phaseRamping, now, 0)
	case g.ineffectiveCutCount >= maxIneffectiveCutCount && (lossShare < randomLossShare || !g.congested.isOneQueue()):
		g.phase, g.foreignDelayEnd = phaseIdle, now+foreignDelayHold
	default:
		g.ineffectiveCutCount++
		g.startEpisode(now)
	}
}

// adoptFleetShare moves to the mean of the fleet's measurements. Every loop does so at about the same
// time, so their shares are equal and their ramps start together.
func (g *group) adoptFleetShare(now time.Duration, fleet Summary) {
	g.agreementTime = 0
	agreedKbps := g.measuredKbps
	if fleet.LimitedCount > 0 {
		agreedKbps = max(float32(fleet.ShareSumKbps)/float32(fleet.LimitedCount), minShareKbps)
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
	return g.shareKbps * (rampSlope*seconds + rampAcceleration*lateSeconds*lateSeconds)
}

func (g *group) getControl() congestion.SharedControl {
	return congestion.SharedControl{
		IsCongested:  g.shareKbps != minShareKbps && (g.phase == phaseMeasuring || g.isCongested()),
		IsOverloaded: g.isOverloaded,
	}
}

func (g *group) summarize() Summary {
	summary := Summary{Key: g.key}
	if g.congested.sendSeconds > entryShare*g.allSeconds {
		summary.CongestedCount = countMembers(g.congested.sendSeconds / signalDecay)
	}
	if g.phase != phaseIdle && g.measuredKbps > 0 {
		summary.LimitedCount = min(countMembers(g.limitedSeconds/signalDecay), uint32(g.memberCount))
		summary.ShareSumKbps = uint64(g.measuredKbps) * uint64(summary.LimitedCount)
	}
	return summary
}
