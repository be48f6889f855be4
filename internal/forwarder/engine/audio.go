package engine

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/media/burst"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

const (
	// minAudioPause is the least delay of one packet against the previous one that counts as a pause of the sender's clock.
	minAudioPause = 120 * time.Millisecond
	// audioFrameDuration is the unit by which timestamps are shifted, so that frames stay aligned.
	audioFrameDuration = 20 * time.Millisecond
	// A request for an audio packet that is older than lateAudioRepairAge risks a delay of 200 ms. For redundancyDuration
	// after one, the viewer's packets repeat the frames before them, if its link has room.
	lateAudioRepairAge = 120 * time.Millisecond
	redundancyDuration = 20 * time.Second
	// Every request for a packet of a deferred service is that late, so any loss starts deferredRedundancyDuration.
	deferredRedundancyDuration = 10 * time.Second
	// lossReportPacketCount is the number of audio packets that one receiver report covers: a second of speech.
	lossReportPacketCount = 50
)

// audioReception is the state of a microphone's uplink.
type audioReception struct {
	// lastArrivalTime and lastTimestamp are those of the newest packet, as the publisher sent it.
	lastArrivalTime time.Duration
	lastTimestamp   uint32
	// timestampOffset is the sum of the pauses of the publisher's clock.
	timestampOffset uint32
	// expectedCount and lostCount count first transmissions since fractionLost was computed.
	expectedCount, lostCount uint32
	// fractionLost is in units of 1/256. The publisher's Opus encoder adds in-band FEC while it is not zero.
	fractionLost uint8
	rateBucket   overload.Bucket
	meter        uplinkMeter
}

// getTimestampStep returns the publisher's time from the newest packet to packet.
func (a *audioReception) getTimestampStep(packet *packetlog.Packet) time.Duration {
	return time.Duration(int32(packet.Timestamp-a.lastTimestamp)) * time.Second / packetlog.AudioClockRate
}

func (u *uplink) isNewestAudio(packet *packetlog.Packet) bool {
	return packet.Sequence >= u.stream.log.GetNextSequence() && len(packet.Payload) > 0
}

// observeAudio counts the losses before packet, and makes its timestamp follow real time. Chromium's
// timestamps stand still while it has no track, and a receiver would take each pause for network jitter.
func (u *uplink) observeAudio(packet *packetlog.Packet) {
	a, log := &u.audio, u.stream.log
	if u.isNewestAudio(packet) {
		if !log.IsEmpty() {
			if pause := packet.ArrivalTime - a.lastArrivalTime - a.getTimestampStep(packet); pause >= minAudioPause {
				a.timestampOffset += log.ConvertToTicks(pause.Round(audioFrameDuration))
			}
			gapLength := packet.Sequence - log.GetNextSequence()
			u.countAudioLoss(gapLength)
			u.observeAudioGap(gapLength)
		}
		a.lastArrivalTime, a.lastTimestamp = packet.ArrivalTime, packet.Timestamp
	}
	packet.Timestamp += a.timestampOffset
}

func (u *uplink) countAudioLoss(gapLength uint32) {
	a := &u.audio
	a.expectedCount, a.lostCount = a.expectedCount+gapLength+1, a.lostCount+gapLength
	if a.expectedCount < lossReportPacketCount {
		return
	}
	if fractionLost := uint8(min(a.lostCount*256/a.expectedCount, math.MaxUint8)); fractionLost != 0 || a.fractionLost != 0 {
		a.fractionLost, u.needsReport = fractionLost, true
		u.session.publishing.scheduleFeedback(u.session.loop.now)
	}
	a.expectedCount, a.lostCount = 0, 0
}

// forwardAudio passes on a new entry of an audio stream, if its source is among the loudest.
func (s *stream) forwardAudio(entry *packetlog.Packet, isInOrder bool) {
	if !s.isForwarded || len(entry.Payload) == 0 || !s.source.meeting.observeAudio(s, entry.AudioLevel) {
		return
	}
	s.relayPacket(entry)
	s.source.markUpdated(0)
	if isInOrder {
		if previous := s.log.FindPacket(entry.Sequence - 1); previous != nil && previous.IsMissing() {
			s.reorderDeadline = s.getLoop().now + packetlog.AudioReorderTimeout
			s.startPolling()
		}
		return
	}
	s.source.hasRepair = true
	for _, slot := range s.source.subscribers {
		if sequence, isAwaited := slot.cursor.FindAwaitedAudio(entry); isAwaited {
			slot.sendAudioRepair(sequence)
		}
	}
}

