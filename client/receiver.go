package client

import (
	"encoding/binary"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// feedbackInterval is Chromium's interval between transport-wide feedback packets.
	feedbackInterval = 62 * time.Millisecond
	// originalSequenceBytes precede the payload of a retransmission (RFC 4588).
	originalSequenceBytes = 2
)

// receiver is the downlink of a connected transport.
type receiver struct {
	inbound    *srtp.Context
	videoSlots []videoSlot
	// feedbackDeadline is never while arrivals has nothing to report.
	feedbackDeadline time.Duration
	// repairDeadline is the earliest timer of any slot's reorder buffer, or never.
	repairDeadline time.Duration
	// arrivals is nil until the first RTP packet, and after the transport has closed.
	arrivals     *twcc.Recorder
	extensionIDs rtpheader.ExtensionIDs
	audioSlots   [signaling.MaxAudioSlotCount]audioSlot
	// rtcpWindows has one entry per sender SSRC, of which a forwarder uses few.
	rtcpWindows map[uint32]*srtp.ReplayWindow
}

type audioSlot struct {
	window srtp.ReplayWindow
	// source caches the state of the slot's latest source.
	source *sourceState
}

type videoSlot struct {
	// windows has the media stream's replay window, then the RTX stream's.
	windows [2]srtp.ReplayWindow
	// source caches the state of the slot's latest source.
	source *sourceState
	buffer reorderBuffer
	// nextKeyframeRequestTime limits the rate of PLIs.
	nextKeyframeRequestTime time.Duration
}

func newReceiver(key srtp.MasterKey, videoSlotCount int, extensionIDs rtpheader.ExtensionIDs) *receiver {
	return &receiver{
		inbound:          srtp.NewContext(key),
		videoSlots:       make([]videoSlot, videoSlotCount),
		feedbackDeadline: never,
		repairDeadline:   never,
		extensionIDs:     extensionIDs,
	}
}

func (r *receiver) discardPackets() {
	r.arrivals = nil
	for index := range r.videoSlots {
		r.videoSlots[index].buffer = reorderBuffer{}
	}
}

// findReplayWindow returns the window of a downlink SSRC, or nil if no slot has that SSRC.
func (r *receiver) findReplayWindow(ssrc uint32) *srtp.ReplayWindow {
	if offset := ssrc - signaling.FirstVideoSlotSSRC; offset/2 < uint32(len(r.videoSlots)) {
		return &r.videoSlots[offset/2].windows[offset%2]
	}
	if offset := ssrc - signaling.FirstAudioSlotSSRC; offset < signaling.MaxAudioSlotCount {
		return &r.audioSlots[offset].window
	}
	return nil
}

// handleRTP is the path of every media packet. It does not allocate.
func (t *transport) handleRTP(now time.Duration, datagram []byte) {
	r, e := t.receiver, t.engine
	var header rtpheader.Header
	if header.Parse(datagram, r.extensionIDs) != nil {
		return
	}
	window := r.findReplayWindow(header.SSRC)
	if window == nil {
		return
	}
	plaintext, isAuthentic := r.inbound.OpenNextRTP(datagram, header.Size, window)
	if !isAuthentic {
		return
	}
	if t.state == TransportConnected {
		t.recordArrival(now, &header)
	}
	payload, err := header.ExtractPayload(plaintext)
	packet := &e.media.packet
	if err != nil || !t.decodePacket(packet, &header, payload) {
		return
	}
	packet.DatagramBytes = uint16(len(datagram))
	if packet.SourceID != 0 {
		e.observer.ObserveArrival(now, packet)
	}
	switch {
	case t.state != TransportConnected:
	case header.SSRC < signaling.FirstVideoSlotSSRC:
		e.deliverAudio(now, &r.audioSlots[packet.Slot], packet)
	default:
		t.reorderVideo(now, &r.videoSlots[packet.Slot], packet)
	}
}

