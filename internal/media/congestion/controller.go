package congestion

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// UpdateInterval is the longest time between two calls of Limits, and between two calls of
	// TakeProbeBytes, for a transport with subscriptions. Probes must flow when no media does.
	UpdateInterval = 100 * time.Millisecond

	// DefaultInitialKbps fits a speaker at the top layer with four thumbnails. Most links carry that,
	// and the first keyframe measures those that do not.
	DefaultInitialKbps = 2500

	// MinKbps and MaxKbps bound the estimate. The lower bound keeps audio and probes flowing.
	MinKbps = 50
	MaxKbps = 50_000

	// oneTileKbps carries audio and one base layer.
	oneTileKbps = 280

	// Until the first feedback, the round trip is expected to be initialRoundTripTime and may be maxRoundTripTime.
	initialRoundTripTime = 100 * time.Millisecond
	maxRoundTripTime     = time.Second

	// standingQueueDelay is the least queueing delay that jitter does not explain.
	standingQueueDelay = 25 * time.Millisecond
)

// Config holds the initial state of a Controller.
type Config struct {
	// InitialKbps is the estimate until feedback arrives: the previous transport's EstimateKbps after
	// re-homing. Zero selects DefaultInitialKbps.
	InitialKbps int
	// RoundTripTime applies until feedback arrives. A client knows it from ICE, but a forwarder does not.
	RoundTripTime time.Duration
	// IsUplink means that a client sends, whose first keyframe tests InitialKbps without a probe.
	IsUplink bool
	// Seed makes the probe timing of this transport differ from that of others.
	Seed uint64
}

// Controller is the congestion controller of one transport. It is not safe for concurrent use.
type Controller struct {
	pacer      pacer
	queue      queueModel
	delay      delayTracker
	capacity   capacityEstimator
	bound      capacityBound
	prober     prober
	loss       lossTracker
	contention contention
	backoff    backoff
	variation  variation
	fall       briefFall
	random     rand.PCG

	// pathRate is the sustained capacity, and estimate the transport's share of it.
	pathRate, estimate        rate
	allocatedRate, demandRate rate
	// capacityBeforeCollapse is the mean capacity at the latest start of stateCollapsed.
	capacityBeforeCollapse rate
	// roundTripTime excludes the transport's own queue.
	roundTripTime time.Duration
	// state applies from stateStart until stateEnd.
	stateStart, stateEnd time.Duration
	state                state
	// overloadEnd is stateDuration after the layers last exceeded the estimate, whichever state applies.
	overloadEnd time.Duration
	// lastBacklogTime is the latest time at which a tile was over restartDelay behind.
	lastBacklogTime  time.Duration
	hasRoundTripTime bool
	isUplink         bool
	// hasDefaultEstimate means that neither feedback nor a previous transport has supplied an estimate.
	hasDefaultEstimate bool
	// controlBytes and repeatedBytes are the sizes of the RTCP and of the repeated packets that have followed the latest
	// RTP packet. Feedback reports neither, so they count as part of the next one.
	controlBytes, repeatedBytes int32

	protection  protection
	pacingLimit pacingLimit
	counters    Counters
	shared      sharedPath

	history sendHistory
}

// Counters are totals since the start of the transport.
type Counters struct {
	// ReceivedPackets and LostPackets count the packets that feedback has reported.
	ReceivedPackets, LostPackets uint64
	// ProbeBytes is the sum of the results of TakeProbeBytes.
	ProbeBytes uint64
}

// New returns a controller for a transport that starts at time now.
func New(now time.Duration, config Config) *Controller {
	c := new(Controller)
	c.Reset(now, config)
	return c
}

// Reset initializes a controller in place, for callers that embed it.
func (c *Controller) Reset(now time.Duration, config Config) {
	initial := rateFromKbps(DefaultInitialKbps)
	if config.InitialKbps > 0 {
		initial = clampRate(rateFromKbps(config.InitialKbps))
	}
	*c = Controller{isUplink: config.IsUplink, hasDefaultEstimate: config.InitialKbps <= 0}
	c.roundTripTime, c.hasRoundTripTime = cmp.Or(config.RoundTripTime, initialRoundTripTime), config.IsUplink
	c.random.Seed(config.Seed, 0x9e3779b97f4a7c15)
	if config.InitialKbps > 0 && !config.IsUplink {
		// The previous transport may still be sending, and cause loss.
		c.prober.initialProbeCount, c.loss.ignoreUntil = initialProbeCount, now+stateDuration
	}
	c.delay.reset()
	c.pacer.reset(now, initial)
	c.setInitialEstimate(now, initial)
	if c.prober.initialProbeCount > 0 {
		// The estimate may be the rate of a token bucket, which has refilled since.
		c.bound = capacityBound{rate: initial * maxBaseKeepShare, tokenBytes: maxBucketBytes, updateTime: now, withholdingEnd: now + stateDuration, reboundEnd: now + stateDuration}
	}
}

func (c *Controller) setInitialEstimate(now time.Duration, initial rate) {
	c.pathRate, c.estimate = initial, initial
	c.capacity.reset(initial)
	c.bound = capacityBound{rate: rateFromKbps(MaxKbps)}
	c.pacer.setEstimate(initial, 0)
	c.queue = queueModel{rate: initial, updateTime: now, coveredBytes: c.history.bytesInFlight}
}

