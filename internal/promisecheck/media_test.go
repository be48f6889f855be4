package promisecheck

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	pictureInterval = time.Second / 15
	frameBytes      = 300
)

// stamp starts every frame. A frame fits in one packet.
type stamp struct {
	MeetingNumber, SessionNumber uint32
	// Number counts the source's pictures or audio frames. KeyframeNumber is that of the last keyframe.
	Number, KeyframeNumber uint32
	CaptureTime            time.Duration
	Kind                   signaling.SourceKind
	Layer                  uint8
}

func (s stamp) encodeFrame() []byte {
	frame := make([]byte, frameBytes)
	_, _ = binary.Encode(frame, binary.BigEndian, s) // The frame is longer than the stamp.
	return frame
}

type streamKey struct {
	publisher *session
	kind      signaling.SourceKind
}

// stream is what a session received from one source.
type stream struct {
	// lastPacket is the last delivered packet, and lastPicture the last one that ended a picture.
	lastPacket, lastPicture stamp
	// transportID is that of lastPacket.
	transportID uint16
	// lastCaptureTime is that of the newest packet that arrived, before the client's filter.
	lastCaptureTime time.Duration
}

// publishMedia sends one picture and one audio frame, whatever the roster permits.
func (s *session) publishMedia(now time.Duration) {
	frame := stamp{MeetingNumber: s.meeting.number, SessionNumber: s.number, Number: s.lastSent.Number + 1, KeyframeNumber: s.lastSent.KeyframeNumber, CaptureTime: now}
	// The loudest member is one without permission, so that a forwarder that accepted its audio would select it.
	level := uint8(30)
	if s.participantID == mutedID || s.role == signaling.RoleViewer {
		level = 5
	}
	_ = s.engine.PublishAudio(now, client.AudioFrame{Data: frame.encodeFrame(), Timestamp: 3200 * frame.Number, Level: level})
	target := s.engine.GetEncoderTarget(now, signaling.SourceCamera)
	picture := client.Picture{Timestamp: 6000 * frame.Number, Width: 1280, Height: 720}
	if picture.Keyframe = target.KeyframeRequired || target.KeyframeRequested; picture.Keyframe {
		frame.KeyframeNumber = frame.Number
	}
	for layer := range uint8(signaling.LayerCount) {
		frame.Kind, frame.Layer = signaling.SourceCamera, layer
		picture.Frames = append(picture.Frames, frame.encodeFrame())
	}
	_ = s.engine.PublishPicture(now, signaling.SourceCamera, &picture) // It fails while there is no transport.
	s.lastSent = frame
}

// identifyPacket returns a nil stream unless the packet comes from the member that its source ID names.
func (s *session) identifyPacket(packet *client.Packet) (frame stamp, key streamKey, received *stream) {
	m := s.meeting
	_, err := binary.Decode(packet.Data, binary.BigEndian, &frame)
	if err != nil || len(packet.Data) != frameBytes || frame.MeetingNumber != m.number || int(frame.SessionNumber) >= len(m.sessions) {
		m.reportViolation("foreign packet", "%v received %+v in %d bytes", s, frame, len(packet.Data))
		return frame, key, nil
	}
	key = streamKey{m.sessions[frame.SessionNumber], frame.Kind}
	if packet.SourceID != signaling.MakeSourceID(key.publisher.memberIndex, frame.Kind) {
		m.reportViolation("wrong source", "%v received kind %d of %v as source %d", s, frame.Kind, key.publisher, packet.SourceID)
		return frame, key, nil
	}
	if s.streams[key] == nil {
		s.streams[key] = &stream{}
	}
	return frame, key, s.streams[key]
}