func (t *transport) recordArrival(now time.Duration, header *rtpheader.Header) {
	r := t.receiver
	t.checker.recordArrival(now)
	t.checker.lastMediaTime = now
	if !header.HasTransportSequence {
		return
	}
	if r.arrivals == nil {
		r.arrivals = new(twcc.Recorder)
	}
	r.arrivals.RecordPacket(now, header.TransportSequence)
	if r.arrivals.IsFull() {
		t.sendTransportFeedback()
	} else if r.feedbackDeadline == never {
		r.feedbackDeadline = now + feedbackInterval/2
		t.engine.scheduleTimer(r.feedbackDeadline)
	}
}

// decodePacket fills packet and reports whether it takes a sequence number of its slot.
// Padding on a video slot's media stream does, and has SourceID zero.
func (t *transport) decodePacket(packet *Packet, header *rtpheader.Header, payload []byte) bool {
	*packet = Packet{
		Data:              payload,
		Position:          signaling.Position(header.Position),
		Forwarder:         t.forwarder,
		SourceID:          signaling.SourceID(header.SourceID),
		Timestamp:         header.Timestamp,
		TransportID:       t.id,
		Sequence:          header.SequenceNumber,
		TransportSequence: header.TransportSequence,
		Fenced:            t.state == TransportClosed,
	}
	if header.SSRC < signaling.FirstVideoSlotSSRC {
		packet.Slot, packet.AudioLevel = uint8(header.SSRC-signaling.FirstAudioSlotSSRC), header.AudioLevel
		return len(payload) > 0 && packet.SourceID != 0 && packet.IsAudio()
	}
	packet.Slot, packet.Retransmission = uint8((header.SSRC-signaling.FirstVideoSlotSSRC)/2), header.SSRC%2 == 1
	if packet.Retransmission {
		if len(payload) <= originalSequenceBytes {
			return false
		}
		packet.Sequence, payload = binary.BigEndian.Uint16(payload), payload[originalSequenceBytes:]
	}
	var descriptor vp9.Descriptor
	descriptorBytes, err := descriptor.Parse(payload)
	if err != nil || packet.IsAudio() {
		packet.SourceID, packet.Data = 0, nil
		return true
	}
	packet.Data, packet.Layer = payload[descriptorBytes:], descriptor.SpatialLayer
	packet.StartOfFrame, packet.EndOfFrame = descriptor.StartOfFrame, descriptor.EndOfFrame
	packet.EndOfPicture, packet.KeyframeStart = header.Marker, descriptor.IsKeyframeStart()
	return true
}

func (t *transport) reorderVideo(now time.Duration, slot *videoSlot, packet *Packet) {
	if slot.buffer.acceptInOrder(packet) {
		t.deliverVideo(now, slot, packet)
	} else if slot.buffer.storePacket(now, packet) {
		t.serviceReorderBuffer(now, int(packet.Slot))
	}
}

// serviceReorderBuffer delivers what a slot's buffer can release and requests what it lacks.
func (t *transport) serviceReorderBuffer(now time.Duration, slotIndex int) {
	r, slot := t.receiver, &t.receiver.videoSlots[slotIndex]
	roundTripTime := t.checker.roundTripTime
	for t.state == TransportConnected {
		stored := slot.buffer.releasePacket(now, roundTripTime)
		if stored == nil {
			break
		}
		t.deliverVideo(now, slot, &stored.Packet)
		storedPackets.Put(stored)
	}
	missing, deadline := slot.buffer.collectRequests(now, roundTripTime)
	if len(missing) > 0 {
		t.sendNACK(signaling.GetVideoSlotSSRC(slotIndex), missing)
	}
	r.repairDeadline = min(r.repairDeadline, deadline)
	t.engine.scheduleTimer(deadline)
}

func (t *transport) runReceiverTimers(now time.Duration) {
	r, e := t.receiver, t.engine
	if e.pollDeadline(now, r.feedbackDeadline) {
		deadline := never
		if r.arrivals.HasPending() {
			// Counting from the previous deadline keeps the rate when timers are late.
			deadline = max(r.feedbackDeadline+feedbackInterval, now+feedbackInterval/2)
			t.sendTransportFeedback()
		}
		r.feedbackDeadline = deadline
		e.scheduleTimer(deadline)
	}
	if e.pollDeadline(now, r.repairDeadline) {
		r.repairDeadline = never
		for index := range r.videoSlots {
			t.serviceReorderBuffer(now, index)
		}
	}
}
