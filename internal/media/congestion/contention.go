package congestion

import "time"

// While other traffic fills the queue, the estimate is contentionShare of the capacity. That lasts for
// contentionDuration after its queue has grown or overflowed, which a longer route never does. It
// ends when the queue has neither stood nor overflowed for emptyQueueDuration.
const (
	contentionShare      = 0.5
	longQueuePacingShare = 0.75
	contentionDuration   = 4 * time.Second
	emptyQueueDuration   = 300 * time.Millisecond
)

const (
	// minGrowthDuration is how long a delay must have stood before its growth counts. A change of route is measured by then.
	minGrowthDuration = 200 * time.Millisecond

	// Beside other traffic only short bursts measure the capacity. Its mean covers capacityMeanCount reports, and
	// restarts at a change by twice the estimate's uncertainty, or by reboundGain.
	capacityMeanCount = 32
)

// contention recognizes a download, which fills the queue whatever the transport sends.
type contention struct {
	// endTime is the time until which contentionShare applies.
	endTime time.Duration
	// lossTime is the latest time at which sustained loss started a contention.
	lossTime time.Duration
	// lastQueueTime and lastEmptyTime are the latest times with and without a standing queue.
	lastQueueTime, lastEmptyTime time.Duration
	// foreignStart is when the queue was first attributed to other traffic since it was empty for emptyQueueDuration, or 0.
	foreignStart time.Duration
	// lowestDelay is the least delay since the other traffic's queue was last seen to grow.
	lowestDelay time.Duration
	// startRate is the allocated rate when the contention started.
	startRate rate
	// lowestEstimate is the least estimate since then.
	lowestEstimate rate
	// meanCapacity is the rate to which contentionShare applies. It covers meanCount reports.
	meanCapacity rate
	meanCount    uint8
}

func (c *Controller) isContended(now time.Duration) bool { return now < c.contention.endTime }

// getCapacityShare returns the part of the capacity that the transport may use.
func (c *Controller) getCapacityShare(now time.Duration) rate {
	if c.isContended(now) {
		// The first tile does not yield to a download.
		return max(c.contention.meanCapacity*contentionShare, min(c.capacity.estimate, rateFromKbps(oneTileKbps)))
	}
	return c.capacity.estimate
}

// getEmptyQueueDuration returns how long the queue must be empty to end a contention. A download's backoff
// empties one that is shorter than the round trip.
func (c *Controller) getEmptyQueueDuration() time.Duration {
	if c.HasShallowQueue() && c.queue.limit < c.roundTripTime {
		return stateDuration
	}
	return emptyQueueDuration
}

func (t *contention) hasLastingForeignQueue(now time.Duration) bool {
	return t.foreignStart != 0 && now-t.foreignStart > stateDuration
}

// attributeQueueToCollapse revokes the signs of other traffic that a collapse of the capacity explains. The
// report that spans a collapse has fast bursts before a long delay, as beside a download.
func (c *Controller) attributeQueueToCollapse(now time.Duration) {
	c.loss.ignoreUntil = max(c.loss.ignoreUntil, now)
	if t := &c.contention; !t.hasLastingForeignQueue(now) {
		t.foreignStart, t.endTime, c.delay.floorDelay, c.delay.ownQueueDelay = 0, 0, c.delay.baseDelay, c.delay.queueDelay
	}
}

func (c *Controller) updateContendedCapacity(now time.Duration) {
	t, capacity := &c.contention, c.capacity.estimate
	t.meanCount = min(t.meanCount+1, capacityMeanCount)
	t.meanCapacity += (capacity - t.meanCapacity) / rate(t.meanCount)
	noiseRatio := min(2*c.capacity.getUncertainty()-1, reboundGain)
	if !c.delay.hasForeignQueue() && !c.isContended(now) || max(t.meanCapacity, capacity) > min(t.meanCapacity, capacity)*noiseRatio {
		t.meanCapacity, t.meanCount = capacity, c.capacity.sampleCount
	}
}

func (c *Controller) detectContention(now time.Duration, r report) {
	t, d := &c.contention, &c.delay
	if !c.isContended(now) {
		t.startRate, t.lowestEstimate = c.allocatedRate, c.estimate
	}
	t.lowestEstimate = min(t.lowestEstimate, c.estimate)
	if d.isOwnQueue && t.foreignStart == 0 {
		t.endTime = 0 // Only loss had suggested a download, and the own queue explains it.
	}
	c.updateContendedCapacity(now)
	// On a narrow link, jitter alone often reaches standingQueueDelay.
	if d.hasForeignQueue() || d.queueDelay >= standingQueueDelay+3*d.jitter || c.isContended(now) && c.queue.isOverflowing(now) {
		t.lastQueueTime = now
	}
	if d.queueDelay < standingQueueDelay {
		if t.lastEmptyTime = now; now > t.lastQueueTime+c.getEmptyQueueDuration() {
			t.endTime, t.foreignStart = 0, 0
		}
	}
	if now-t.lastEmptyTime < minGrowthDuration || !d.hasForeignQueue() || d.queueDelay < t.lowestDelay {
		t.lowestDelay = d.queueDelay
	}
	if !d.hasForeignQueue() {
		return
	}
	if t.foreignStart == 0 {
		t.foreignStart = now
	}
	// A longer route is constant once it is measured, but a download's queue keeps growing.
	foreignDelay := d.floorDelay - d.baseDelay
	hasGrown := foreignDelay > t.lowestDelay+standingQueueDelay/2+d.jitter
	// The first packets of a download can pass for a collapse, until bursts show the previous capacity again.
	hasCollapsed := c.getState(now) == stateCollapsed && c.capacity.estimate < c.capacityBeforeCollapse*collapseShare
	// Packets that left after the downshift cannot have filled the queue.
	hasOutlastedCollapse := t.hasLastingForeignQueue(now) || r.firstSendTime > c.loss.ignoreUntil && now-t.foreignStart > minGrowthDuration
	// A coordinator's cut would have drained the queue by now, so it is no reason to let a contention expire.
	hasOutlastedCut := c.isContended(now) && now-t.lastEmptyTime > 2*stateDuration
	isExplained := c.shared.IsCongested && !hasOutlastedCut || hasCollapsed && !hasOutlastedCollapse
	if !isExplained && (hasGrown || r.lostCount > 0 && (c.loss.meanShare > queueLossShare || c.IsRecovering(now))) {
		t.endTime, t.lowestDelay = now+contentionDuration, foreignDelay
	}
}

// getPacedShare returns the rate at which a backlog leaves. In a long queue of other traffic, a picture has no time
// to wait at the sender too, so that rate exceeds contentionShare. But a download's full queue drops the tail of each
// burst, so the rate then barely exceeds that of the layers.
func (c *Controller) getPacedShare(now time.Duration) rate {
	switch {
	case c.isContended(now) && c.queue.isOverflowing(now) && !c.backoff.isMediaQueue:
		return min(c.estimate, max(c.allocatedRate/collapseShare, rateFromKbps(oneTileKbps)))
	case c.delay.queueDelay > shortQueueDelay:
		return max(c.estimate, min(c.pathRate, c.capacity.estimate*longQueuePacingShare))
	}
	return c.estimate
}