// ObserveArrival implements client.Observer.
func (s *session) ObserveArrival(now time.Duration, packet *client.Packet) {
	if packet.IsAudio() && packet.Retransmission && packet.Data == nil {
		// The engine omits the content of a redundant frame that follows no loss. Its packet is reported next.
		return
	}
	frame, key, received := s.identifyPacket(packet)
	if received == nil {
		return
	}
	m := s.meeting
	if m.packetCount++; key.publisher.forwarder != s.forwarder {
		m.relayedPacketCount++
	}
	received.lastCaptureTime = max(received.lastCaptureTime, frame.CaptureTime)
	if m.isStale(packet.Forwarder, frame.CaptureTime) {
		m.reportViolation("stale forwarder", "%v received a packet captured at %v from forwarder %d at %v", s, frame.CaptureTime, packet.Forwarder, now)
	}
	if key.publisher.lessonID != s.lessonID {
		m.reportViolation("packet of another lesson", "%v is in lesson %d and received a packet of %v at %v", s, s.lessonID, key.publisher, now)
	}
	isAudio := frame.Kind == signaling.SourceMicrophone
	// A browser would display these pictures again. Only the Go client can discard them by their position.
	if !isAudio && !packet.Retransmission && s.transportCount == 1 && packet.TransportID > received.transportID && frame.Number < received.lastPicture.Number {
		m.reportViolation("replay after re-homing", "%v got picture %d of %v after %d at %v", s, frame.Number, key.publisher, received.lastPicture.Number, now)
	}
	if key.publisher.role == signaling.RoleViewer || isAudio && key.publisher.participantID == mutedID {
		m.reportViolation("forbidden source", "%v received kind %d of %v at %v", s, frame.Kind, key.publisher, now)
	}
}

// DeliverPacket implements client.Observer.
func (s *session) DeliverPacket(now time.Duration, packet *client.Packet) {
	frame, key, received := s.identifyPacket(packet)
	if received == nil {
		return
	}
	m := s.meeting
	if last := received.lastPacket; frame.Number < last.Number || frame.Number == last.Number && frame.Layer <= last.Layer {
		m.reportViolation("out of order", "%v got %+v after %+v", s, frame, last)
	}
	if !slices.Contains(m.assignments[s.epoch].forwarders, packet.Forwarder) {
		m.reportViolation("accepted stale packet", "%v accepted a packet of forwarder %d in epoch %d", s, packet.Forwarder, s.epoch)
	}
	received.lastPacket, received.transportID = frame, packet.TransportID
	if !packet.EndOfPicture {
		return
	}
	if last := received.lastPicture; last.Number != 0 && frame.Layer != last.Layer && frame.KeyframeNumber <= last.Number {
		m.reportViolation("switch without a keyframe", "%v got %+v of %v after %+v at %v", s, frame, key.publisher, last, now)
	}
	received.lastPicture = frame
}

// measureExposure returns the longest time after the acknowledgement of a mute or of the end of a session
// in which the servers still forwarded what that forbids. getDuration gives the length of a period.
func (m *meeting) measureExposure(getDuration func(start, end time.Duration) time.Duration) (longest time.Duration, cause *request) {
	for _, acknowledged := range m.requests {
		for _, receiver := range m.sessions {
			for key, received := range receiver.streams {
				isForbidden := acknowledged.endsSession(receiver) || acknowledged.endsSession(key.publisher) ||
					key.kind == signaling.SourceMicrophone && acknowledged.isAction(key.publisher.participantID, signaling.ActionMute) &&
						acknowledged.version > key.publisher.join.version
				if !isForbidden {
					continue
				}
				if duration := getDuration(acknowledged.endTime, received.lastCaptureTime); duration > longest {
					longest, cause = duration, acknowledged
				}
			}
		}
	}
	return longest, cause
}

func (r *request) endsSession(s *session) bool {
	return r.version > s.join.version && r.isAction(s.participantID, signaling.ActionRemove, signaling.ActionBan)
}

func (m *meeting) checkExposure(getFaultFreeDuration func(start, end time.Duration) time.Duration) {
	if exposure, cause := m.measureExposure(getFaultFreeDuration); exposure > maxExposure {
		m.reportViolation("moderation not enforced", "media flowed for %v after %+v at %v", exposure, *cause.message.Moderate, cause.endTime)
	}
}
