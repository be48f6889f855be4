package engine

import (
	"encoding/binary"
	"unsafe"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/prefetch"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// receiver is the state that one received datagram will reach.
type receiver struct {
	datagram []byte
	session  *session
	uplink   *uplink
}

// prefetchReceivers loads what handleDatagram reads for messages, in stages like prefetchStages. It authenticates nothing and changes nothing.
func (l *Loop) prefetchReceivers(messages []udp.Message) {
	// This loop does not depend on its loads, so they overlap.
	var sessions [udp.BatchSize]*session
	for index := range messages {
		sessions[index] = l.sessions.guessSession(messages[index].Remote)
	}
	feedback, media := make([]receiver, 0, udp.BatchSize), make([]receiver, 0, udp.BatchSize)
	for index, s := range sessions[:len(messages)] {
		r := receiver{datagram: messages[index].Payload, session: s}
		switch protocol := ice.ClassifyDatagram(r.datagram); {
		case s != nil && protocol == ice.ProtocolRTCP:
			feedback = append(feedback, r)
		case s != nil && protocol == ice.ProtocolRTP && len(r.datagram) >= rtpheader.MinBytes && !r.continuesStream(media):
			media = append(media, r)
		default:
			continue
		}
		prefetch.LoadValue(s, unsafe.Offsetof(s.viewing))
	}
	for _, r := range feedback {
		r.session.contexts.receive.PrefetchRTCPKey()
		prefetch.LoadSlice(r.session.rtcp.senders)
		// The header of the first packet is not encrypted.
		if twcc.IsFeedback(r.datagram) {
			r.session.prefetchBandwidth()
		}
	}
	prefetchPublishers(media)
	for _, r := range feedback {
		if twcc.IsFeedback(r.datagram) {
			r.session.bandwidth.controller.PrefetchFeedbackHistory()
		}
	}
}

func (r *receiver) getSSRC() uint32 { return binary.BigEndian.Uint32(r.datagram[8:]) }

// continuesStream reports whether r has the session and the SSRC of the last entry of previous.
func (r *receiver) continuesStream(previous []receiver) bool {
	last := len(previous) - 1
	return last >= 0 && previous[last].session == r.session && previous[last].getSSRC() == r.getSSRC()
}

func prefetchPublishers(receivers []receiver) {
	for _, r := range receivers {
		r.session.contexts.receive.PrefetchRTPKey()
		prefetch.LoadValue(r.session.publishing, unsafe.Offsetof(publishing{}.uplinkStorage))
		prefetch.LoadValue(r.session.meeting, unsafe.Offsetof(meeting{}.state))
	}
	for _, r := range receivers {
		if publishing := r.session.publishing; publishing != nil {
			prefetch.LoadValue(&publishing.recorder, recorderHeaderBytes)
			for _, candidate := range publishing.uplinks {
				prefetch.LoadValue(candidate, unsafe.Offsetof(candidate.mediaWindow))
			}
		}
	}
	known := receivers[:0]
	for _, r := range receivers {
		if publishing := r.session.publishing; publishing != nil {
			publishing.recorder.PrefetchNextEntry()
			if r.uplink, _ = publishing.findUplink(r.getSSRC()); r.uplink != nil {
				prefetch.LoadWhole(r.uplink)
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
		if source := r.uplink.stream.source; source.audio {
			prefetch.LoadWhole(source.room)
		}
	}
}
