// Package relay defines the messages that carry a source from one event loop to
// another, within a forwarder or between forwarders, and their encryption.
//
// A subscription is soft state: the receiver repeats it, and the sender drops
// it when it is no longer repeated. No message needs to be delivered reliably.
package relay

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// Kind is the type of a Message.
type Kind uint8

const (
	// KindMedia carries one log entry downstream. With no payload it says that the entry will not be relayed.
	KindMedia Kind = iota + 1
	// KindSubscribe travels upstream. It creates, changes, refreshes or ends a subscription.
	KindSubscribe
	// KindStatus answers KindSubscribe.
	KindStatus
	// KindRepair travels upstream and requests missing entries.
	KindRepair
	// KindInactive answers KindSubscribe for a stream that the sender does not forward. It has no body.
	KindInactive
)

// MaxRepairCount bounds the sequence numbers of one KindRepair message.
const MaxRepairCount = 64

const (
	headerBytes    = 15
	mediaBytes     = 14
	subscribeBytes = 14
	statusBytes    = 24
)

// The flags of a KindMedia message.
const (
	markerFlag = 1 << iota
	independentFlag
	// From soundStepShift on, the flags of audio have the high byte of its rtpheader.UplinkState. If that is not zero,
	// the low byte replaces CarriedLayer. An older forwarder ignores both in audio, and passes on a state of zero.
	soundStepShift = iota
)

// ErrMalformed means that a message is truncated or has a field out of range.
var ErrMalformed = errors.New("relay: message is truncated or has a field out of range")

// MeetingKey is the fixed-size name of a meeting in messages.
type MeetingKey uint64

// ComputeMeetingKey returns the key of the meeting with the ID.
func ComputeMeetingKey(meetingID string) MeetingKey {
	digest := sha256.Sum256([]byte(meetingID))
	return MeetingKey(binary.BigEndian.Uint64(digest[:]))
}

// StreamID names one source on one transport of its publisher.
type StreamID struct {
	SourceID   uint32
	Generation uint16
}

// Subscription is the body of KindSubscribe.
type Subscription struct {
	// LayerCount is the number of layers to relay. Zero ends the subscription.
	LayerCount uint8
	// KeyframePriority is the pending request of all viewers downstream.
	KeyframePriority keyframe.Priority
	// KeyframeEnd is one more than the sequence number of the newest keyframe downstream, or zero.
	KeyframeEnd uint32
	// KeyframeRecoveryDelay is the time until every viewer of a screen downstream can take another keyframe.
	KeyframeRecoveryDelay time.Duration
	// Room is where the subscriber believes the publisher to be. The encoding omits the main room.
	Room uint8
}

// Message is a decoded message. Only the body field of its Kind is meaningful.
type Message struct {
	Kind    Kind
	Meeting MeetingKey
	Stream  StreamID

	// Packet has the RTP header fields, Layer, CarriedLayer, ArrivalTime and Payload, and for audio the uplink state.
	Packet       packetlog.Packet
	Subscription Subscription
	ClockMapping rtcppacket.ClockMapping
	// NextSequence, in KindStatus, follows the newest entry of a screen's log on the publisher's loop, as of NextSequenceAge ago.
	// It is zero if the sender does not know it.
	NextSequence    uint32
	NextSequenceAge time.Duration
	// Room, in KindStatus, is that of the media which follows. HasRoom is false before a meeting's first breakout room, and from an older forwarder.
	Room      uint8
	HasRoom   bool
	Sequences []uint32
}

