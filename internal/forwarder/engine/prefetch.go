package engine

import (
	"encoding/binary"
	"unsafe"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/prefetch"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// The kernel's work evicts a session's state from the cache between two uses, so each service or datagram would
// wait for memory some 40 times. These functions overlap those waits. Each stage reads only what the previous
// one has loaded. A nil check is such a read, so the address of a field waits for its struct's first line.

const (
	// hotSessionBytes covers the fields that every service and every datagram reads.
	hotSessionBytes = unsafe.Offsetof(session{}.connection)
	// hotPublishingBytes covers a publishing up to the arrival times of its recorder.
	hotPublishingBytes = unsafe.Offsetof(publishing{}.recorder) + 16
)

// prefetchNextSessions advances the next three due sessions by one stage each.
func (w *timerWheel) prefetchNextSessions() {
	following := w.buckets[w.tick%wheelLength][w.readCount:]
	if len(following) > 2 {
		prefetch.LoadValue(following[2], hotSessionBytes)
	}
	if len(following) > 1 && following[1].serviceTick == w.tick {
		s := following[1]
		s.prefetchBandwidth()
		prefetch.LoadSlice(s.slots)
		prefetch.LoadSlice(s.viewing.tileSlots)
	}
	if len(following) > 0 && following[0].serviceTick == w.tick {
		s := following[0]
		s.contexts.send.PrefetchRTPKey()
		s.bandwidth.controller.PrefetchSendHistory()
		for _, slot := range s.viewing.tileSlots {
			slot.cursor.PrefetchHistory()
		}
	}
}

func (s *session) prefetchBandwidth() {
	prefetch.LoadValue(&s.bandwidth, unsafe.Offsetof(s.bandwidth.controller))
	s.bandwidth.controller.PrefetchState()
}

// prefetchSubscribers loads what notifySubscribers reads.
func prefetchSubscribers(sources []*source) {
	const slotBytes, sessionBytes = 64, unsafe.Offsetof(session{}.sendQueue) + unsafe.Offsetof(sendQueue{}.slots)
	for _, source := range sources {
		prefetch.LoadSlice(source.subscribers)
	}
	for _, source := range sources {
		for _, slot := range source.subscribers {
			prefetch.LoadValue(slot, slotBytes)
		}
	}
	for _, source := range sources {
		for _, slot := range source.subscribers {
			prefetch.LoadValue(slot.session, sessionBytes)
		}
	}
}

// receiver is the state that one received datagram will reach.
type receiver struct {
	datagram []byte
	session  *session
	uplink   *uplink
}

// prefetchReceivers loads what handleDatagram reads for messages. It authenticates nothing and changes nothing.
func (l *Loop) prefetchReceivers(messages []udp.Message) {
	feedback, media := make([]*session, 0, udp.BatchSize), make([]receiver, 0, udp.BatchSize)
	for index := range messages {
		message := &messages[index]
		if index > 0 && message.Remote == messages[index-1].Remote {
			continue
		}
		s := l.sessions.byAddress[message.Remote]
		if s == nil {
			continue
		}
		prefetch.LoadValue(s, hotSessionBytes)
		if protocol := ice.ClassifyDatagram(message.Payload); protocol == ice.ProtocolRTCP {
			feedback = append(feedback, s)
		} else if protocol == ice.ProtocolRTP && len(message.Payload) >= rtpheader.MinBytes {
			media = append(media, receiver{datagram: message.Payload, session: s})
		}
	}
	for _, s := range feedback {
		s.contexts.receive.PrefetchRTCPKey()
		s.prefetchBandwidth()
		prefetch.LoadSlice(s.rtcp.senders)
	}
	prefetchPublishers(media)
	for _, s := range feedback {
		s.bandwidth.controller.PrefetchFeedbackHistory()
	}
}

func prefetchPublishers(receivers []receiver) {
	for _, r := range receivers {
		r.session.contexts.receive.PrefetchRTPKey()
		prefetch.LoadValue(r.session.publishing, hotPublishingBytes)
		prefetch.LoadWhole(r.session.meeting)
	}
	known := receivers[:0]
	for _, r := range receivers {
		if publishing := r.session.publishing; publishing != nil {
			publishing.recorder.PrefetchNextEntry()
			if r.uplink, _ = publishing.findUplink(binary.BigEndian.Uint32(r.datagram[8:])); r.uplink != nil {
				prefetch.LoadWhole(r.uplink.stream)
				known = append(known, r)
			}
		}
	}
	for _, r := range known {
		prefetch.LoadWhole(r.uplink.stream.source)
		prefetch.LoadWhole(r.uplink.stream.log)
	}
	for _, r := range known {
		r.uplink.stream.log.PrefetchInsertion(len(r.datagram))
	}
}
