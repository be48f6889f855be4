package client

import (
	"encoding/binary"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// uplinkOverheadBytes is the IPv4, UDP, RTP and SRTP overhead of a published packet.
	uplinkOverheadBytes = 28 + rtpheader.UplinkBytes + srtp.TagBytes
	// activityTimeout is how long a stream counts as being published after its last packet.
	activityTimeout = 250 * time.Millisecond
	// audioFramesPerSecond converts the size of an Opus frame of 20 ms to a rate.
	audioFramesPerSecond = 50

	videoClockRate = 90000
	audioClockRate = 48000
)

// rtpStream is the state of one uplink SSRC.
type rtpStream struct {
	ssrc        uint32
	payloadType uint8
	// nextIndex starts below 32,768, so that the receiver infers the rollover count.
	nextIndex               uint64
	lastSendTime            time.Duration
	lastTimestamp           uint32
	packetCount, octetCount uint32
	// lastTimestampTime is when the frame with lastTimestamp was published.
	lastTimestampTime time.Duration
	// referenceTime is answered by the next sender report, unless it is nil.
	referenceTime *referenceTime
}

// referenceTime is a forwarder's receiver reference time (RFC 3611 section 4.4).
type referenceTime struct {
	ssrc        uint32
	ntpTime     uint64
	arrivalTime time.Duration
}

func (t *transport) newRTPStream(ssrc, offeredType uint32) rtpStream {
	return rtpStream{ssrc: ssrc, payloadType: t.description.getUplinkPayloadType(offeredType), nextIndex: 1 + t.media.random.Uint64N(1<<14)}
}

func (r *rtpStream) isActive(now time.Duration) bool {
	return r.packetCount > 0 && now-r.lastSendTime < activityTimeout
}

// sender is the uplink of a connected transport.
type sender struct {
	transport *transport
	audio     rtpStream
	audioKbps int
	video     [videoSourceCount]videoStream
	// tiles holds the layer that each video source may send.
	tiles [videoSourceCount]allocation.Tile
	// queuedBytes is the IP size of the unsent packets of all video streams.
	queuedBytes int
	// pacingDeadline is never while queuedBytes is zero.
	pacingDeadline time.Duration
	// reportDeadline is never while nothing was sent and the histories are empty.
	reportDeadline, nextAudioReportTime time.Duration
	controller                          congestion.Controller
	audioHistory                        audioHistory
}

func (t *transport) getSender(now time.Duration) *sender {
	if t.sender != nil {
		return t.sender
	}
	s := &sender{transport: t, pacingDeadline: never, reportDeadline: never}
	s.audio = t.newRTPStream(getUplinkSSRC(signaling.SourceMicrophone), opusPayloadType)
	for index := range s.video {
		stream, ssrc := &s.video[index], getUplinkSSRC(signaling.SourceCamera+signaling.SourceKind(index))
		stream.rtpStream, stream.rtx = t.newRTPStream(ssrc, vp9PayloadType), t.newRTPStream(ssrc+1, rtxPayloadType)
		stream.firstIndex, stream.pictureID = stream.nextIndex, uint16(t.media.random.Uint32())
	}
	publisher := t.media.getPublisher()
	if t.closedSender == nil {
		// As in a browser, only an adopted transport keeps its estimate.
		publisher.uplinkKbps = initialUplinkKbps
	}
	s.controller.Reset(now, congestion.Config{InitialKbps: publisher.uplinkKbps, RoundTripTime: t.checker.roundTripTime, IsUplink: true, Seed: t.media.random.Uint64()})
	s.continueStreams()
	t.sender = s
	return s
}

// isActive reports whether the sender has queued packets or has sent video recently.
func (s *sender) isActive(now time.Duration) bool {
	return s.queuedBytes > 0 || s.video[0].isActive(now) || s.video[1].isActive(now)
}

func (s *sender) findVideoStream(ssrc uint32) *videoStream {
	for index := range s.video {
		if s.video[index].ssrc == ssrc {
			return &s.video[index]
		}
	}
	return nil
}