// Append encodes the message. A packet's ArrivalTime travels as its age at now.
func (m *Message) Append(buffer []byte, now time.Duration) []byte {
	order := binary.BigEndian
	buffer = order.AppendUint64(append(buffer, byte(m.Kind)), uint64(m.Meeting))
	buffer = order.AppendUint16(order.AppendUint32(buffer, m.Stream.SourceID), m.Stream.Generation)
	switch m.Kind {
	case KindMedia:
		packet, flags := &m.Packet, byte(0)
		if packet.Marker {
			flags |= markerFlag
		}
		if packet.IsIndependent {
			flags |= independentFlag
		}
		carriedLayer := packet.CarriedLayer
		if state := packet.GetUplinkState(); state != 0 && signaling.SourceID(m.Stream.SourceID).GetKind() == signaling.SourceMicrophone {
			carriedLayer, flags = byte(state), flags|byte(state>>8)<<soundStepShift
		}
		buffer = order.AppendUint32(order.AppendUint32(buffer, packet.Sequence), packet.Timestamp)
		buffer = order.AppendUint16(buffer, uint16(min(max(now-packet.ArrivalTime, 0), time.Minute).Milliseconds()))
		buffer = append(append(buffer, packet.Layer, carriedLayer, packet.AudioLevel, flags), packet.Payload...)
	case KindSubscribe:
		buffer = append(buffer, m.Subscription.LayerCount, byte(m.Subscription.KeyframePriority))
		buffer = order.AppendUint32(buffer, m.Subscription.KeyframeEnd)
		buffer = order.AppendUint64(buffer, uint64(m.Subscription.KeyframeRecoveryDelay))
		if m.Subscription.Room != 0 {
			buffer = append(buffer, m.Subscription.Room)
		}
	case KindStatus:
		buffer = order.AppendUint32(order.AppendUint64(buffer, m.ClockMapping.NTPTime), m.ClockMapping.Timestamp)
		buffer = order.AppendUint64(order.AppendUint32(buffer, m.NextSequence), uint64(m.NextSequenceAge))
		if m.HasRoom {
			buffer = append(buffer, m.Room)
		}
	case KindRepair:
		for _, sequence := range m.Sequences {
			buffer = order.AppendUint32(buffer, sequence)
		}
	}
	return buffer
}

func parseMeetingKey(encoded []byte) MeetingKey {
	return MeetingKey(binary.BigEndian.Uint64(encoded[1:]))
}

// Parse decodes a message that was received at now. Packet.Payload refers to encoded.
func (m *Message) Parse(encoded []byte, now time.Duration) error {
	if len(encoded) < headerBytes {
		return ErrMalformed
	}
	order, body := binary.BigEndian, encoded[headerBytes:]
	m.Kind, m.Meeting = Kind(encoded[0]), parseMeetingKey(encoded)
	m.Stream = StreamID{SourceID: order.Uint32(encoded[9:]), Generation: order.Uint16(encoded[13:])}
	switch {
	case m.Kind == KindMedia && len(body) >= mediaBytes:
		m.Packet = packetlog.Packet{
			Sequence:      order.Uint32(body),
			Timestamp:     order.Uint32(body[4:]),
			ArrivalTime:   now - time.Duration(order.Uint16(body[8:]))*time.Millisecond,
			Layer:         body[10],
			CarriedLayer:  body[11],
			AudioLevel:    body[12],
			Marker:        body[13]&markerFlag != 0,
			IsIndependent: body[13]&independentFlag != 0,
			Payload:       body[mediaBytes:],
		}
		if soundStep := body[13] >> soundStepShift; soundStep != 0 {
			m.Packet.SetUplinkState(rtpheader.UplinkState(soundStep)<<8 | rtpheader.UplinkState(body[11]))
			m.Packet.CarriedLayer = packetlog.TopLayer
		}
	case m.Kind == KindSubscribe && len(body) >= subscribeBytes &&
		body[0] <= packetlog.LayerCount && keyframe.Priority(body[1]) <= keyframe.PriorityUrgent:
		m.Subscription = Subscription{body[0], keyframe.Priority(body[1]), order.Uint32(body[2:]), time.Duration(order.Uint64(body[6:])), 0}
		if len(body) > subscribeBytes {
			m.Subscription.Room = body[subscribeBytes]
		}
	case m.Kind == KindStatus && len(body) >= statusBytes:
		m.ClockMapping = rtcppacket.ClockMapping{NTPTime: order.Uint64(body), Timestamp: order.Uint32(body[8:])}
		m.NextSequence, m.NextSequenceAge = order.Uint32(body[12:]), time.Duration(order.Uint64(body[16:]))
		if m.Room, m.HasRoom = 0, len(body) > statusBytes; m.HasRoom {
			m.Room = body[statusBytes]
		}
	case m.Kind == KindRepair && len(body) <= 4*MaxRepairCount:
		for m.Sequences = m.Sequences[:0]; len(body) >= 4; body = body[4:] {
			m.Sequences = append(m.Sequences, order.Uint32(body))
		}
	case m.Kind == KindInactive:
	default:
		return ErrMalformed
	}
	return nil
}
