package congestion

import (
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// ErrUnsentPacket means that feedback reports a sequence number that was not sent yet.
var ErrUnsentPacket = errors.New("congestion: feedback reports a packet that was not sent")

// report summarizes the packets that one feedback packet reports for the first time.
type report struct {
	receivedCount, lostCount int32
	receivedBytes, lostBytes int32
	// maxDelay is the largest arrival time minus send time.
	maxDelay time.Duration
	// firstSendTime and lastSendTime span the reported packets.
	firstSendTime, lastSendTime time.Duration
	// sendSpan and arrivalSpan are the time from the previous report's last received packet to this
	// report's, at the sender and at the receiver. Both are 0 if that packet is unknown.
	sendSpan, arrivalSpan time.Duration
}

// HandleFeedback processes the transport-wide feedback packet at the start of packet, which is
// decrypted RTCP (see twcc.IsFeedback). After an error the controller is unchanged.
func (c *Controller) HandleFeedback(now time.Duration, packet []byte) error {
	var parser twcc.Parser
	if err := parser.Reset(packet); err != nil {
		return err
	}
	end := parser.GetNextSequence() + uint16(parser.GetRemainingCount())
	if int16(end-c.history.next) > 0 || parser.GetRemainingCount() > 1<<14 {
		return ErrUnsentPacket
	}
	if !c.history.isInFlight(end - 1) {
		return nil // Reordered or duplicated feedback.
	}
	// A collapse without a queue may be the error of unmeasured jitter, so it must not suspend that measurement.
	hasCollapsed := c.getState(now) == stateCollapsed && c.delay.queueDelay > standingQueueDelay
	c.delay.isQueueLikely = now < c.loss.ignoreUntil || hasCollapsed || c.isContended(now) || c.loss.meanShare > queueLossShare
	if c.IsFeedbackOverdue(now) {
		c.protection.stallEnd = now
	}
	r := c.readStatuses(now, &parser)
	c.history.updateOldestSendTime(now)
	c.hasDefaultEstimate = false
	c.updateEstimate(now, r)
	return nil
}

// readStatuses removes the reported packets from the history and passes them to the delay tracker.
func (c *Controller) readStatuses(now time.Duration, parser *twcc.Parser) report {
	if first := parser.GetNextSequence(); c.history.isInFlight(first) && first != c.history.oldest {
		// The feedback for the packets before first was lost, so their fate is unknown.
		for c.history.oldest != first {
			c.history.removeOldest(now)
		}
		c.delay.interruptSequence()
	}
	r := report{maxDelay: -unknownDelay}
	previousSendTime, previousArrival, hasPrevious := c.delay.previousSendTime, c.delay.previousArrival, c.delay.hasPrevious
	for status, ok := parser.Next(); ok; status, ok = parser.Next() {
		if status.Sequence != c.history.oldest {
			continue // Reported before.
		}
		sendTime, ipBytes := c.history.removeOldest(now)
		if r.receivedCount+r.lostCount == 0 {
			r.firstSendTime = sendTime
		}
		r.lastSendTime = sendTime
		if !status.IsReceived || ipBytes == 0 {
			c.delay.followsRepetition = c.delay.followsRepetition || ipBytes == 0
			r.lostCount++
			r.lostBytes += ipBytes
			continue
		}
		r.receivedCount++
		r.maxDelay = max(r.maxDelay, status.Arrival-sendTime)
		r.receivedBytes += ipBytes
		if ipBytes == historySizeMask {
			// The size is clamped, so the rest of the repeated packets before it would look like other traffic.
			c.delay.interruptSequence()
		}
		c.delay.addPacket(sendTime, status.Arrival, ipBytes, c.capacity.estimate, c.bound.rate)
	}
	sendSpan, arrivalSpan := c.delay.previousSendTime-previousSendTime, c.delay.previousArrival-previousArrival
	// Longer spans mean that the transport was idle or the receiver's clock stepped.
	if hasPrevious && arrivalSpan >= 0 && max(sendSpan, arrivalSpan) < stateDuration {
		r.sendSpan, r.arrivalSpan = sendSpan, arrivalSpan
	}
	return r
}

func (c *Controller) updateEstimate(now time.Duration, r report) {
	hasSample := false
	if r.receivedCount > 0 {
		c.updateRoundTripTime(now)
		hasSample = c.updateCapacity(now, r)
		c.observeReport(r)
		c.queue.observeLimit(r.maxDelay-c.delay.baseDelay, r.lostCount)
		c.detectOverflow(now, r)
	}
	c.counters.ReceivedPackets += uint64(r.receivedCount)
	c.counters.LostPackets += uint64(r.lostCount)
	if hasSample && c.capacity.estimate < c.allocatedRate*collapseShare {
		c.attributeQueueToCollapse(now)
	}
	c.loss.updateMeanShare(r)
	c.protection.observeLoss(now, r)
	c.detectContention(now, r)
	c.updateVariation(now, r)
	c.reactToLoss(now, r)
	c.updateBackoff(now, r)
	c.updateBoundTrial(now, r)
	c.pathRate = c.getSustainedRate(now)
	capacity := c.capacity.estimate
	if hasSample || c.delay.ownQueueDelay > standingQueueDelay {
		// Pacing follows an unconfirmed decrease until the next feedback. A wrong one delays few packets.
		capacity = min(capacity, c.capacity.latest)
	}
	c.updateQueueModel(now, capacity)
	c.setEstimate(now, min(c.pathRate, c.getCapacityShare(now)))
	// A trial's padding must not use up the media's budget.
	pacedRate := min(max(c.limitPacingRate(now, min(c.getPacedShare(now), c.getSharedPacingRate(now))), c.getBoundTrialRate(now)), capacity)
	if c.HasShallowQueue() && c.IsRecovering(now) {
		pacedRate /= pacingGain // The backlog of a downshift would overflow the queue again.
	}
	c.pacer.burstDuration = max(burstDuration, c.GetBurstInterval())
	c.pacer.setEstimate(pacedRate, min(c.delay.ownQueueDelay, c.projectQueueDelay(now), shortQueueDelay))
}

// updateCapacity finishes the report's sample, and reports whether the estimator has used it.
func (c *Controller) updateCapacity(now time.Duration, r report) (hasSample bool) {
	d, previousCapacity := &c.delay, c.capacity.estimate
	wasOwnQueue := d.isOwnQueue
	serialized := d.finishReport(now, min(previousCapacity, c.capacity.latest), c.getState(now) != stateSteady || c.HasLongQueue())
	if wasOwnQueue && !d.isOwnQueue && d.hasForeignQueue() {
		// The earlier samples include the other traffic's packets.
		c.capacity.discountSamples()
		c.contention.meanCount = 0
	}
	// A backlog that began before a collapse consists mostly of packets at the previous rate.
	spansCollapse := (serialized.seconds-changeDeviations*d.getSpacingNoise())*d.ownBacklog.byteCount > hiddenLimitGain*d.ownBacklog.seconds*serialized.byteCount
	if !d.hasForeignQueue() && !spansCollapse && d.ownBacklog.seconds > serialized.seconds && c.capacity.isRefutedBy(d.ownBacklog, d.getSpacingNoise()) {
		// The link was busy throughout, so its delivery rate replaces the samples of single bursts.
		serialized, c.capacity.sampleCount, c.capacity.pending = d.ownBacklog, 0, transfer{}
	}
	hasSample = c.capacity.addSample(serialized, d.getSpacingNoise(), d.ownQueueDelay > standingQueueDelay || r.lostCount > 1)
	if r.lostBytes > r.receivedBytes && d.queueDelay > standingQueueDelay && c.capacity.latest*hiddenLimitGain < c.capacity.estimate {
		// A stall loses nothing, so the overflow confirms the fall. A full queue may pass no second burst for seconds.
		c.capacity.estimate, hasSample = c.capacity.latest, true
	}
	if hasSample {
		c.updateBound(now)
	}
	c.suspectTokenBucket(now, previousCapacity)
	c.updatePacingLimit(now, r, previousCapacity)
	return hasSample
}

func (c *Controller) updateRoundTripTime(now time.Duration) {
	// A sample includes the time that the receiver held the feedback, so decreases count more.
	switch sample := max(now-c.delay.previousSendTime-c.delay.getLastOwnDelay(), 0); {
	case c.counters.ReceivedPackets == 0:
		c.roundTripTime, c.hasRoundTripTime = sample, true
	case sample < c.roundTripTime:
		c.roundTripTime += (sample - c.roundTripTime) / 2
	default:
		c.roundTripTime += (sample - c.roundTripTime) / 16
	}
}