func (s *sender) publishPicture(now time.Duration, index int, picture *Picture) error {
	stream := &s.video[index]
	if s.queuedBytes > maxQueuedBytes {
		stream.layerCount = 0
		return ErrPictureDiscarded
	}
	stream.expireHistory(now)
	stream.lastTimestamp, stream.lastTimestampTime = picture.Timestamp, now
	s.queuedBytes += stream.enqueuePicture(now, picture, s.transport.media.config.MaxPayloadBytes)
	s.sendQueuedPackets(now)
	return nil
}

// discardStalePictures empties the queue of a stream whose oldest unstarted picture is too old.
func (s *sender) discardStalePictures(now time.Duration) {
	for index := range s.video {
		s.queuedBytes -= s.video[index].discardPicturesBefore(now - maxQueueAge)
	}
}

func (s *sender) publishAudio(now time.Duration, frame AudioFrame) {
	s.audioKbps = (len(frame.Data) + uplinkOverheadBytes) * 8 * audioFramesPerSecond / 1000
	s.audio.lastTimestamp, s.audio.lastTimestampTime = frame.Timestamp, now
	datagramBytes := s.sendRTP(now, &s.audio, rtpheader.Header{Timestamp: frame.Timestamp, AudioLevel: frame.Level}, nil, frame.Data)
	s.reportAudioPacket(datagramBytes, SendFirstTransmission)
}

// sendQueuedPackets sends one burst, oldest picture first, and schedules the next.
func (s *sender) sendQueuedPackets(now time.Duration) {
	var stream *videoStream
	for s.queuedBytes > 0 && s.controller.GetSendBudget(now) > 0 {
		stream = &s.video[0]
		if camera, screen := stream.peekQueue(), s.video[1].peekQueue(); camera == nil || screen != nil && screen.queueTime < camera.queueTime {
			stream = &s.video[1]
		}
		packet := stream.peekQueue()
		packet.sendTime = now
		stream.sentCount++
		s.queuedBytes -= len(packet.payload) + uplinkOverheadBytes
		datagramBytes := s.sendRTP(now, &stream.rtpStream, rtpheader.Header{Timestamp: packet.timestamp, Marker: packet.marker}, nil, packet.payload)
		s.reportVideoPacket(stream, packet, datagramBytes, SendFirstTransmission)
	}
	s.pacingDeadline = never
	if s.queuedBytes > 0 {
		s.pacingDeadline = s.controller.GetNextSendTime(now)
		s.transport.media.scheduleTimer(s.pacingDeadline)
	} else if stream != nil {
		s.sendCopies(now, stream)
		s.sendProbe(now, stream)
	}
}

// sendProbe extends a burst with duplicates of its last packet, which is also the one whose loss is noticed last.
func (s *sender) sendProbe(now time.Duration, stream *videoStream) {
	packet := stream.packets[stream.sentCount-1]
	for probeBytes := s.controller.TakeProbeBytes(now); probeBytes > 0; probeBytes -= len(packet.payload) + uplinkOverheadBytes {
		s.sendDuplicate(now, stream, uint16(stream.nextIndex-1), packet, SendProbe)
	}
}

func (s *sender) retransmitPacket(now time.Duration, stream *videoStream, sequence uint16) {
	packet := stream.findSentPacket(sequence)
	if packet == nil {
		return
	}
	s.controller.ObserveRepair(now, now-packet.sendTime)
	if now < packet.nextRetransmissionTime || !s.controller.AllowRetransmission(now, len(packet.payload)+uplinkOverheadBytes) {
		return
	}
	// As in a browser, a request within a round trip of the last retransmission cannot have seen it.
	packet.nextRetransmissionTime = now + s.transport.checker.roundTripTime
	s.sendRTX(now, stream, sequence, packet)
}

func (s *sender) sendRTX(now time.Duration, stream *videoStream, sequence uint16, packet *outgoingPacket) {
	s.sendDuplicate(now, stream, sequence, packet, SendRepair)
}

func (s *sender) sendDuplicate(now time.Duration, stream *videoStream, sequence uint16, packet *outgoingPacket, reason SendReason) {
	var prefix [originalSequenceBytes]byte
	binary.BigEndian.PutUint16(prefix[:], sequence)
	datagramBytes := s.sendRTP(now, &stream.rtx, rtpheader.Header{Timestamp: packet.timestamp, Marker: packet.marker}, prefix[:], packet.payload)
	s.reportVideoPacket(stream, packet, datagramBytes, reason)
}

