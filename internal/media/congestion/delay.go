package congestion

import (
	"math"
	"time"
)

const (
	// burstGap is the largest distance between the send times of two packets of one burst.
	burstGap = 500 * time.Microsecond

	// maxAggregateSpacing is the resolution of the arrival times in feedback.
	maxAggregateSpacing = 250 * time.Microsecond
	// aggregateJitters is twice the range of a uniform jitter, in units of its mean difference.
	aggregateJitters = 6

	// baseDelayWindow is the age at which a minimum of the delay is replaced. It absorbs clock drift
	// and route changes, and exceeds the time for which a shared queue may stay full.
	baseDelayWindow = 10 * time.Second

	// maxDelayStep is the change of delay that can only be a step or a wrap of the receiver's clock.
	maxDelayStep = 10 * time.Second

	// Jitter is the mean absolute difference between the delays of packets that did not queue.
	initialJitter = 3 * time.Millisecond
	minJitter     = 400 * time.Microsecond
	// The mean covers jitterWindowCount differences. initialJitter counts as one of them.
	jitterWindowCount = 32

	// holdCarry is fitted to the exact mean of the maximum of n uniform delays, n/(n+1).
	holdCarry = 0.87

	// ownQueueShare is the least share of the bottleneck's time that a transport must use for a
	// standing delay to be its own queue.
	ownQueueShare = 0.7

	// A delay is not the own queue if the bursts are foreignDeviations of their noise shorter than an own queue would make them.
	foreignDeviations = 2

	// A delay whose cause is undecided after maxUndecidedSeconds gets the likelier one. Under heavy jitter, a
	// significant result would take most of the time for a downshift.
	maxUndecidedSeconds = 0.2

	unknownDelay = time.Duration(math.MaxInt64 / 2)
)

// transfer is a number of bytes and the time that the bottleneck needed for them.
type transfer struct {
	byteCount float32
	seconds   float32
	// trainCount is the number of separate runs of packets. Each adds the jitter of its two ends.
	trainCount float32
}

func (t *transfer) add(other transfer) {
	t.byteCount += other.byteCount
	t.seconds += other.seconds
	t.trainCount += other.trainCount
}

func (t *transfer) addPacket(byteCount, seconds float32, continuesTrain bool) {
	t.byteCount += byteCount
	t.seconds += seconds
	if !continuesTrain {
		t.trainCount++
	}
}

// delayTracker finds the packets that waited at the bottleneck behind their predecessor. The
// distance between the arrivals of such a packet and its predecessor is its serialization time.
//
// A packet of the same burst as its predecessor always qualifies. The first packet of a burst
// qualifies if the predecessor was still delayed when it was sent, but only if that delay is this
// transport's own queue rather than a longer route or the queue of other traffic. The bursts decide
// that: in an own queue they arrive no faster than the packets between them.
//
// Delays are arrival times minus send times, and so include the offset between the two clocks.
type delayTracker struct {
	previousSendTime, previousArrival time.Duration
	hasPrevious                       bool
	// unusedGap is the part of the gap before the latest queued burst that its packets have not needed at the known capacity.
	unusedGap time.Duration
	// hasAggregates means that queued packets have arrived together although jitter cannot have delayed the first one so much.
	hasAggregates bool
	// isQueueLikely suspends the measurement of jitter, which relies on a correct capacity.
	isQueueLikely bool
	// followsRepetition means that a packet since the previous one was repeated, so its size and fate are unknown.
	followsRepetition bool
	// isOwnQueue means that the standing delay is known to be this transport's queue.
	isOwnQueue bool
	// isInBurst and isInBusyPeriod mean that the previous packet was counted in bursts and in busyPeriods.
	isInBurst, isInBusyPeriod bool

	// baseDelay is the minimum delay of the last one to two baseDelayWindow.
	baseDelay, nextBaseDelay, baseDelayExpiry time.Duration
	// floorDelay is the delay with an empty own queue. It is at least baseDelay.
	floorDelay time.Duration
	// reportMinDelay is the minimum of the current report.
	reportMinDelay time.Duration
	// ownQueueDelay and queueDelay are the last report's minimum over floorDelay and baseDelay.
	ownQueueDelay, queueDelay time.Duration

	jitter, previousIdleDelay time.Duration
	jitterSampleCount         int32
	// previousDeparture is when the previous packet would have left a bottleneck of the estimated
	// capacity, on the sender's clock, and expectedHoldSeconds its mean wait for jittered predecessors.
	previousDeparture   time.Duration
	expectedHoldSeconds float32

	// bursts holds the packets of the current report that followed another of their burst. busyPeriods
	// also holds those that were sent into a standing delay.
	bursts, busyPeriods transfer
	// delayedBursts and delayedGaps hold the packets within and at the start of bursts that were sent into
	// a standing delay since its cause was last decided. holdSeconds is the jitter's expected part of delayedBursts.
	delayedBursts, delayedGaps transfer
	holdSeconds                float32
	// ownBacklog holds those packets as one train if the latest report has attributed their delay to the own queue.
	ownBacklog transfer
}

