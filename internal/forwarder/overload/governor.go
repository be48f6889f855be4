package overload

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

const (
	// minCoalescingDelay lets a publisher's paced packets form one burst.
	minCoalescingDelay = 12 * time.Millisecond
	// maxCoalescingDelay exceeds a picture interval, so that a viewer is served once per picture of its main tile.
	maxCoalescingDelay = 40 * time.Millisecond
	// The coalescing delay rises from its minimum to its maximum between these utilizations.
	// Padding, which also trades a viewer's resources for CPU, starts at the lower one and ends at paddingEgress.
	lowUtilization, highUtilization = 0.2, 0.4
	paddingEgress                   = 0.7
	// copyUtilization is what admission fills a loop to. Copies beyond it would keep the loop on the verge of lateness.
	copyUtilization = 0.85
	// busyUtilization is where polling becomes cheaper than a wake-up per datagram.
	busyUtilization = 0.05
	// wakeUpSlack is the part of an overlong wait that is ordinary timer latency. The rest means that the CPU was denied.
	wakeUpSlack = 3 * time.Millisecond
	// smoothingTime is the time constant of the smoothed measurements.
	smoothingTime = time.Second

	// A late loop batches more, so it carries more. Up to half of targetLateness it takes on further layers, and
	// above targetLateness it gives up as many as would remove the difference within drainDuration.
	targetLateness = 60 * time.Millisecond
	drainDuration  = 400 * time.Millisecond
	// maxStartLateness exceeds targetLateness, at which a full loop may stay.
	maxStartLateness = 80 * time.Millisecond
	// baseCostRatio is the CPU time of a bit of audio or base layer over that of any other bit: their packets are smaller.
	baseCostRatio = 2
	// throughputWindow is the time over which a late loop measures what it delivers. It is one period of a CPU quota.
	throughputWindow = 100 * time.Millisecond
	// raiseEgress is the share of the paced egress up to which layers are added.
	raiseEgress = 0.97
	// starvationHoldTime bridges the moments in which a starved loop is on time.
	starvationHoldTime = time.Second
	// rotationInterval is the shedding time after which the ranks rotate, so that no class bears a whole shortage.
	rotationInterval = time.Second
)

// Governor measures one event loop, and derives the rates that its Ledger may grant. Rates count the media
// that the loop sends to clients, at the IP level and without padding.
type Governor struct {
	Ledger

	utilization, egressUtilization float64
	mediaKbps                      float64
	coalescingDelay                time.Duration
	// interval ends at the next Update. lateWindow is the current throughputWindow; it is zero on a punctual loop.
	interval, lateWindow window
	// idleTime and latenessIntegral, in seconds squared, cover interval. lateIdleTime covers lateWindow.
	idleTime, lateIdleTime time.Duration
	latenessIntegral       float64
	lastRoundTime          time.Duration
	lateness               time.Duration
	starvedUntil           time.Duration
	// sheddingTime counts from the last rotation of the ranks.
	sheddingTime time.Duration
	// The loop plans to send keyframes without a pause from keyframeStartTime to keyframeEndTime.
	keyframeStartTime, keyframeEndTime time.Duration
}

// window is the start of a measurement of the media rate.
type window struct {
	startTime  time.Duration
	startBytes uint64
}

func (w window) measureKbps(now time.Duration, mediaBytes uint64) float64 {
	return float64(mediaBytes-w.startBytes) * 8 / 1000 / (now - w.startTime).Seconds()
}

// Supply describes the resources of a loop.
type Supply struct {
	// IdleLoopKbps is the rate that the loop is expected to carry. The loop's own measurement replaces it as the loop fills.
	IdleLoopKbps float64
	// EgressKbps is the loop's share of the paced egress, or zero for no limit. EgressUtilization covers all loops.
	EgressKbps, EgressUtilization float64
}

