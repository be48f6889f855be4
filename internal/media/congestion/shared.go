package congestion

import "time"

// spareCapacityRatio is how far the capacity must exceed the allocated rate for a delay to be
// attributed to a bottleneck other than the transport's own link.
const spareCapacityRatio = 1.25

// Observation is what recent feedback says about a bottleneck that other transports may share.
type Observation struct {
	// SendSpan and ArrivalSpan are the time that the reported packets covered at the sender and at the
	// receiver. ArrivalSpan is the longer one while a queue grows.
	SendSpan, ArrivalSpan time.Duration
	// LastSendTime is the end of SendSpan.
	LastSendTime time.Duration
	// MaxQueueDelay is the least delay of the latest report above the path's base delay, and QueueDelay
	// the part of it that jitter does not explain.
	MaxQueueDelay, QueueDelay time.Duration

	ReceivedBytes, LostBytes int32
	// ProvenKbps is the rate at which bursts have passed the narrowest link of the path.
	ProvenKbps int32
	// HasSpareCapacity means that the transport's own link cannot be the cause of QueueDelay.
	HasSpareCapacity bool
}

// SharedControl is the instruction of a coordinator of several transports behind one bottleneck.
// The zero value leaves the transport independent.
type SharedControl struct {
	// PaddingKbps is padding that TakeProbeBytes adds to the media.
	PaddingKbps int
	// QueueMemberCount is the number of transports that have recently reported the same queueing delay. It is 0
	// if there are none, or enough for a fair share.
	QueueMemberCount int
	// HasFairShare means that the coordinator limits the layers, which replaces the transport's own backoff.
	HasFairShare bool
	// HasSeparateQueue means that the coordinator knows of no other transport with the same queueing delay.
	HasSeparateQueue bool
	// IsCongested means that the coordinator reacts to the current loss, so the transport does not.
	IsCongested bool
	// IsOverloaded means that the bottleneck drops much of its traffic, so tiles that await a
	// downshift pause.
	IsOverloaded bool
}

type sharedPath struct {
	SharedControl
	observation Observation
	// lastOverloadTime is the latest time with IsOverloaded. From the first until drainEnd, all transports behind the
	// bottleneck pause, so that its queue makes room for their keyframes.
	lastOverloadTime, drainEnd time.Duration
	// releasedRate is the allocated rate before a downshift. Its layers are sent until their keyframes, by releaseEnd.
	releasedRate rate
	releaseEnd   time.Duration
}

func (s *sharedPath) holdReleasedRate(now time.Duration, allocatedRate rate) {
	if now >= s.releaseEnd {
		s.releasedRate = 0
	}
	s.releasedRate, s.releaseEnd = max(s.releasedRate, allocatedRate), now+stateDuration
}

// getSharedPacingRate keeps keyframes and slides at the sender while a coordinator controls the bottleneck. A whole
// meeting gets them at once, so at the rate of the viewers' own links they would overflow the shared queue.
func (c *Controller) getSharedPacingRate(now time.Duration) rate {
	s, layerRate := &c.shared, c.allocatedRate
	if !s.HasFairShare && !s.IsCongested {
		return rateFromKbps(MaxKbps)
	}
	if now < s.releaseEnd {
		layerRate = max(layerRate, s.releasedRate)
	}
	return max(layerRate/raiseShare, rateFromKbps(oneTileKbps)) + rateFromKbps(s.PaddingKbps)
}

// mustDrainSharedQueue reports whether tiles pause for a coordinator's cut. A pause is a freeze, so a transport
// continues until its keyframes while its own pictures pass the queue whole and in time.
func (c *Controller) mustDrainSharedQueue(now time.Duration) bool {
	return c.IsDraining(now) && (c.delay.queueDelay > shortQueueDelay || now < c.loss.lastLossTime+stateDuration)
}

// CanBottleneckCarry reports whether the link that the bursts measure beside other traffic can have delivered totalKbps.
func (c *Controller) CanBottleneckCarry(totalKbps int) bool {
	return rateFromKbps(totalKbps) < reboundGain*c.contention.meanCapacity
}

// IsDeliveringBesideDownload reports whether other traffic fills a queue that has neither dropped nor delayed the
// transport's pictures for as long as a coordinator's cut needs to drain a queue of media.
func (c *Controller) IsDeliveringBesideDownload(now time.Duration) bool {
	return c.isContended(now) && now > c.backoff.queue.lastOverloadTime+2*stateDuration
}

// TakeObservation returns the observation since the previous call, or false if there is none.
func (c *Controller) TakeObservation() (Observation, bool) {
	observation := c.shared.observation
	c.shared.observation = Observation{}
	return observation, observation.SendSpan > 0
}

// SetSharedControl replaces the coordinator's instruction.
func (c *Controller) SetSharedControl(now time.Duration, control SharedControl) {
	c.shared.SharedControl = control
	if !control.IsOverloaded {
		return
	}
	if now > c.shared.lastOverloadTime+stateDuration {
		c.shared.drainEnd = now + shortQueueDelay
	}
	c.shared.lastOverloadTime = now
}

// observeReport adds a report with at least one received packet to the pending observation.
func (c *Controller) observeReport(r report) {
	o := &c.shared.observation
	if r.sendSpan+r.arrivalSpan == 0 {
		return
	}
	if o.SendSpan > stateDuration {
		*o = Observation{} // Nobody takes the observations.
	}
	o.LastSendTime = c.delay.previousSendTime
	o.ProvenKbps = int32(c.capacity.provenRate.toKbps())
	o.SendSpan += r.sendSpan
	o.ArrivalSpan += r.arrivalSpan
	o.ReceivedBytes += r.receivedBytes
	o.LostBytes += r.lostBytes
	o.MaxQueueDelay, o.QueueDelay = c.delay.queueDelay, max(c.delay.queueDelay-c.delay.jitter, 0)
	// A link that carries no tile is a bottleneck also while all tiles are suspended.
	o.HasSpareCapacity = c.capacity.latest > max(c.allocatedRate+rateFromKbps(c.shared.PaddingKbps), rateFromKbps(oneTileKbps))*spareCapacityRatio
}
