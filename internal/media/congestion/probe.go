package congestion

import "time"

const (
	// probeInterval is the mean time between probes while the receiver requests more than it gets.
	// It is the largest part of the time to an upshift.
	probeInterval = 350 * time.Millisecond

	// probeDuration is the size of a probe as a time at the estimated capacity, and so the delay that
	// it adds if the capacity has not risen. The smallest queue holds 50 ms.
	probeDuration = 30 * time.Millisecond

	// minProbeBytes is two padding packets: one spacing. maxProbeBytes proves any useful rate.
	minProbeBytes = 600
	maxProbeBytes = 12_000

	// probeFollowUpGain is the rise of the estimate after which the next probe is due at once.
	probeFollowUpGain = 1.3
)

// prober adds bursts when the media's own bursts are too small to measure the capacity.
type prober struct {
	lastTime, nextTime time.Duration
	// lastEstimate is the capacity estimate at lastTime.
	lastEstimate rate
}

// TakeProbeBytes returns how many bytes of padding or duplicate RTX packets to append to the burst
// that leaves at time now, regardless of SendBudget. The probe counts as sent. Call it at the end of
// every burst that leaves no backlog, and every UpdateInterval if there is no media.
func (c *Controller) TakeProbeBytes(now time.Duration) int {
	if c.demandRate <= c.allocatedRate && !c.delay.isCauseUndecided() {
		return 0
	}
	var probeBytes int
	if c.ceiling.isActive() {
		probeBytes = c.takeTrialBytes(now)
	} else {
		probeBytes = c.takeTrainBytes(now)
	}
	c.counters.ProbeBytes += uint64(probeBytes)
	return probeBytes
}

func (c *Controller) takeTrainBytes(now time.Duration) int {
	p := &c.prober
	isRising := c.capacity.estimate > p.lastEstimate*probeFollowUpGain
	if now < p.nextTime && !isRising {
		return 0
	}
	isMeasured := c.capacity.recentSeconds > 2*toSeconds(probeDuration) && !isRising
	c.capacity.recentSeconds = 0
	p.nextTime, p.lastEstimate = now+c.drawJittered(probeInterval), c.capacity.estimate
	isProven := c.capacity.lowerBound*raiseShare >= c.demandRate
	if !c.delay.isCauseUndecided() && (isMeasured || isProven || c.delay.ownQueueDelay > probeDuration) {
		return 0
	}
	probeRate := min(c.capacity.estimate, 2*c.demandRate)
	return int(min(max(probeRate.getBytesIn(probeDuration), minProbeBytes), maxProbeBytes))
}

// takeTrialBytes pads the media to the rate of the loss ceiling's trial.
func (c *Controller) takeTrialBytes(now time.Duration) int {
	if !c.ceiling.isInTrial(now) {
		return 0
	}
	paddingRate := min(c.ceiling.limit*trialGain, c.demandRate/raiseShare) - c.allocatedRate
	paddingBytes := paddingRate.getBytesIn(now - max(c.prober.lastTime, c.ceiling.trialStart))
	if paddingBytes < minProbeBytes {
		return 0
	}
	c.prober.lastTime = now
	return int(min(paddingBytes, maxProbeBytes))
}
