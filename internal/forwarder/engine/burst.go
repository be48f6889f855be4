package engine

import (
	"encoding/binary"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/burst"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/prefetch"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// rtpOverheadBytes is what a downlink datagram adds to its payload.
	rtpOverheadBytes = rtpheader.DownlinkBytes + srtp.TagBytes
	// A slot's lane is its index. These two follow the last slot.
	retransmissionLane = 62
	rtcpLane           = 63
	probeDatagramBytes = rtpOverheadBytes + rtpheader.MaxPaddingBytes
)

// burstBuilder collects the packets of one session's service, then encrypts them
// into the loop's batch. This is the only copy of a payload that a viewer costs.
type burstBuilder struct {
	session *session
	// isCold means that the previous burst belonged to another meeting, so the payloads are not in the CPU's cache.
	isCold bool
	// now is the send time that the congestion controller records for the whole service.
	now time.Duration
	// The first count entries of sizes and packets describe the same packets.
	count   int
	sizes   [burst.MaxPacketCount]burst.Packet
	packets [burst.MaxPacketCount]burstPacket
	rtcp    []byte
	planner burst.Planner
}

type burstPacket struct {
	slot   *slot
	output packetlog.Output
	// joinedAudio is the storage of an audio packet with several frames.
	joinedAudio packetlog.Packet
}

func (b *burstBuilder) startBurst(s *session, now time.Duration) {
	b.isCold = b.session == nil || b.session.meeting != s.meeting
	b.session, b.now, b.count = s, now, 0
}

// releaseReferences lets the packet logs of earlier bursts be collected. It runs between services.
func (b *burstBuilder) releaseReferences() {
	b.session = nil
	clear(b.packets[:])
}

// reservePacket returns the next free entry, sending the burst first if it is full.
func (b *burstBuilder) reservePacket() *burstPacket {
	if b.count == burst.MaxPacketCount {
		b.sendBurst()
	}
	return &b.packets[b.count]
}

func (b *burstBuilder) commitPacket(size burst.Packet) (ipBytes int) {
	b.sizes[b.count] = size
	b.count++
	return size.Bytes + ipOverheadBytes
}

// addMedia adds the slot's next packet and returns its IP size, or zero if there is none.
func (b *burstBuilder) addMedia(slot *slot) (ipBytes int) {
	packet := b.reservePacket()
	if !slot.isInSessionRoom() || !slot.cursor.ReadPacket(b.now, &packet.output) {
		return 0
	}
	isAudio := int(slot.index) >= b.session.videoSlotCount
	overheadBytes := rtpOverheadBytes
	if isAudio {
		slot.completeAudioPacket(b.now, packet)
		overheadBytes += int(b.session.audioExtensionBytes)
	}
	payloadBytes := len(packet.output.Packet.Payload)
	if b.isCold {
		prefetch.LoadSlice(packet.output.Packet.Payload)
	}
	packet.slot = slot
	slot.octetCount += uint32(payloadBytes)
	return b.commitPacket(burst.Packet{Bytes: overheadBytes + payloadBytes, Lane: slot.index, Short: isAudio})
}

// addRetransmission adds a requested packet and returns its IP size, or zero if it is gone or over the budget.
func (b *burstBuilder) addRetransmission(request retransmission) (ipBytes int) {
	if !request.slot.isInSessionRoom() {
		return 0
	}
	packet := b.reservePacket()
	if !request.slot.cursor.ReadRetransmission(request.sequence, &packet.output) {
		if request.slot.cursor.IsBeyondRepair(b.now, request.slot.getMinRepairInterval(), request.sequence) {
			request.slot.abandonRepair(b.now)
		}
		return 0
	}
	datagramBytes := rtpOverheadBytes + rtxHeaderBytes + len(packet.output.Packet.Payload)
	if !request.slot.allowRetransmission(b.now, &packet.output, datagramBytes+ipOverheadBytes) {
		return 0
	}
	packet.slot = request.slot
	b.session.loop.counters.Retransmissions++
	return b.commitPacket(burst.Packet{Bytes: datagramBytes, Lane: retransmissionLane})
}

// addRTCP must be the last addition to a burst. RTCP cannot be padded, and the
// planner makes the last short packet the last datagram of its message.
func (b *burstBuilder) addRTCP() {
	if b.rtcp = b.session.rtcp.appendRTCP(b.rtcp[:0]); len(b.rtcp) > 0 {
		b.reservePacket()
		b.commitPacket(burst.Packet{Bytes: len(b.rtcp) + srtp.RTCPOverheadBytes, Lane: rtcpLane, Short: true})
	}
}

// sendBurst encrypts the collected packets into the loop's batch.
func (b *burstBuilder) sendBurst() {
	if b.count == 0 {
		return
	}
	s, loop := b.session, b.session.loop
	plan := b.planner.PlanBurst(b.sizes[:b.count], s.batching.computeMessageCost())
	order, ipBytes := plan.Order, 0
	for _, run := range plan.Runs {
		message := loop.reserveMessage(run.PacketCount * run.SegmentBytes)
		for _, index := range order[:run.PacketCount-1] {
			message = b.appendDatagram(message, index, run.SegmentBytes)
		}
		last := order[run.PacketCount-1]
		message, order = b.appendDatagram(message, last, b.sizes[last].Bytes), order[run.PacketCount:]
		ipBytes += loop.commitMessage(message, s.address, run.SegmentBytes, run.PacketCount)
	}
	s.batching.chargePadding(ipBytes, plan.PaddingBytes)
	s.hasNarrowLink = !s.bandwidth.controller.HasHeadroom(narrowLinkHeadroom)
	s.meeting.clientBytes += uint64(ipBytes)
	loop.mediaBytes += uint64(ipBytes - plan.PaddingBytes)
	loop.counters.PaddingBytes += uint64(plan.PaddingBytes)
	b.count = 0
}