func (d *delayTracker) reset() {
	*d = delayTracker{
		baseDelay: unknownDelay, nextBaseDelay: unknownDelay, floorDelay: unknownDelay,
		reportMinDelay: unknownDelay, previousIdleDelay: unknownDelay, jitter: initialJitter, jitterSampleCount: 1,
	}
}

// interruptSequence notes that the next packet does not follow the previous one.
func (d *delayTracker) interruptSequence() {
	d.hasPrevious, d.isInBurst, d.isInBusyPeriod, d.unusedGap = false, false, false, 0
}

// getSpacingNoise returns the standard deviation of the duration of one train, in seconds.
func (d *delayTracker) getSpacingNoise() float32 { return 1.25 * toSeconds(d.jitter) }

// getLastOwnDelay returns how long the latest received packet waited in the own queue.
func (d *delayTracker) getLastOwnDelay() time.Duration {
	return d.previousArrival - d.previousSendTime - d.floorDelay
}

// hasForeignQueue reports whether other traffic, or a longer route, delays the packets.
func (d *delayTracker) hasForeignQueue() bool { return d.floorDelay-d.baseDelay >= standingQueueDelay }

// isCauseUndecided reports whether a standing delay needs a burst to decide its cause.
func (d *delayTracker) isCauseUndecided() bool { return !d.isOwnQueue && d.delayedGaps.trainCount >= 2 }

// addPacket takes a received packet. boundRate is the capacity without the rebound of a token bucket, if that is lower.
func (d *delayTracker) addPacket(sendTime, arrival time.Duration, ipBytes int32, capacity, boundRate rate) {
	delay := arrival - sendTime
	if d.floorDelay != unknownDelay && (delay-d.floorDelay).Abs() > maxDelayStep {
		d.reset()
	}
	if d.hasPrevious && arrival < d.previousArrival {
		// This packet overtook its predecessor, whose spacing therefore includes this packet's time.
		if sendTime-d.previousSendTime <= burstGap {
			d.bursts.byteCount += float32(ipBytes)
			d.busyPeriods.byteCount += float32(ipBytes)
		}
		return
	}
	d.reportMinDelay = min(d.reportMinDelay, delay)
	d.floorDelay = min(d.floorDelay, delay)
	if d.hasPrevious {
		d.classifyPacket(sendTime, arrival, ipBytes, capacity, boundRate)
	}
	d.previousSendTime, d.previousArrival, d.hasPrevious, d.followsRepetition = sendTime, arrival, true, false
}