// sendRTP completes header and sends it with prefix and payload as the stream's next packet.
func (s *sender) sendRTP(now time.Duration, stream *rtpStream, header rtpheader.Header, prefix, payload []byte) (datagramBytes int) {
	t := s.transport
	extensionIDs := t.description.extensionIDs
	if ipBytes := len(prefix) + len(payload) + uplinkOverheadBytes; stream == &s.audio {
		// The answer accepts no transport-wide sequence number for the microphone.
		extensionIDs.TransportSequence = 0
		s.controller.RecordControlPacket(now, ipBytes)
	} else {
		extensionIDs.AudioLevel, header.TransportSequence = 0, s.controller.RecordSentPacket(now, ipBytes)
	}
	header.SSRC, header.PayloadType, header.SequenceNumber = stream.ssrc, stream.payloadType, uint16(stream.nextIndex)
	buffer := datagramBuffers.Get().(*datagramBuffer)
	packet := append(append(header.AppendUplink(buffer[:0], extensionIDs), prefix...), payload...)
	packet = t.outbound.SealRTP(packet, rtpheader.UplinkBytes, stream.nextIndex)
	if stream == &s.audio {
		s.audioHistory.storeDatagram(header.SequenceNumber, packet)
	}
	t.media.host.SendDatagram(t.remote, packet)
	datagramBuffers.Put(buffer)

	stream.nextIndex++
	stream.packetCount++
	stream.octetCount += uint32(len(payload))
	stream.lastSendTime = now
	if t.checker.lastMediaTime < t.checker.lastArrivalTime {
		t.media.scheduleTimer(now + signaling.MediaSilenceTimeout)
	}
	t.checker.lastMediaTime = now
	if s.reportDeadline == never {
		s.reportDeadline = now + videoReportInterval/4
		t.media.scheduleTimer(s.reportDeadline)
	}
	return len(packet)
}

func (s *sender) handleTransportFeedback(now time.Duration, packet []byte) {
	if s.controller.HandleFeedback(now, packet) == nil {
		s.transport.media.publisher.uplinkKbps = s.controller.EstimateKbps()
	}
}

func (s *sender) runTimers(now time.Duration) {
	m := s.transport.media
	if m.pollDeadline(now, s.pacingDeadline) {
		s.sendQueuedPackets(now)
	}
	if !m.pollDeadline(now, s.reportDeadline) {
		return
	}
	if now >= s.nextAudioReportTime && s.sendSenderReport(now, &s.audio, audioClockRate) {
		s.nextAudioReportTime = now + audioReportInterval
	}
	isBusy := s.audio.isActive(now)
	for index := range s.video {
		stream := &s.video[index]
		stream.expireHistory(now)
		isBusy = s.sendSenderReport(now, &stream.rtpStream, videoClockRate) || len(stream.packets) > 0 || isBusy
	}
	s.reportDeadline = never
	if isBusy {
		s.reportDeadline = now + s.getSenderReportInterval(now)
		m.scheduleTimer(s.reportDeadline)
	}
}

// sendSenderReport reports an active stream and returns whether it is one. The engine's
// clock stands in for NTP time, which RFC 3550 section 6.4.1 permits.
func (s *sender) sendSenderReport(now time.Duration, stream *rtpStream, clockRate int64) bool {
	if !stream.isActive(now) {
		return false
	}
	mapping := rtcppacket.ClockMapping{
		NTPTime:   rtcppacket.ConvertToNTP(now),
		Timestamp: stream.lastTimestamp + uint32((now-stream.lastTimestampTime).Microseconds()*clockRate/1e6),
	}
	buffer := datagramBuffers.Get().(*datagramBuffer)
	compound := rtcppacket.AppendSenderReport(buffer[:0], stream.ssrc, mapping, stream.packetCount, stream.octetCount)
	if reference := stream.referenceTime; reference != nil {
		compound = rtcppacket.AppendReferenceTimeReply(compound, stream.ssrc, reference.ssrc, reference.ntpTime, now-reference.arrivalTime)
		stream.referenceTime = nil
	}
	s.transport.sendRTCP(compound)
	datagramBuffers.Put(buffer)
	return true
}