// RaiseDefaultEstimate makes an estimate that no feedback has measured fit baseKbps, the rate of the requested
// audio and base layers. It reports whether the estimate has changed.
func (c *Controller) RaiseDefaultEstimate(now time.Duration, baseKbps int) bool {
	required := clampRate(rateFromKbps(baseKbps) / raiseShare)
	if !c.hasDefaultEstimate || required <= c.estimate {
		return false
	}
	c.setInitialEstimate(now, required)
	return true
}

// HandlePathChange forgets what was learned about the previous path, except the estimate, its bound and the jitter.
// It forgets nothing during congestion. A new address is often on the same link, whose standing queue would
// become part of the new base delay, and so invisible. Another path is then handled as a change of route.
func (c *Controller) HandlePathChange(now time.Duration) {
	if c.delay.queueDelay >= standingQueueDelay || c.isContended(now) || c.getState(now) != stateSteady {
		// The packets in flight went to the previous address.
		c.loss.score, c.loss.ignoreUntil = 0, max(c.loss.ignoreUntil, now)
		c.delay.interruptSequence()
		return
	}
	c.loss, c.protection = lossTracker{ignoreUntil: now}, protection{}
	c.contention, c.pacingLimit, c.variation = contention{}, pacingLimit{}, variation{}
	c.backoff = backoff{}
	c.queue = queueModel{rate: c.pathRate, updateTime: now, coveredBytes: c.history.bytesInFlight}
	c.capacity.reset(c.pathRate)
	// The jitter cannot be measured if the new path starts with a queue, and it is often the same link.
	jitter, sampleCount := c.delay.jitter, c.delay.jitterSampleCount
	c.delay.reset()
	c.delay.jitter, c.delay.jitterSampleCount = jitter, sampleCount
}

// RecordSentPacket records a packet of ipBytes that leaves at time now, and returns the transport-wide
// sequence number to write into it. Call it for every RTP packet: media, RTX and padding.
func (c *Controller) RecordSentPacket(now time.Duration, ipBytes int) uint16 {
	spacingBytes := ipBytes + int(c.repeatedBytes)
	if c.controlBytes > 0 && c.isBottleneckBusy(now) {
		spacingBytes += int(c.controlBytes)
	}
	c.controlBytes, c.repeatedBytes = 0, 0
	c.pacer.consumeBudget(now, ipBytes)
	return c.history.addPacket(now, spacingBytes)
}

// RecordControlPacket records an RTCP packet, which feedback does not report. A publisher's RTCP is 5%
// of a narrow downlink, and delays the packet that follows it.
func (c *Controller) RecordControlPacket(now time.Duration, ipBytes int) {
	c.controlBytes = min(c.controlBytes+int32(ipBytes), historySizeMask)
	if !c.isBottleneckBusy(now) {
		c.controlBytes = 0
	}
}

// isBottleneckBusy reports whether a packet that leaves at time now waits behind the previous one. In an own queue of
// any length, the gaps between bursts are capacity samples.
func (c *Controller) isBottleneckBusy(now time.Duration) bool {
	return now == c.pacer.lastSendTime || c.delay.queueDelay > standingQueueDelay || c.delay.isOwnQueue
}

// SetRates tells the controller the rate of the selected layers and the rate of everything that the
// receiver requests. The controller probes only while demandKbps is above allocatedKbps.
func (c *Controller) SetRates(allocatedKbps, demandKbps int) {
	if rateFromKbps(allocatedKbps) < c.allocatedRate*collapseShare {
		// Repairs of the old layers must not use up the budget for the keyframe of the new one.
		c.pacer.retransmissionDebtEnd = 0
		// The packets of the old layers are lost at the transport's own queue.
		c.loss.ignoreUntil = max(c.loss.ignoreUntil, c.pacer.lastSendTime+2*UpdateInterval)
		c.shared.holdReleasedRate(c.pacer.lastSendTime, c.allocatedRate)
	}
	c.allocatedRate, c.demandRate = rateFromKbps(allocatedKbps), rateFromKbps(demandKbps)
}

// EstimateKbps returns the estimated capacity of the path.
func (c *Controller) EstimateKbps() int { return c.estimate.toKbps() }

// HasCapacitySample reports whether feedback has measured the capacity of the current path.
func (c *Controller) HasCapacitySample() bool { return c.capacity.sampleCount > 0 }

// GetProvenKbps returns the part of the estimate that two consecutive samples have shown beyond twice their noise.
func (c *Controller) GetProvenKbps() int {
	return min(c.estimate, c.capacity.provenRate/min(c.capacity.getUncertainty(), reboundGain)).toKbps()
}

// GetRoundTripTime returns the smoothed round-trip time, including queueing.
func (c *Controller) GetRoundTripTime() time.Duration { return c.roundTripTime + c.delay.ownQueueDelay }

// GetCounters returns the totals since the start of the transport.
func (c *Controller) GetCounters() Counters { return c.counters }

// drawJittered returns a duration that is uniform between 0.75 and 1.25 times mean.
func (c *Controller) drawJittered(mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(c.random.Uint64()%uint64(mean/2))
}

// YieldsToDownload reports whether the transport has halved its estimate for other traffic, to below its demand.
func (c *Controller) YieldsToDownload(now time.Duration) bool {
	return c.isContended(now) && c.estimate < c.demandRate
}