func (d *delayTracker) classifyPacket(sendTime, arrival time.Duration, ipBytes int32, capacity, boundRate rate) {
	serialization := capacity.getDuration(float32(ipBytes))
	isIdle := d.previousDeparture <= sendTime
	holdChange := d.updateExpectedHold(sendTime, serialization)
	byteCount, seconds := float32(ipBytes), toSeconds(arrival-d.previousArrival)
	// wait is how long the predecessor still occupied the bottleneck after this packet reached it.
	wait := d.previousArrival - sendTime - d.floorDelay
	isInBurst := sendTime-d.previousSendTime <= burstGap
	if isInBurst && d.unusedGap > 0 && d.extendAggregate(byteCount, arrival-d.previousArrival, min(capacity, boundRate)) {
		return
	}
	isInBusyPeriod := isInBurst || wait > 3*d.jitter
	d.unusedGap = 0
	switch {
	case isInBurst:
		burstSeconds := seconds - holdChange
		if d.delayedGaps.trainCount > 0 && !d.hasForeignQueue() {
			// In an own queue all packets are held alike.
			burstSeconds = seconds
		}
		d.bursts.addPacket(byteCount, burstSeconds, d.isInBurst)
		if d.delayedGaps.trainCount > 0 {
			d.delayedBursts.addPacket(byteCount, seconds, d.isInBurst)
			d.holdSeconds += holdChange
		}
	case isInBusyPeriod && !d.followsRepetition:
		d.delayedGaps.addPacket(byteCount, seconds, false)
		d.unusedGap = arrival - d.previousArrival - serialization
	}
	isMeasured := isInBurst || isInBusyPeriod && !d.followsRepetition
	if isMeasured {
		d.busyPeriods.addPacket(byteCount, seconds-holdChange, d.isInBusyPeriod)
	}
	if d.isInBurst, d.isInBusyPeriod = isInBurst, isMeasured; isInBusyPeriod {
		return
	}
	d.forgetDelayCause()
	if !isIdle || d.isQueueLikely || d.hasForeignQueue() {
		// A queue changes the delay between bursts but, unlike jitter, does not stretch them.
		return
	}
	idleDelay := arrival - sendTime - serialization
	if d.previousIdleDelay != unknownDelay {
		d.addJitterSample(idleDelay - d.previousIdleDelay)
	}
	d.previousIdleDelay = idleDelay
}

// extendAggregate counts a packet as part of the first one of its burst, and reports true, if the bottleneck has queued
// them as one. Linux's tbf does so with a GSO packet. The packets then arrive together, after a gap that covers the
// serialization of all. Their spacing measures no capacity, and would attribute the own queue to other traffic.
// Where that traffic is known, it explains the gap, and jitter the spacing.
func (d *delayTracker) extendAggregate(byteCount float32, spacing time.Duration, capacity rate) bool {
	serialization := capacity.getDuration(byteCount)
	if spacing > maxAggregateSpacing || serialization <= 2*burstGap || d.unusedGap < serialization*3/4 || d.hasForeignQueue() {
		return false
	}
	// Jitter also delivers packets together. Aggregates inflate its estimate, so one proof holds for the path.
	if d.hasAggregates = d.hasAggregates || serialization > aggregateJitters*d.jitter; !d.hasAggregates {
		return false
	}
	d.unusedGap -= serialization
	d.busyPeriods.addPacket(byteCount, toSeconds(spacing), true)
	if d.delayedGaps.trainCount > 0 {
		d.delayedGaps.addPacket(byteCount, toSeconds(spacing), true)
	}
	return true
}

func (d *delayTracker) addJitterSample(difference time.Duration) {
	d.jitterSampleCount = min(d.jitterSampleCount+1, jitterWindowCount)
	d.jitter = max(d.jitter+(min(difference.Abs(), 4*d.jitter)-d.jitter)/time.Duration(d.jitterSampleCount), minJitter)
}

// updateExpectedHold returns how much longer, on average and in seconds, jitter holds this packet
// behind its predecessors than it held the previous one. Jitter does not reorder, so a packet that
// follows closely waits for the slowest packet before it, and trains look longer than they are.
//
// For jitter uniform in [0, J] and a distance x from one predecessor, the mean hold is (J-x)³/6J².
// Shortening x by holdCarry times the predecessor's hold extends that to longer trains within 2% of J.
func (d *delayTracker) updateExpectedHold(sendTime, serialization time.Duration) float32 {
	departure := max(sendTime, min(d.previousDeparture, sendTime+shortQueueDelay)) + serialization
	distance := max(departure-d.previousDeparture, serialization)
	d.previousDeparture = departure
	jitterRange, previousHold := 3*toSeconds(d.jitter), d.expectedHoldSeconds
	overlap := max(jitterRange-toSeconds(distance)+holdCarry*min(previousHold, jitterRange/2), 0)
	d.expectedHoldSeconds = overlap * overlap * overlap / (6 * jitterRange * jitterRange)
	return d.expectedHoldSeconds - previousHold
}

