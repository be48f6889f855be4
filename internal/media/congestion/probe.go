package congestion

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

const (
	// probeInterval is the mean time between probes while the receiver requests more than it gets.
	// It is the largest part of the time to an upshift.
	probeInterval = 350 * time.Millisecond

	// probeDuration is the size of a probe as a time at the estimated capacity, and so the delay that
	// it adds if the capacity has not risen. The smallest queue holds 50 ms.
	probeDuration = 30 * time.Millisecond

	// On the viewer's own link a probe lasts probeJitters times the jitter, up to twice probeDuration.
	probeJitters = 10

	// paddingPacketBytes is the IP size of an RTP packet that holds only the largest padding.
	paddingPacketBytes = 331

	// minProbeBytes yields one sample. maxProbeBytes proves any useful rate.
	minProbeBytes = paddingPacketBytes + minSampleBytes
	maxProbeBytes = 12_000

	// maxBlindProbeBytes bounds a probe into a link that may be full: at a standing delay, or at the start of a transport.
	maxBlindProbeBytes = 2500

	// A receiver sends feedback only after a packet. While feedback is due and nothing else is sent,
	// solicitationBytes go out every solicitationInterval, or a lost report would never be replaced.
	solicitationBytes    = 100
	solicitationInterval = 200 * time.Millisecond

	// Every reason to withhold a probe or a tile comes from feedback, and only feedback ends it. So a transport with unmet
	// demand is idle for at most maxIdleDuration. Reports that are stateDuration apart would not count as consecutive.
	maxIdleDuration = stateDuration / 2

	// The estimate of a previous transport may be out of date. Up to initialProbeCount probes test it
	// while the tiles wait for their keyframes.
	initialProbeCount = 2

	// One slow sample below suspectRatio times the allocated rate can be the first sign of an empty token bucket.
	// The next may take seconds if the excess is small, so padding provokes it.
	suspectRatio = 4
)

// prober adds bursts when the media's own bursts are too small to measure the capacity.
type prober struct {
	// nextTime schedules probes for more capacity, and nextCauseTime those for the cause of a delay.
	nextTime, nextCauseTime time.Duration
	// verificationEnd is the time until which padding tests whether a token bucket is nearly empty.
	verificationEnd time.Duration
	// paddedUntil is the time up to which continuous padding is sent.
	paddedUntil   time.Duration
	lastProbeTime time.Duration
	// lastEstimate is the capacity estimate when nextTime was set. After a rise by reboundGain, the next probe is due at once.
	lastEstimate rate
	// initialProbeCount is the number of initial probes that remain.
	initialProbeCount int32
}

// TakeProbeBytes returns how many bytes of padding or duplicate RTX packets to append to the burst
// that leaves at time now, regardless of SendBudget. The probe counts as sent. Call it at the end of
// every burst that leaves no backlog, and every UpdateInterval if there is no media.
func (c *Controller) TakeProbeBytes(now time.Duration) int {
	var probeBytes int
	switch trialRate := c.getBoundTrialRate(now); {
	case c.measureOverdueTime(now) > lateQueueDelay:
		c.prober.paddedUntil = now
	case c.shared.PaddingKbps > 0:
		probeBytes = c.takePaddingBytes(now, rateFromKbps(c.shared.PaddingKbps))
	case trialRate > c.allocatedRate:
		probeBytes = c.takePaddingBytes(now, trialRate-c.allocatedRate)
	case c.backoff.limit > 0 && c.getBackoffPaddingRate(now) > 0:
		probeBytes = c.takePaddingBytes(now, c.getBackoffPaddingRate(now))
	case now < c.prober.verificationEnd && c.getState(now) == stateSteady && c.delay.queueDelay <= toleratedQueueDelay:
		probeBytes = c.takePaddingBytes(now, c.allocatedRate*(reboundGain-1))
	default:
		c.prober.paddedUntil = now
		probeBytes = c.takeTrainBytes(now)
	}
	if !c.history.isEmpty() && now-c.pacer.lastSendTime >= solicitationInterval {
		probeBytes = max(probeBytes, solicitationBytes)
	}
	if c.demandRate > c.allocatedRate && now-max(c.pacer.lastSendTime, c.prober.lastProbeTime) >= maxIdleDuration {
		probeBytes = max(probeBytes, minProbeBytes)
	}
	if probeBytes > 0 {
		c.prober.lastProbeTime = now
	}
	c.counters.ProbeBytes += uint64(probeBytes)
	return probeBytes
}