// pollReorderDeadline serves the viewers whose cursors have waited long enough for a missing audio packet.
func (s *stream) pollReorderDeadline() {
	if s.reorderDeadline != 0 && s.getLoop().now >= s.reorderDeadline {
		s.reorderDeadline = 0
		s.source.markUpdated(0)
	}
}

// handleAudioNACK answers at once, because a repair that waits for the next service may miss its playout time.
func (r *downlinkRepair) handleAudioNACK(packet rtcppacket.Packet) {
	s := r.session
	for index := s.videoSlotCount; index < len(s.slots); index++ {
		if slot := &s.slots[index]; slot.ssrc == packet.MediaSSRC && slot.source != nil {
			for sequence := range packet.IterateLostSequences {
				slot.sendAudioRepair(sequence)
			}
		}
	}
}

// repairReportedAudio answers the losses in a transport-wide feedback packet as it would a NACK, which Firefox does not send for audio.
func (r *downlinkRepair) repairReportedAudio(feedback []byte, newCount int) {
	s := r.session
	for transportSequence := range listNewLosses(feedback, newCount) {
		for index := s.videoSlotCount; index < len(s.slots); index++ {
			slot := &s.slots[index]
			if sequence, isSent := slot.cursor.FindSentAudio(transportSequence); isSent && slot.source != nil {
				// Feedback reports a packet only once, so the loss of a single repair would be final.
				slot.sendAudioRepair(sequence)
				slot.sendAudioRepair(sequence)
			}
		}
	}
}

// sendAudioRepair sends the packet with the slot's RTP sequence number, as a copy of its first transmission if there was one.
func (s *slot) sendAudioRepair(sequence uint16) {
	session, loop := s.session, s.session.loop
	builder := &loop.builder
	builder.startBurst(session, loop.now)
	packet := &builder.packets[0]
	if !session.canSend() || !s.isInSessionRoom() || session.bandwidth.controller.HasLongQueue() || !s.cursor.ReadAudioRepair(sequence, &packet.output, &packet.joinedAudio, session.opusPayloadType) {
		return
	}
	record := s.cursor.GetAudioRecord(packet.output.Index)
	// A skipped packet was lost before this forwarder, which says nothing about the viewer's link.
	if !record.IsSkipped && loop.now-packet.output.Packet.ArrivalTime > lateAudioRepairAge {
		session.repair.redundancyEndTime = loop.now + redundancyDuration
	}
	packet.slot = s
	builder.sizes[0] = burst.Packet{Bytes: rtpOverheadBytes + int(session.audioExtensionBytes) + len(packet.output.Packet.Payload), Lane: s.index, Short: true}
	datagramBytes := max(int(record.DatagramBytes), builder.sizes[0].Bytes)
	datagram := builder.appendDatagram(loop.reserveMessage(datagramBytes), 0, datagramBytes)
	session.meeting.clientBytes += uint64(loop.commitMessage(datagram, session.address, datagramBytes, 1))
	loop.counters.Retransmissions++
}

// completeAudioPacket adds the frames that wait behind the packet, and on a slow and lossy path also those before it.
func (s *slot) completeAudioPacket(now time.Duration, packet *burstPacket) {
	s.cursor.JoinAudio(&packet.output, &packet.joinedAudio)
	if session := s.session; now < session.repair.redundancyEndTime && session.redPayloadType != 0 && session.bandwidth.hasSpareCapacity {
		s.cursor.AddRedundancy(&packet.output, &packet.joinedAudio, session.opusPayloadType)
	}
}

// getAudioPayloadType returns the payload type of the audio packet with the index.
func (s *slot) getAudioPayloadType(index uint64) uint8 {
	if s.cursor.GetAudioRecord(index).RedundantCount > 0 {
		return s.session.redPayloadType
	}
	return s.session.opusPayloadType
}

// recordAudioPacket returns the transport-wide sequence number of the audio datagram with the index.
func (s *slot) recordAudioPacket(now time.Duration, index uint64, datagramBytes int) uint16 {
	record, controller := s.cursor.GetAudioRecord(index), &s.session.bandwidth.controller
	if record.DatagramBytes == 0 {
		record.DatagramBytes = uint16(datagramBytes)
		record.TransportSequence = controller.RecordSentPacket(now, datagramBytes+ipOverheadBytes)
	} else {
		controller.RecordRepeatedPacket(record.TransportSequence, datagramBytes+ipOverheadBytes)
	}
	return record.TransportSequence
}
