package client

import "github.com/galewood-learning/galemeet/internal/prefetch"

// WorkingSet lists the memory that the frequent methods of an Engine use. It serves the load
// generator, whose engines exceed the CPU's caches.
type WorkingSet struct {
	// Authentication is for AuthenticateDatagram, Delivery for HandleAuthenticatedPacket and Timer for HandleTimer.
	Authentication, Delivery, Timer prefetch.List
}

// ListWorkingSet adds the current memory of the engine and of its newest connected transport to set.
func (e *Engine) ListWorkingSet(set *WorkingSet) {
	t := e.media.getConnectedTransport()
	if t == nil {
		return
	}
	r := t.receiver
	for _, list := range []*prefetch.List{&set.Authentication, &set.Delivery, &set.Timer} {
		prefetch.AddSlice(list, e.media.transports)
		prefetch.AddFields(list, &t.media, &t.nextRTCPIndex)
		prefetch.AddFields(list, &r.inbound, &r.extensionIDs)
	}
	prefetch.AddValue(&set.Authentication, &e.media.transports)
	prefetch.AddSlice(&set.Authentication, r.videoSlots)
	r.inbound.ListRTPKey(&set.Authentication)

	prefetch.AddFields(&set.Delivery, &e.environment.observer, &e.environment.isClosed)
	prefetch.AddFields(&set.Delivery, &e.media.environment, &e.media.packet)
	prefetch.AddSlice(&set.Delivery, r.videoSlots)
	for index := range min(len(r.videoSlots), 2) {
		prefetch.AddValue(&set.Delivery, r.videoSlots[index].source)
	}

	prefetch.AddFields(&set.Timer, &e.environment.host, &e.environment.isClosed)
	prefetch.AddFields(&set.Timer, &e.media.environment, &e.membership.joinDeadline)
	t.outbound.ListRTCPKey(&set.Timer)
	if r.arrivals != nil {
		r.arrivals.ListCounters(&set.Delivery)
		r.arrivals.ListCounters(&set.Timer)
	}
}
