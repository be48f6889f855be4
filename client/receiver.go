package client

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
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
	// reportDeadline is never while no media flows.
	reportDeadline time.Duration
	// repairDeadline is the earliest timer of any slot's reorder buffer, or never.
	repairDeadline time.Duration
	// arrivals is nil until the first RTP packet, and after the transport has closed.
	arrivals *twcc.Recorder
	// lastTransportSequence is the highest that arrivals has recorded.
	lastTransportSequence uint16
	// ssrcBase is what the forwarder adds to the SSRC of each slot.
	ssrcBase     uint32
	extensionIDs rtpheader.ExtensionIDs
	audioSlots   [signaling.MaxAudioSlotCount]audioSlot
	// rtcpWindows has one entry per sender SSRC, of which a forwarder uses few.
	rtcpWindows map[uint32]*srtp.ReplayWindow
	// reportedPacketCount is that of the sender report with the last change of address.
	reportedPacketCount uint32
}

type videoSlot struct {
	// selectedID is the source of the last packet if the forwarder has selected it, else zero.
	selectedID signaling.SourceID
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
		reportDeadline:   never,
		extensionIDs:     extensionIDs,
	}
}

func (r *receiver) discardPackets() {
	r.arrivals = nil
	for index := range r.videoSlots {
		r.videoSlots[index].buffer = reorderBuffer{}
	}
	for index := range r.audioSlots {
		r.audioSlots[index].entries = nil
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

// AuthenticatedPacket is a decrypted RTP packet that has not changed the session yet.
type AuthenticatedPacket struct {
	Packet
	transport *transport
	window    *srtp.ReplayWindow
	// index is the SRTP packet index.
	index                uint64
	hasTransportSequence bool
	// isInSlot means that the packet takes a sequence number of its slot.
	isInSlot    bool
	isAudioSlot bool
	// isRedundant means that Data is a RED payload.
	isRedundant bool
}

// AuthenticateDatagram and HandleAuthenticatedPacket are the two halves of HandleDatagram, for a host
// that delays datagrams and decrypts them while they are in the CPU's cache. AuthenticateDatagram
// does not change the session, and result.Data points into datagram. If it returns false, the
// datagram is no authentic RTP packet of a started stream, and the host passes it to HandleDatagram.
func (e *Engine) AuthenticateDatagram(remote netip.AddrPort, datagram []byte, result *AuthenticatedPacket) bool {
	t := e.media.findTransportByAddress(remote)
	if t == nil || t.receiver == nil || len(datagram) > maxDatagramBytes || ice.ClassifyDatagram(datagram) != ice.ProtocolRTP {
		return false
	}
	var header rtpheader.Header
	window := t.receiver.parseHeader(datagram, &header)
	// The rollover count is unknown until the window has accepted an index.
	if window == nil || window.IsNewest(0) {
		return false
	}
	result.window, result.index = window, window.EstimateIndex(header.SequenceNumber)
	plaintext, err := t.receiver.inbound.OpenRTP(datagram, header.Size, result.index)
	if err == nil {
		t.describePacket(result, &header, plaintext)
	}
	return err == nil
}

// HandleAuthenticatedPacket processes a result of AuthenticateDatagram that arrives at time now.
func (e *Engine) HandleAuthenticatedPacket(now time.Duration, packet *AuthenticatedPacket) {
	if t := packet.transport; e.media.findTransportByAddress(t.remote) == t && packet.window.AcceptIndex(packet.index) {
		t.acceptPacket(now, packet)
	}
}

// parseHeader returns the replay window of an RTP packet, or nil if it is malformed or of no slot.
// It removes ssrcBase from header.SSRC.
func (r *receiver) parseHeader(datagram []byte, header *rtpheader.Header) *srtp.ReplayWindow {
	if header.Parse(datagram, r.extensionIDs) != nil {
		return nil
	}
	header.SSRC -= r.ssrcBase
	return r.findReplayWindow(header.SSRC)
}

func (t *transport) handleRTP(now time.Duration, datagram []byte) {
	var header rtpheader.Header
	window := t.receiver.parseHeader(datagram, &header)
	if window == nil {
		return
	}
	if plaintext, isAuthentic := t.receiver.inbound.OpenNextRTP(datagram, header.Size, window); isAuthentic {
		var packet AuthenticatedPacket
		t.describePacket(&packet, &header, plaintext)
		t.acceptPacket(now, &packet)
	}
}

func (t *transport) describePacket(packet *AuthenticatedPacket, header *rtpheader.Header, plaintext []byte) {
	payload, err := header.ExtractPayload(plaintext)
	packet.isInSlot = t.decodePacket(&packet.Packet, header, payload) && err == nil
	packet.DatagramBytes = uint16(len(plaintext) + srtp.TagBytes)
	packet.transport, packet.hasTransportSequence = t, header.HasTransportSequence
	packet.isAudioSlot, packet.isRedundant = header.SSRC < signaling.FirstVideoSlotSSRC, header.PayloadType == redPayloadType
}

// acceptPacket is the path of every media packet that is no replay. It does not allocate.
func (t *transport) acceptPacket(now time.Duration, authenticated *AuthenticatedPacket) {
	r, m := t.receiver, t.media
	if t.state == TransportConnected {
		t.recordArrival(now, authenticated)
	}
	if !authenticated.isInSlot {
		return
	}
	packet := &m.packet
	*packet = authenticated.Packet
	packet.Fenced = t.state == TransportClosed || t.isSuperseded
	if authenticated.isAudioSlot {
		t.acceptAudio(now, &r.audioSlots[packet.Slot], packet, authenticated.isRedundant)
		return
	}
	if packet.SourceID != 0 {
		m.observer.ObserveArrival(now, packet)
	}
	if !packet.Fenced && t.state == TransportConnected {
		t.reorderVideo(now, &r.videoSlots[packet.Slot], packet)
	}
}

func (t *transport) recordArrival(now time.Duration, packet *AuthenticatedPacket) {
	r := t.receiver
	t.checker.recordArrival(now)
	t.checker.lastMediaTime = now
	if r.reportDeadline == never {
		t.scheduleReport(now)
	}
	if !packet.hasTransportSequence {
		return
	}
	t.media.quality.countPacket(&r.lastTransportSequence, packet.TransportSequence, r.arrivals == nil)
	if r.arrivals == nil {
		r.arrivals = new(twcc.Recorder)
	}
	r.arrivals.RecordPacket(now, packet.TransportSequence)
	if r.arrivals.IsFull() {
		t.sendTransportFeedback()
	} else if r.feedbackDeadline == never {
		r.feedbackDeadline = now + feedbackInterval/2
		t.media.scheduleTimer(r.feedbackDeadline)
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
	}
	if header.SSRC < signaling.FirstVideoSlotSSRC {
		packet.Slot, packet.AudioLevel, packet.UplinkState = uint8(header.SSRC-signaling.FirstAudioSlotSSRC), header.AudioLevel, header.UplinkState
		return len(payload) > 0 && packet.SourceID != 0 && packet.IsAudio()
	}
	packet.Slot, packet.Retransmission = uint8((header.SSRC-signaling.FirstVideoSlotSSRC)/2), header.SSRC%2 == 1
	if packet.Retransmission {
		if len(payload) <= originalSequenceBytes {
			return false
		}
		packet.Sequence, payload = binary.BigEndian.Uint16(payload), payload[originalSequenceBytes:]
	}
	if packet.SourceID.GetKind() == signaling.SourceSelectedCamera {
		packet.SourceID, packet.isSelected = signaling.MakeSourceID(packet.SourceID.GetMemberIndex(), signaling.SourceCamera), true
	}
	var descriptor vp9.Descriptor
	descriptorBytes, err := descriptor.Parse(payload)
	if err != nil || packet.IsAudio() {
		packet.SourceID, packet.Data = 0, nil
		return true
	}
	packet.Data, packet.Layer, packet.PictureID = payload[descriptorBytes:], descriptor.SpatialLayer, descriptor.PictureID
	packet.StartOfFrame, packet.EndOfFrame = descriptor.StartOfFrame, descriptor.EndOfFrame
	packet.EndOfPicture, packet.KeyframeStart = header.Marker, descriptor.IsKeyframeStart()
	return true
}

func (t *transport) reorderVideo(now time.Duration, slot *videoSlot, packet *Packet) {
	if slot.buffer.acceptInOrder(packet) {
		t.deliverVideo(now, slot, packet)
	} else if slot.buffer.storePacket(now, packet) {
		if packet.StartOfFrame && slot.buffer.lacksFirstPackets() {
			// Chromium also asks if its first frame is not a keyframe.
			t.requestKeyframe(now, packet.Slot)
		}
		t.serviceReorderBuffer(now, int(packet.Slot))
	}
}

// serviceReorderBuffer delivers what a slot's buffer can release and requests what it lacks.
func (t *transport) serviceReorderBuffer(now time.Duration, slotIndex int) {
	r, slot := t.receiver, &t.receiver.videoSlots[slotIndex]
	for t.state == TransportConnected {
		stored := slot.buffer.releasePacket(now)
		if stored == nil {
			break
		}
		t.deliverVideo(now, slot, &stored.Packet)
		storedPackets.Put(stored)
	}
	requestInterval := defaultRequestInterval
	if t.sender != nil {
		requestInterval = t.checker.roundTripTime + repairMargin
	}
	missing, deadline := slot.buffer.collectRequests(now, requestInterval)
	if len(missing) > 0 {
		t.sendNACK(signaling.GetVideoSlotSSRC(slotIndex), missing)
	}
	r.repairDeadline = min(r.repairDeadline, deadline)
	t.media.scheduleTimer(deadline)
}

func (t *transport) runReceiverTimers(now time.Duration) {
	r, m := t.receiver, t.media
	if m.pollDeadline(now, r.feedbackDeadline) {
		deadline := never
		if r.arrivals.HasPending() {
			// Counting from the previous deadline keeps the rate when timers are late.
			deadline = max(r.feedbackDeadline+feedbackInterval, now+feedbackInterval/2)
			t.sendTransportFeedback()
		}
		r.feedbackDeadline = deadline
		m.scheduleTimer(deadline)
	}
	t.runReportTimer(now)
	if m.pollDeadline(now, r.repairDeadline) {
		r.repairDeadline = never
		for index := range r.videoSlots {
			t.serviceReorderBuffer(now, index)
		}
		for index := range r.audioSlots {
			t.releaseAudio(now, &r.audioSlots[index], now)
		}
	}
}
