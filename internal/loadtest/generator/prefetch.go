package generator

import (
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/prefetch"
)

// A loop visits each session about 80 times per second, and finds it in no cache. It therefore
// prefetches in two steps: the session's own fields for a whole batch, and what those point to
// while it handles the preceding session.

// pictureArrivalCount is the number of packets of a usual picture.
const pictureArrivalCount = 6

// updateWorkingSet lists the memory that the session's packets and timers use at present.
func (s *session) updateWorkingSet() {
	s.workingSet = client.WorkingSet{}
	s.engine.ListWorkingSet(&s.workingSet)
	list := &s.workingSet.Delivery
	prefetch.AddSlice(list, s.transports)
	prefetch.AddSlice(list, s.slotStreams)
	s.decoder.ListWorkingSet(list)
	for _, slot := range s.slotStreams {
		if slot.recorder != nil {
			slot.recorder.ListWorkingSet(list)
		}
	}
}

func (s *session) prefetchReceiveFields() {
	prefetch.LoadWhole(&s.sessionHeader)
	prefetch.LoadWhole(&s.workingSet.Authentication)
	prefetch.LoadWhole(&s.downlink)
	prefetch.LoadWhole(&s.linkSample)
}

func (s *session) prefetchReceiveState() {
	s.workingSet.Authentication.LoadRanges()
	entries := s.arrivals.entries
	prefetch.LoadSlice(entries[max(0, len(entries)-1):min(len(entries)+pictureArrivalCount, cap(entries))])
}

// prefetchFields is the first step for an event.
func (e *event) prefetchFields() {
	switch e.kind {
	case eventUplinkPacket:
		prefetch.LoadWhole(e.packet)
	case eventArrivals:
		prefetch.LoadWhole(&e.session.sessionHeader)
		prefetch.LoadWhole(&e.session.workingSet.Delivery)
		prefetch.LoadWhole(&e.session.viewer)
	case eventEngineTimer:
		prefetch.LoadWhole(&e.session.sessionHeader)
		prefetch.LoadWhole(&e.session.workingSet.Timer)
		prefetch.LoadWhole(&e.session.linkSample)
		prefetch.LoadWhole(&e.session.uplink)
	case eventTask:
	}
}

// prefetchState is the second step for an event.
func (e *event) prefetchState() {
	switch e.kind {
	case eventUplinkPacket:
		prefetch.LoadWhole(e.packet.endpoint)
		prefetch.LoadSlice(e.packet.payload)
	case eventArrivals:
		e.session.prefetchDeliveryState()
	case eventEngineTimer:
		e.session.workingSet.Timer.LoadRanges()
		if e.session.arrivals.firstTime <= e.session.timerDeadline {
			e.session.prefetchDeliveryState()
		}
	case eventTask:
	}
}

func (s *session) prefetchDeliveryState() {
	s.workingSet.Delivery.LoadRanges()
	entries := s.arrivals.entries[s.arrivals.firstIndex:]
	prefetch.LoadSlice(entries[:min(len(entries), pictureArrivalCount+2)])
}
