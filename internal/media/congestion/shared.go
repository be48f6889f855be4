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
	// QueueDelay is the least delay of the latest report above the path's base delay.
	QueueDelay time.Duration

	ReceivedBytes, LostBytes int32
	// HasSpareCapacity means that the transport's own link cannot be the cause of QueueDelay.
	HasSpareCapacity bool
}

// SharedControl is the instruction of a coordinator of several transports behind one bottleneck.
// The zero value leaves the transport independent.
type SharedControl struct {
	// PaddingKbps is padding that TakeProbeBytes adds to the media.
	PaddingKbps int
	// IsCongested means that the coordinator reacts to the current loss, so the transport does not.
	IsCongested bool
	// IsOverloaded means that the bottleneck drops much of its traffic, so tiles that await a
	// downshift pause.
	IsOverloaded bool
}

type sharedPath struct {
	SharedControl
	observation Observation
	// lastOverloadTime is the send time of the latest packet while IsOverloaded.
	lastOverloadTime time.Duration
}

// TakeObservation returns the observation since the previous call, or false if there is none.
func (c *Controller) TakeObservation() (Observation, bool) {
	observation := c.shared.observation
	c.shared.observation = Observation{}
	return observation, observation.SendSpan > 0
}

// SetSharedControl replaces the coordinator's instruction.
func (c *Controller) SetSharedControl(control SharedControl) {
	c.shared.SharedControl = control
	if control.IsOverloaded {
		c.shared.lastOverloadTime = c.pacer.lastSendTime
	}
}

// observeReport adds a report with at least one received packet to the pending observation.
func (c *Controller) observeReport(r report) {
	o := &c.shared.observation
	if r.sendSpan+r.arrivalSpan == 0 {
		return
	}
	if o.SendSpan > feedbackTimeout {
		*o = Observation{} // Nobody takes the observations.
	}
	o.LastSendTime = c.delay.previousSendTime
	o.SendSpan += r.sendSpan
	o.ArrivalSpan += r.arrivalSpan
	o.ReceivedBytes += r.receivedBytes
	o.LostBytes += r.lostBytes
	o.QueueDelay = c.delay.queueDelay
	o.HasSpareCapacity = c.capacity.latest > (c.allocatedRate+rateFromKbps(c.shared.PaddingKbps))*spareCapacityRatio
}
