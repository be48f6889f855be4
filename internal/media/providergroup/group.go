package providergroup

import (
	"cmp"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

// unlimitedKbps is the share of a group that has not measured its bottleneck.
const unlimitedKbps = 1 << 24

type phase uint8

const (
	// phaseIdle: no member is limited.
	phaseIdle phase = iota
	// phaseMeasuring: the queue stands, so the delivered rate is the capacity. One stay is an episode.
	phaseMeasuring
	// phaseResting: the fleet agrees on the share, and the members move to it.
	phaseResting
	// phaseRamping: the members add padding until the queue stands or their demand is reached.
	phaseRamping
	// phaseHolding: the demand fits the share. A higher one starts a ramp.
	phaseHolding
)

// group is the state of one network's viewers in one event loop.
type group struct {
	key         Key
	memberCount int
	// congestedMemberCount is the number of members whose latest report had congestedQueueDelay.
	congestedMemberCount uint32

	phase phase
	// episode counts the starts of phaseMeasuring. firstEpisode is the one that left phaseIdle.
	episode, firstEpisode uint32
	// evidence is the weighted time in phaseIdle for which the conditions for entry have held.
	evidence time.Duration
	// initialDelay is the delay on which the members first agreed, or 0 while they are not congested.
	initialDelay time.Duration
	// The delay has risen riseCount times since the congestion became widespread, last to riseDelay.
	riseDelay time.Duration
	riseCount int
	// measurementEnd, restEnd and rampStart are the times of the phases. rampStart is 0 before the first ramp.
	measurementEnd, restEnd, rampStart time.Duration
	// agreementTime is when the fleet's share is adopted, or 0 if it has been.
	agreementTime time.Duration

	// shareKbps moves to targetKbps. Base layers may use baseShareKbps.
	shareKbps, targetKbps, baseShareKbps float32
	trend                                trend
	// ditherWidth is the range of the dither within a meeting. It is constant from the first share on.
	ditherWidth float32
	// hasCut means that this loop has cut the share since the last ramp.
	hasCut bool
	// proposal is this loop's part of the fleet's latest measurement, and proposalSeconds its weight in this episode.
	proposal        Summary
	proposalSeconds float32
	// maxDemandKbps is the highest demand of a limited member since the ramp started.
	maxDemandKbps float32

	// allSeconds and limitedSeconds are the decaying observed time of all members and the limited ones.
	allSeconds, limitedSeconds float32
	// recoveredSeconds is the part of limitedSeconds whose bursts show a recovery of the link.
	recoveredSeconds float32
	// fleetCount is the number of limited members of all loops.
	fleetCount float32
	// peakCount is the number of reporting members, as a slowly decaying maximum.
	peakCount float32
	// congested holds the decaying observations of congested members.
	congested   signals
	measurement measurement

	// overloadEnd is when the layer switches after a cut for overload have completed.
	overloadEnd  time.Duration
	isOverloaded bool
	// overflowKbps is the total rate that the limited members received in the latest measurement with over pauseLossShare of loss, or 0.
	overflowKbps float32
	// Until baseCutEnd, base layers follow that cut too.
	baseCutEnd time.Duration
	// fallTime is when a measurement last showed a fall of the capacity.
	fallTime time.Duration
	// withholdingTime is when a member last lacked a base layer while getMinBaseDither exceeded its dither.
	withholdingTime time.Duration
	// The delay has been about constantDelay since constantDelayStart.
	constantDelay, constantDelayStart time.Duration
	foreignDelayEnd                   time.Duration
	// hasCommonQueue is the result of detectCommonQueue at the latest tick.
	hasCommonQueue bool
	// queueMemberCount is the highest number of congested members at a common queue. It is 0 from commonQueueEnd on.
	queueMemberCount uint32
	commonQueueEnd   time.Duration
}

func (g *group) addObservation(m *Member, o congestion.Observation) {
	// A queue of about twice congestedQueueDelay drops a meeting's bursts before it stands, and would never end a ramp.
	isDropping := m.IsLimited() && o.LostBytes > 0 && o.QueueDelay >= congestedQueueDelay/2
	isCongested := o.QueueDelay >= congestedQueueDelay || isDropping
	m.setCongested(isCongested)
	// A member whose own link may be the cause must at least have the group's delay.
	delay := g.congested.getQueueDelay()
	isInEpisode := isCongested && g.isCongested() && (o.HasSpareCapacity || (o.QueueDelay-delay).Abs() < delay/3)
	// Jitter must neither add a member nor remove one. A distant member reports an episode after its end.
	if isInEpisode || m.IsLimited() && o.MaxQueueDelay >= congestedQueueDelay || m.isSilent() && g.phase != phaseMeasuring {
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
	g.maxDemandKbps = max(g.maxDemandKbps, m.demand.totalKbps)
	if !isCongested {
		if float32(o.ProvenKbps) > recoveryGain*max(m.congestedKbps, g.fleetCount*g.maxDemandKbps) {
			g.recoveredSeconds += float32(o.SendSpan.Seconds())
		}
		return
	}
	m.congestedKbps = float32(o.ProvenKbps)
	g.congested.addObservation(o)
	if g.phase == phaseMeasuring {
		g.measurement.addReport(m, o)
	}
}

func (g *group) tick(now time.Duration, fleet Summary) {
	if g.agreementTime != 0 && now >= g.agreementTime {
		g.agreementTime = 0
		g.adoptFleetShare(now, fleet)
		if now < g.overloadEnd {
			// The loop that cuts first gets the least of the link, and the other loops have not published their parts yet.
			g.agreementTime = min(now+agreementDelay, g.overloadEnd)
		}
	}
	g.raiseShare(now)
	g.updateCommonQueue(now, fleet)
	switch {
	case g.phase == phaseIdle:
		if g.shouldEnter(now, fleet) {
			// Skipping episodes exempts every member until it sees this one.
			g.episode += toleratedMissCount + 1
			g.firstEpisode, g.evidence, g.rampStart, g.trend, g.overflowKbps = g.episode+1, 0, 0, trend{}, 0
			g.shareKbps, g.targetKbps, g.baseShareKbps = unlimitedKbps, unlimitedKbps, unlimitedKbps
			g.startEpisode(now)
		}
	case g.phase == phaseMeasuring:
		if now >= g.measurementEnd {
			g.finishMeasurement(now, fleet)
		}
	case now < g.overloadEnd:
	case g.isCongested():
		g.startEpisode(now)
	case g.phase != phaseHolding && g.recoveredSeconds > episodeShare*g.limitedSeconds:
		g.shareKbps, g.agreementTime = g.getFullShareKbps(), 0
		g.startHolding(now)
	case g.phase == phaseRamping:
		g.continueRamp(now)
	case g.phase == phaseHolding && g.maxDemandKbps <= g.shareKbps:
		if now >= g.measurementEnd+holdDuration {
			g.stopLimiting()
		}
	case g.withholdingTime > g.fallTime && g.getMinBaseDither(now) > 0:
		// The returning dither adds tiles. Their keyframes need the room that a ramp's padding would fill.
	case g.agreementTime == 0 && now >= g.restEnd:
		g.phase, g.rampStart, g.maxDemandKbps, g.hasCut = phaseRamping, now, 0, false
	}
	g.isOverloaded = now < g.overloadEnd && g.isCongested() &&
		(g.congested.getQueueDelay() > overloadQueueDelay || g.congested.getLossShare() > pauseLossShare)
	g.peakCount = max(g.peakCount*peakDecay, min(float32(countMembers(g.allSeconds)), float32(g.memberCount)))
	g.fleetCount = max(float32(fleet.LimitedCount), g.peakCount*g.getLimitedShare())
	g.allSeconds *= signalDecay
	g.recoveredSeconds *= signalDecay
	g.limitedSeconds *= signalDecay
	g.congested.scale(signalDecay)
}

func (g *group) isCongested() bool { return g.congested.sendSeconds > episodeShare*g.limitedSeconds }

// countMembers converts a decaying sum of observed time, just before its decay, to a member count.
func countMembers(seconds float32) uint32 {
	return uint32(seconds*(1-signalDecay)/float32(tickInterval.Seconds()) + 0.5)
}

// getLimitedShare returns the share of the reporting members that are behind the bottleneck.
func (g *group) getLimitedShare() float32 { return g.limitedSeconds / max(g.allSeconds, 1e-6) }

// getExpectedSeconds returns the time that the reports of all limited members cover in one measurement.
func (g *group) getExpectedSeconds() float32 {
	return g.peakCount * g.getLimitedShare() * float32(measurementDuration.Seconds())
}

func (g *group) startEpisode(now time.Duration) {
	g.episode++
	g.measurement.reset()
	if g.phase == phaseRamping {
		g.measurement.hasPadding, g.proposal = true, Summary{}
	}
	g.phase, g.measurementEnd, g.constantDelay, g.proposalSeconds = phaseMeasuring, now+measurementDuration, 0, 0
	// A loop whose few members yield no measurement follows the fleet too.
	g.agreementTime = cmp.Or(g.agreementTime, g.measurementEnd+agreementDelay)
}

// finishMeasurement applies a measurement, and starts the next one if the queue still stands.
func (g *group) finishMeasurement(now time.Duration, fleet Summary) {
	if g.targetKbps == unlimitedKbps && !g.isEntryConfirmed(now, fleet) {
		g.stopLimiting()
		return
	}
	if g.targetKbps == unlimitedKbps {
		memberCount := max(uint32(g.memberCount), fleet.CongestedCount, fleet.LimitedCount)
		g.ditherWidth = min(max(ditherMemberCount/float32(memberCount), minDitherWidth), 1)
	}
	if g.isDelayForeign(now) {
		g.foreignDelayEnd = now + foreignDelayHold
		g.stopLimiting()
		return
	}
	if g.measurement.arrivalSeconds > 0 {
		g.applyMeasurement(now)
	}
	g.measurementEnd = now + measurementDuration
	g.measurement.reset()
	if !g.isCongested() || now < g.overloadEnd {
		g.phase = phaseResting
	}
}

func (g *group) stopLimiting() {
	g.phase, g.agreementTime, g.proposal, g.measurement = phaseIdle, 0, Summary{}, measurement{}
}

// isDelayForeign reports whether the cuts of this episode have shown that the delay is not a shared queue of media.
func (g *group) isDelayForeign(now time.Duration) bool {
	delay, isOneQueue := g.measurement.getQueueDelay(), g.congested.isOneQueue()
	if g.constantDelay == 0 || isOneQueue && (delay > getGrownDelay(g.constantDelay) || getGrownDelay(delay) < g.constantDelay) {
		g.constantDelay, g.constantDelayStart = delay, now
	}
	timeout := foreignDelayTimeout
	if delay <= exceededQueueDelay && g.congested.getLossShare() < randomLossShare/2 {
		timeout = shortForeignDelayTimeout
	}
	return g.isCongested() && now-g.constantDelayStart >= timeout && (!isOneQueue || g.measurement.getLossShare() <= randomLossShare)
}

func (g *group) continueRamp(now time.Duration) {
	provenTime := now - proofDuration
	if g.fleetCount <= float32(g.memberCount) {
		provenTime = now - localProofDuration
	}
	switch {
	case provenTime <= g.rampStart || (g.shareKbps+g.getRampKbps(provenTime))*targetLoad < g.maxDemandKbps:
	case g.shareKbps >= g.maxDemandKbps:
		g.startHolding(now)
	default:
		g.phase, g.proposal = phaseResting, Summary{}
		g.setTarget(now, g.getFullShareKbps())
		g.baseShareKbps = g.targetKbps * baseShareGain
	}
}

func (g *group) startHolding(now time.Duration) {
	g.phase, g.proposal, g.baseShareKbps = phaseHolding, Summary{}, unlimitedKbps
	g.setTarget(now, g.getFullShareKbps())
}

// getRampKbps returns the padding per member at time now.
func (g *group) getRampKbps(now time.Duration) float32 {
	if g.phase != phaseRamping {
		return 0
	}
	seconds := float32((now - g.rampStart).Seconds())
	return g.shareKbps * (1 - targetLoad + rampSlope*seconds + rampAcceleration*seconds*seconds*seconds)
}

func (g *group) getControl() congestion.SharedControl {
	return congestion.SharedControl{
		IsCongested:  g.shareKbps != minShareKbps && (g.phase == phaseMeasuring || g.isCongested()),
		IsOverloaded: g.isOverloaded,
		HasFairShare: g.targetKbps != unlimitedKbps,
	}
}

func (g *group) buildSummary() Summary {
	summary := g.proposal
	summary.Key = g.key
	if g.isCongestionWidespread() {
		summary.CongestedCount = min(countMembers(g.congested.sendSeconds/signalDecay), g.congestedMemberCount)
	}
	if g.phase != phaseIdle && g.targetKbps != unlimitedKbps {
		summary.LimitedCount = min(countMembers(g.limitedSeconds/signalDecay), uint32(g.memberCount))
		summary.ShareSumKbps = uint64(g.shareKbps) * uint64(summary.LimitedCount)
	}
	return summary
}