// NewGovernor returns the governor of a loop that starts at now.
func NewGovernor(now time.Duration) Governor {
	return Governor{Ledger: NewLedger(), coalescingDelay: minCoalescingDelay, interval: window{startTime: now}, lastRoundTime: now}
}

// ObserveWait records that the loop waited for elapsed, having asked for at most requested.
func (g *Governor) ObserveWait(elapsed, requested time.Duration) {
	idleTime := min(elapsed, max(requested, 0)+wakeUpSlack)
	g.idleTime, g.lateIdleTime = g.idleTime+idleTime, g.lateIdleTime+idleTime
}

// ObserveRound records how long the next due viewer had waited at the end of a round of sending, and the
// loop's total of mediaBytes. A late loop never waits for work, so whatever holds it back, the rate that it
// delivers is the rate that it can carry. The result reports whether viewers must give up layers.
func (g *Governor) ObserveRound(now, lateness time.Duration, mediaBytes uint64) bool {
	g.latenessIntegral += min(lateness, g.lateness).Seconds() * (now - g.lastRoundTime).Seconds()
	g.lastRoundTime, g.lateness = now, lateness
	switch {
	case !g.IsLate():
		if g.lateWindow.startTime != 0 {
			g.lateWindow = window{}
			g.SetLimits(NoLimit, g.raiseLimitKbps)
		}
		return false
	case g.lateWindow.startTime == 0:
		g.lateWindow, g.lateIdleTime = window{now, mediaBytes}, 0
		return false
	case now-g.lateWindow.startTime < throughputWindow:
		return false
	}
	deliveredKbps := g.lateWindow.measureKbps(now, mediaBytes)
	busyShare := 1 - float64(g.lateIdleTime)/float64(now-g.lateWindow.startTime)
	g.lateWindow, g.lateIdleTime = window{now, mediaBytes}, 0
	if deliveredKbps < float64(g.baseKbps) {
		g.starvedUntil = now + starvationHoldTime
	}
	if deliveredKbps > float64(g.forwardedKbps) {
		lateness -= g.measureKeyframeWait(now-lateness, now)
	}
	// The backlog has arrived at the rate of the layers. A loop that catches up after a stall delivers far more than that.
	drainKbps := min(deliveredKbps, float64(g.forwardedKbps)) * float64(lateness-targetLateness) / float64(drainDuration)
	share := max(deliveredKbps-drainKbps, 0) / float64(max(g.forwardedKbps, 1))
	if lateness <= targetLateness || share >= 1 {
		g.SetLimits(NoLimit, g.raiseLimitKbps)
		return false
	}
	g.SetLimits(int(share*float64(g.forwardedKbps)-(1-share)*(baseCostRatio-1)*float64(g.baseKbps)), g.raiseLimitKbps)
	// The smoothed values would take a second to show the saturation.
	g.utilization, g.mediaKbps, g.coalescingDelay = max(g.utilization, busyShare), deliveredKbps, maxCoalescingDelay
	return true
}

// ObserveKeyframe records that a keyframe arrives now, and that all its subscribers will have it at endTime.
func (g *Governor) ObserveKeyframe(now, endTime time.Duration) {
	if now > g.keyframeEndTime {
		g.keyframeStartTime = now
	}
	g.keyframeEndTime = endTime
}

// measureKeyframeWait returns the part of a wait from dueTime to now that a burst of keyframes explains. On a loop
// that carries its layers, that wait ends by itself, whereas a downshift needs another keyframe and so repeats it.
// Keyframes that continue for longer than one of them may take are load like any other.
func (g *Governor) measureKeyframeWait(dueTime, now time.Duration) time.Duration {
	return max(min(now, g.keyframeEndTime, g.keyframeStartTime+keyframe.MaxTransferTime)-max(dueTime, g.keyframeStartTime), 0)
}

// computeDrainFactor returns the share of its throughput at which a loop loses excessLateness within drainDuration.
func computeDrainFactor(excessLateness time.Duration) float64 {
	return max(1-float64(excessLateness)/float64(drainDuration), 0)
}

