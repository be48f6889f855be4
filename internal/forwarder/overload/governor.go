package overload

import (
	"math"
	"time"
)

const (
	// minCoalescingDelay lets a publisher's paced packets form one burst.
	minCoalescingDelay = 12 * time.Millisecond
	// maxCoalescingDelay exceeds a picture interval, so that a viewer is served once per picture of its main tile.
	maxCoalescingDelay = 40 * time.Millisecond
	// The coalescing delay rises from its minimum to its maximum between these utilizations.
	// Padding, which also trades a viewer's resources for CPU, starts at the lower one.
	lowUtilization, highUtilization = 0.2, 0.4
	// busyUtilization is where polling becomes cheaper than a wake-up per datagram.
	busyUtilization = 0.05
	// wakeUpSlack is the part of an overlong wait that is ordinary timer latency. The rest means that the CPU was denied.
	wakeUpSlack = 3 * time.Millisecond
	// utilizationTime is the time constant of the smoothed utilization.
	utilizationTime = time.Second

	// A loop is overloaded when its services stay overloadLateness late for overloadDuration. Keyframes and
	// garbage collections cause passing delays, and a needless step costs viewers a layer for seconds.
	overloadLateness = 80 * time.Millisecond
	overloadDuration = 300 * time.Millisecond
	// Shedding saves little CPU and its keyframes cost some. Unless the egress limit is the cause, the lateness above
	// overloadLateness must therefore also add up to this integral, in seconds squared: 100 ms for half a second.
	overloadLatenessIntegral = 0.05
	// fullSheddingLateness is the lateness at which one step sheds every enhancement layer. Pictures are then too late to be shown.
	fullSheddingLateness = 400 * time.Millisecond
	// overloadEgress and recoveryEgress are shares of the egress limit.
	overloadEgress, recoveryEgress = 0.97, 0.93
	paddingEgress                  = 0.7
	recoveryUtilization            = 0.92
	// sheddingInterval lets one step take effect, which needs keyframes, before the next.
	sheddingInterval = 700 * time.Millisecond
	// sheddingStep and recoveryStep are shares of all enhancement layers.
	sheddingStep, recoveryStep = 0.12, 0.03
	maxRecoveryStep            = 0.5
	// A loop with no idle time still has capacity while it is at most punctualLateness late, because its batches grow
	// with its load. It restores maxTrialStep at a time, or half as much after each trial that overloaded it within trialDuration.
	punctualLateness = 50 * time.Millisecond
	maxTrialStep     = 0.25
	trialDuration    = 4 * time.Second
	// reliefShare is above one step for the least standing lateness, and below two steps for egress.
	reliefShare = 0.23

	// starvationHoldTime bridges the moments in which a starved loop is on time.
	starvationHoldTime = time.Second
	// mainTileLateness is the lateness above which a starved loop serves main tiles before all others.
	mainTileLateness = 50 * time.Millisecond
)

// Governor adapts one event loop to its load.
type Governor struct {
	utilization       float64
	egressUtilization float64
	coalescingDelay   time.Duration
	// shedShare is the share of enhancement layers that is withheld: 0.5 is every layer 2, and 1 also every layer 1.
	shedShare    float64
	lastStepTime time.Duration
	// stepShare is the size of the last shedding step.
	stepShare float64
	// lateSince is when the services became later than overloadLateness, or zero if they are not.
	lateSince time.Duration
	// latenessIntegral and isEgressLimited cover the time from lateSince to lastLateTime.
	latenessIntegral float64
	isEgressLimited  bool
	lastLateTime     time.Duration
	// trialStep is the size of a recovery step on a loop with no idle time.
	trialStep        float64
	lastRecoveryTime time.Duration
	starvation       starvationDetector
	// starvedUntil is starvationHoldTime after the last starved round.
	starvedUntil time.Duration

	// These cover the time since intervalStart.
	intervalStart, idleTime, peakLateness time.Duration
}

// NewGovernor returns the governor of a loop that starts at now. readCPUTime returns the CPU time of the process.
func NewGovernor(now time.Duration, readCPUTime func() time.Duration) Governor {
	starvation := starvationDetector{readCPUTime: readCPUTime, intervalCPUTime: readCPUTime()}
	return Governor{coalescingDelay: minCoalescingDelay, trialStep: maxTrialStep, intervalStart: now, starvation: starvation}
}

// ObserveWait records that the loop waited for elapsed, having asked for at most requested.
func (g *Governor) ObserveWait(elapsed, requested time.Duration) {
	g.idleTime += min(elapsed, max(requested, 0)+wakeUpSlack)
}

// ObserveLateness records how long the next due viewer had waited at the end of a round of sending.
// Standing lateness sheds layers at once, in proportion to it.
// The result reports whether more layers are shed than before, or the process has just lost CPU.
func (g *Governor) ObserveLateness(now, lateness time.Duration) bool {
	previousShare, previousUtilization := g.shedShare, g.utilization
	g.peakLateness = max(g.peakLateness, lateness)
	switch supply := g.starvation.observeRound(now, lateness); {
	case supply == cpuLost && g.utilization < recoveryUtilization:
		// The smoothed value would take a second to show the saturation, and no meeting moves before it does.
		g.utilization, g.coalescingDelay, g.idleTime = 1, maxCoalescingDelay, 0
		fallthrough
	case supply != cpuSufficient:
		g.starvedUntil = now + starvationHoldTime
		g.shedLayers(now, 1)
	case lateness <= overloadLateness:
		g.lateSince = 0
	case g.lateSince == 0:
		g.lateSince, g.lastLateTime, g.latenessIntegral, g.isEgressLimited = now, now, 0, false
	default:
		g.latenessIntegral += (lateness - overloadLateness).Seconds() * (now - g.lastLateTime).Seconds()
		g.lastLateTime = now
		if now-g.lateSince >= overloadDuration && (g.isEgressLimited || g.latenessIntegral >= overloadLatenessIntegral) {
			g.shedLayers(now, float64(lateness)/float64(fullSheddingLateness))
		}
	}
	return g.shedShare > previousShare || g.utilization > previousUtilization
}