// finishReport ends a report with at least one received packet, and returns its capacity sample.
// isOverloaded means that the transport has recently exceeded the capacity, which explains a delay.
func (d *delayTracker) finishReport(now time.Duration, capacity rate, isOverloaded bool) transfer {
	d.ownBacklog = transfer{}
	if d.reportMinDelay != unknownDelay {
		d.updateBaseDelay(now)
		fillsLink := d.busyPeriods.byteCount >= ownQueueShare*float32(capacity)*(d.busyPeriods.seconds-changeDeviations*d.getSpacingNoise())
		if d.isOwnQueue && !fillsLink {
			// Either the capacity has fallen or other traffic has taken over the queue.
			d.decideDelayCause()
			d.forgetDelayCause()
		} else if d.delayedGaps.trainCount > 0 {
			d.isOwnQueue = d.isOwnQueue || fillsLink && isOverloaded && !d.hasForeignQueue()
			d.decideDelayCause()
		}
		d.ownQueueDelay, d.queueDelay, d.reportMinDelay = d.reportMinDelay-d.floorDelay, d.reportMinDelay-d.baseDelay, unknownDelay
	}
	if d.hasForeignQueue() && d.jitterSampleCount < jitterWindowCount && d.bursts.trainCount > 0 {
		// A transport that starts beside a download never sees an empty queue. The spread of its bursts shows the jitter too.
		errorSeconds := (d.bursts.seconds - d.bursts.byteCount/float32(capacity)) / sqrt(d.bursts.trainCount)
		d.addJitterSample(time.Duration(errorSeconds * float32(time.Second)))
	}
	sample := d.bursts
	if d.isOwnQueue && !d.hasForeignQueue() {
		sample = d.busyPeriods
	}
	// In an own queue, the train continues in the next report.
	d.bursts, d.busyPeriods, d.isInBurst, d.isInBusyPeriod = transfer{}, transfer{}, false, d.isOwnQueue && d.isInBusyPeriod
	return sample
}

func (d *delayTracker) forgetDelayCause() {
	d.delayedBursts, d.delayedGaps, d.holdSeconds, d.isOwnQueue = transfer{}, transfer{}, 0, false
}

// decideDelayCause sets isOwnQueue, or raises floorDelay, once the bursts are long enough to decide.
func (d *delayTracker) decideDelayCause() {
	all := d.delayedBursts
	all.add(d.delayedGaps)
	saturatedSeconds := d.delayedBursts.byteCount / all.byteCount * all.seconds
	deviation := d.getSpacingNoise() * sqrt(max(d.delayedBursts.trainCount, 1))
	// Less than two packets of other traffic may be STUN or RTCP, whose arrival no feedback reports.
	hasOtherPackets := d.delayedBursts.seconds*(all.byteCount+2*minBurstBytes) < all.seconds*d.delayedBursts.byteCount
	if hasOtherPackets && d.delayedBursts.seconds < keepShare*saturatedSeconds-foreignDeviations*deviation {
		d.floorDelay, d.isOwnQueue = d.reportMinDelay, false
	} else {
		// In an own queue all packets are held alike, so half of the hold is between the two hypotheses.
		isSignificant := d.delayedBursts.seconds-d.holdSeconds/2 > ownQueueShare*saturatedSeconds+deviation
		isLikelier := all.seconds > maxUndecidedSeconds && !d.hasForeignQueue() && d.delayedBursts.seconds > ownQueueShare*saturatedSeconds
		if !d.isOwnQueue && (isSignificant || isLikelier) && saturatedSeconds > 4*deviation {
			d.isOwnQueue, d.ownBacklog = true, transfer{byteCount: all.byteCount, seconds: all.seconds, trainCount: 1}
		}
		if all.seconds < maxWindowSeconds {
			return
		}
	}
	d.delayedBursts, d.delayedGaps, d.holdSeconds = transfer{}, transfer{}, 0
}

func (d *delayTracker) updateBaseDelay(now time.Duration) {
	if now >= d.baseDelayExpiry {
		d.baseDelay, d.nextBaseDelay, d.baseDelayExpiry = d.nextBaseDelay, unknownDelay, now+baseDelayWindow
	}
	d.baseDelay = min(d.baseDelay, d.reportMinDelay)
	d.nextBaseDelay = min(d.nextBaseDelay, d.reportMinDelay)
	d.floorDelay = max(d.floorDelay, d.baseDelay)
}

func sqrt(value float32) float32 { return float32(math.Sqrt(float64(value))) }