func (c *Controller) takeTrainBytes(now time.Duration) int {
	p := &c.prober
	if c.delay.isCauseUndecided() && now >= p.nextCauseTime {
		// At the media rate this burst would take several times the noise of its measurement.
		p.nextCauseTime = now + c.roundTripTime + probeInterval/2
		return min(clampProbeBytes(float32(c.allocatedRate)*6*c.delay.getSpacingNoise()), maxBlindProbeBytes)
	}
	if p.initialProbeCount > 0 && now >= p.nextTime && c.capacity.sampleCount == 0 {
		p.initialProbeCount--
		p.nextTime = now + twcc.FeedbackInterval
		return min(clampProbeBytes(c.estimate.getBytesIn(probeDuration)), maxBlindProbeBytes)
	}
	if c.isContended(now) && c.delay.queueDelay > restartDelay {
		// No layer is added at this delay, and a full queue would drop the probe instead of the download's packets.
		return 0
	}
	if c.backoff.limit > 0 && c.delay.queueDelay > standingQueueDelay {
		return 0
	}
	if (c.shared.HasFairShare || c.backoff.isMediaQueue) && c.estimate > hiddenLimitGain*c.allocatedRate {
		// The share or the backoff limits the layers, not the estimate, and padding tests it. A probe is sized for
		// the whole link, so those of a few transports would keep the shared queue full.
		return 0
	}
	if c.demandRate <= c.allocatedRate || now < p.nextTime && c.capacity.estimate <= p.lastEstimate*reboundGain {
		return 0
	}
	// The queueing delay of a transport that has stopped sending is out of date.
	if c.delay.ownQueueDelay > probeDuration && now-c.pacer.lastSendTime < probeInterval/2 {
		return 0
	}
	p.nextTime, p.lastEstimate = now+c.drawJittered(probeInterval), c.capacity.estimate
	if min(c.capacity.estimate*raiseShare, c.capacity.provenRate*keepShare) >= c.demandRate {
		return 0
	}
	return c.computeProbeBytes()
}

// computeProbeBytes returns the size of a probe for more capacity. Under jitter, a small one proves only a small rise, and
// an upshift takes several. But the large probes of many transports would fill a queue that they share.
func (c *Controller) computeProbeBytes() int {
	probeRate, duration := (c.capacity.lowerBound+c.capacity.estimate)/2, probeDuration
	if c.shared.HasSeparateQueue && !c.backoff.isMediaQueue {
		duration = min(max(probeJitters*c.delay.jitter, probeDuration), 2*probeDuration)
		if c.delay.queueDelay < standingQueueDelay {
			probeRate = max(probeRate, min(c.demandRate, c.capacity.upperBound))
		}
	}
	return clampProbeBytes(min(probeRate, 2*c.demandRate).getBytesIn(duration))
}

// takePaddingBytes returns the whole padding packets that have accrued at paddingRate. The remainder
// carries over, because a provider group derives the capacity from the rate that it asked for.
func (c *Controller) takePaddingBytes(now time.Duration, paddingRate rate) int {
	accruedBytes := min(paddingRate.getBytesIn(now-c.prober.paddedUntil), maxProbeBytes)
	packetCount := int(accruedBytes) / paddingPacketBytes
	if packetCount == 0 {
		return 0
	}
	c.prober.paddedUntil = now - paddingRate.getDuration(accruedBytes-float32(packetCount*paddingPacketBytes))
	// Senders round up to whole packets.
	return packetCount*paddingPacketBytes - paddingPacketBytes/2
}

func clampProbeBytes(byteCount float32) int {
	return int(min(max(byteCount, minProbeBytes), maxProbeBytes))
}

// suspectTokenBucket starts the padding that verifies one slow sample after previousCapacity.
func (c *Controller) suspectTokenBucket(now time.Duration, previousCapacity rate) {
	if suspectRate := suspectRatio * c.allocatedRate; c.capacity.latest < suspectRate && previousCapacity > hiddenLimitGain*suspectRate {
		c.prober.verificationEnd = now + stateDuration
	}
}