// ObserveEgressWait records that the egress limit holds the loop back. Such waits are no lack of CPU.
func (g *Governor) ObserveEgressWait() { g.starvation.lateSince, g.isEgressLimited = 0, true }

// IsLate reports whether the services are so late that other work should wait.
func (g *Governor) IsLate() bool { return g.starvation.lateSince != 0 }

// IsStarved reports whether the loop has recently been late because its process was denied the CPU.
func (g *Governor) IsStarved(now time.Duration) bool { return now < g.starvedUntil }

// PrefersMainTiles reports whether a service that is late by lateness should leave the other tiles to the next one.
// Every enhancement layer is shed by then, and serving all tiles equally would make all of them late.
func (g *Governor) PrefersMainTiles(now, lateness time.Duration) bool {
	return g.IsStarved(now) && lateness > mainTileLateness
}

// shedLayers starts a step of share. Within sheddingInterval of the last step, it only enlarges that step to share.
func (g *Governor) shedLayers(now time.Duration, share float64) {
	if g.lastRecoveryTime != 0 && now-g.lastRecoveryTime < trialDuration {
		g.trialStep, g.lastRecoveryTime = g.trialStep/2, 0
	}
	if now-g.lastStepTime >= sheddingInterval || g.stepShare == 0 {
		g.lastStepTime, g.stepShare = now, 0
	}
	if share > g.stepShare {
		g.shedShare, g.stepShare = min(g.shedShare+share-g.stepShare, 1), share
	}
}

// Update closes a measurement interval. egressUtilization is EgressLimiter.GetUtilization.
func (g *Governor) Update(now time.Duration, egressUtilization float64) {
	elapsed := now - g.intervalStart
	if elapsed <= 0 {
		return
	}
	busyShare := max(0, 1-float64(g.idleTime)/float64(elapsed))
	weight := 1 - math.Exp(-float64(elapsed)/float64(utilizationTime))
	g.utilization += (busyShare - g.utilization) * weight
	g.starvation.updateUsage(elapsed, weight)
	g.egressUtilization = egressUtilization
	pressure := min(max((g.utilization-lowUtilization)/(highUtilization-lowUtilization), 0), 1)
	g.coalescingDelay = minCoalescingDelay + time.Duration(pressure*float64(maxCoalescingDelay-minCoalescingDelay))

	isPunctual := g.peakLateness <= punctualLateness && !g.IsStarved(now)
	g.intervalStart, g.idleTime, g.peakLateness = now, 0, 0
	hasSpareCPU := isPunctual || g.utilization < recoveryUtilization

	switch {
	case egressUtilization > overloadEgress:
		g.shedLayers(now, sheddingStep)
	case g.shedShare > 0 && now-g.lastStepTime >= sheddingInterval && hasSpareCPU && egressUtilization < recoveryEgress:
		// The step grows with the spare capacity, so that a passing overload is soon forgotten.
		// Restoring every layer at most doubles the CPU, and admission has reserved the egress for it.
		step := max(recoveryStep, min(max(1-g.utilization, g.trialStep), 1.5*(overloadEgress-egressUtilization), maxRecoveryStep))
		g.shedShare, g.stepShare, g.lastStepTime, g.lastRecoveryTime = max(g.shedShare-step, 0), 0, now, now
	case g.shedShare == 0 && now-g.lastRecoveryTime >= trialDuration:
		g.trialStep = maxTrialStep
	}
}

// GetLayerLimit returns the highest layer for a viewer with a fixed random rank in [0, 1).
func (g *Governor) GetLayerLimit(rank float64) int {
	return min(int(rank+2*(1-g.shedShare)), 2)
}

// GetCoalescingDelay returns how long a packet may wait for a viewer's next service.
func (g *Governor) GetCoalescingDelay() time.Duration { return g.coalescingDelay }

// AllowsPadding reports whether CPU is scarce enough, and egress plentiful enough, to trade one for the other.
func (g *Governor) AllowsPadding() bool {
	return g.utilization > lowUtilization && g.egressUtilization < paddingEgress
}

// IsBusy reports whether the loop should poll its socket instead of waiting for it.
func (g *Governor) IsBusy() bool { return g.utilization > busyUtilization }

// IsShedding reports whether enhancement layers are withheld.
func (g *Governor) IsShedding() bool { return g.shedShare > 0 }

// NeedsRelief reports whether the overload has outlasted or exceeded the smallest shedding step.
func (g *Governor) NeedsRelief() bool { return g.shedShare > reliefShare }

// GetUtilization returns the smoothed share of time in which the loop was working or was denied the CPU.
func (g *Governor) GetUtilization() float64 { return g.utilization }

// GetProcessCoreCount returns the smoothed CPU time of the whole process per unit of time.
func (g *Governor) GetProcessCoreCount() float64 { return g.starvation.usedCoreCount }