// Update closes a measurement interval, and offers the loop's spare time and egress to enhancement layers.
func (g *Governor) Update(now time.Duration, mediaBytes uint64, supply Supply) {
	elapsed := now - g.interval.startTime
	if elapsed <= 0 {
		return
	}
	weight := 1 - math.Exp(-float64(elapsed)/float64(smoothingTime))
	g.utilization += (max(0, 1-float64(g.idleTime)/float64(elapsed)) - g.utilization) * weight
	g.egressUtilization += (supply.EgressUtilization - g.egressUtilization) * weight
	g.mediaKbps += (g.interval.measureKbps(now, mediaBytes) - g.mediaKbps) * weight
	meanLateness := time.Duration(g.latenessIntegral / elapsed.Seconds() * float64(time.Second))
	g.interval, g.idleTime, g.latenessIntegral = window{now, mediaBytes}, 0, 0

	pressure := min(max((g.utilization-lowUtilization)/(highUtilization-lowUtilization), 0), 1)
	g.coalescingDelay = minCoalescingDelay + time.Duration(pressure*float64(maxCoalescingDelay-minCoalescingDelay))

	// Wake-ups dominate the time of a nearly idle loop, so its own rate says little about its capacity.
	idleShare := 1 - g.utilization
	capacityKbps := max(g.mediaKbps/max(g.utilization, busyUtilization), supply.IdleLoopKbps*idleShare*idleShare)
	spareKbps := (computeDrainFactor(meanLateness-targetLateness/2) - g.utilization) * capacityKbps
	if supply.EgressKbps > 0 {
		spareKbps = min(spareKbps, (raiseEgress-g.egressUtilization)*supply.EgressKbps)
	}
	g.SetLimits(g.keepLimitKbps, int(g.mediaKbps+spareKbps))
	g.endRotation()
	// A loop that is still giving up layers has no time for the keyframes of a rotation.
	if g.IsShedding() && meanLateness <= targetLateness {
		if g.sheddingTime += elapsed; g.sheddingTime >= rotationInterval {
			g.sheddingTime = 0
			g.rotateRanks()
		}
	}
}

// IsLate reports whether the services are so late that other work should wait.
func (g *Governor) IsLate() bool { return g.lateness > targetLateness/2 }

// IsStarved reports whether the loop has recently delivered less than its audio and base layers while it was late.
func (g *Governor) IsStarved(now time.Duration) bool { return now < g.starvedUntil }

// AllowsReplays reports whether the loop has the time to send a new tile the pictures since the last keyframe, which no budget reserves.
func (g *Governor) AllowsReplays() bool { return !g.IsLate() && !g.IsShedding() }

// AllowsStarts reports whether the loop is punctual enough for handshakes and further thumbnails. They
// rank between base and enhancement layers: they may make the loop so late that it sheds, and no later.
func (g *Governor) AllowsStarts() bool { return g.lateness <= maxStartLateness }

// GetCoalescingDelay returns how long a packet may wait for a viewer's next service.
func (g *Governor) GetCoalescingDelay() time.Duration { return g.coalescingDelay }

// AllowsPadding reports whether CPU is scarce enough, and egress plentiful enough, to trade one for the other.
func (g *Governor) AllowsPadding() bool {
	return g.utilization > lowUtilization && g.egressUtilization < paddingEgress
}

// AllowsCopies reports whether the loop has the time and the egress for proactive retransmissions, which no budget reserves.
func (g *Governor) AllowsCopies() bool {
	return !g.IsLate() && g.utilization < copyUtilization && g.egressUtilization < paddingEgress
}

// IsBusy reports whether the loop should poll its socket instead of waiting for it.
func (g *Governor) IsBusy() bool { return g.utilization > busyUtilization }

// GetUtilization returns the smoothed share of time in which the loop was working or was denied the CPU.
func (g *Governor) GetUtilization() float64 { return g.utilization }