// appendDatagram appends the packet with the index, encrypted and padded to datagramBytes.
func (b *burstBuilder) appendDatagram(message []byte, index uint8, datagramBytes int) []byte {
	s, size := b.session, b.sizes[index]
	message = message[:len(message)+datagramBytes]
	datagram := message[len(message)-datagramBytes:]
	if size.Lane == rtcpLane {
		s.rtcp.sealRTCP(datagram[:copy(datagram, b.rtcp)])
		s.bandwidth.controller.RecordControlPacket(b.now, datagramBytes+ipOverheadBytes)
		return message
	}
	slot, output := b.packets[index].slot, &b.packets[index].output
	// A literal would be built on the stack and copied, and that copy waits for all earlier stores.
	var header rtpheader.Header
	header.Position, header.Timestamp, header.SourceID, header.Marker = output.Position, output.Timestamp, output.SourceID, output.Marker
	if output.IsSelected {
		header.SourceID |= uint32(signaling.SourceSelectedCamera)
	}
	header.SSRC, header.PayloadType = slot.ssrc, s.vp9PayloadType
	header.HasPadding, header.Size = datagramBytes > size.Bytes, rtpheader.ComputeDownlinkSize(datagramBytes-size.Bytes)
	if size.Short && s.audioExtensionBytes != 0 {
		header.Size, header.UplinkState, header.HasUplinkState = header.Size+rtpheader.UplinkStateBytes, output.Packet.GetUplinkState(), true
	}
	packetIndex, body := output.Index, datagram[header.Size:datagramBytes-srtp.TagBytes]
	if size.Lane == retransmissionLane {
		binary.BigEndian.PutUint16(body, uint16(output.Index))
		body, packetIndex = body[rtxHeaderBytes:], slot.redirectToRTX(&header)
	}
	payloadBytes := copy(body, output.Packet.Payload)
	if header.HasPadding {
		rtpheader.PutPadding(body[payloadBytes:])
	}
	if size.Short {
		header.PayloadType, header.AudioLevel = slot.getAudioPayloadType(output.Index), output.Packet.AudioLevel
	} else {
		vp9.OffsetIndexes(body, output.PictureIDOffset, output.TemporalBaseOffset)
		// A browser takes the transfer time of a screen's large pictures for jitter, and would delay all by seconds.
		header.PlaysImmediately = signaling.SourceID(output.SourceID).GetKind() == signaling.SourceScreen
	}
	b.sealRTP(datagram, &header, packetIndex, slot, size.Short)
	if !size.Short {
		slot.cursor.RecordTransportSequence(output.Index, header.TransportSequence)
	}
	return message
}

// redirectToRTX moves header to the slot's RTX stream and returns its index there.
func (s *slot) redirectToRTX(header *rtpheader.Header) uint64 {
	header.SSRC, header.PayloadType = s.ssrc+1, s.session.rtxPayloadType
	s.rtxIndex++
	return s.rtxIndex
}

// sealRTP writes header to a datagram whose body is in place, and encrypts it.
func (b *burstBuilder) sealRTP(datagram []byte, header *rtpheader.Header, packetIndex uint64, slot *slot, isAudio bool) {
	s := b.session
	ids := s.extensionIDs
	switch {
	case isAudio && s.omitsAudioFeedback:
		ids.PlayoutDelay, ids.TransportSequence = 0, 0
		// A repair has the same nonce, so it needs the same padding.
		slot.cursor.GetAudioRecord(packetIndex).DatagramBytes = uint16(len(datagram))
		s.bandwidth.controller.RecordControlPacket(b.now, len(datagram)+ipOverheadBytes)
	case isAudio:
		ids.PlayoutDelay, header.TransportSequence = 0, slot.recordAudioPacket(b.now, packetIndex, len(datagram))
	default:
		ids.AudioLevel, header.TransportSequence = 0, s.bandwidth.controller.RecordSentPacket(b.now, len(datagram)+ipOverheadBytes)
	}
	header.SequenceNumber = uint16(packetIndex)
	header.PutDownlink(datagram, ids)
	if header.Size > rtpheader.DownlinkBytes {
		rtpheader.ExtendDownlink(datagram[:header.Size])
		if header.HasUplinkState {
			header.PutUplinkState(datagram)
		}
	}
	s.sendContext.SealRTP(datagram[:len(datagram)-srtp.TagBytes], header.Size, packetIndex)
}

// sendProbe follows the burst with padding-only packets of about ipBytes, on the first tile's RTX stream.
func (b *burstBuilder) sendProbe(ipBytes int) {
	s, loop := b.session, b.session.loop
	for ipBytes > 0 {
		count := min(ipBytes/(probeDatagramBytes+ipOverheadBytes)+1, udp.MaxSegmentCount)
		message := loop.reserveMessage(count * probeDatagramBytes)[:count*probeDatagramBytes]
		for offset := 0; offset < len(message); offset += probeDatagramBytes {
			datagram, header := message[offset:offset+probeDatagramBytes], rtpheader.Header{Size: rtpheader.DownlinkBytes, HasPadding: true}
			rtpheader.PutPadding(datagram[rtpheader.DownlinkBytes : probeDatagramBytes-srtp.TagBytes])
			b.sealRTP(datagram, &header, s.viewing.tileSlots[0].redirectToRTX(&header), nil, false)
		}
		sentBytes := loop.commitMessage(message, s.address, probeDatagramBytes, count)
		ipBytes -= sentBytes
		s.meeting.clientBytes += uint64(sentBytes)
		loop.counters.ProbeBytes += uint64(sentBytes)
	}
}
