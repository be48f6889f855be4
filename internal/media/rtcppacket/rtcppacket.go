// Package rtcppacket reads and writes, without allocation, the RTCP packets that a
// forwarder uses besides transport-wide feedback (RFC 3550, RFC 3611, RFC 4585, RFC 5104).
package rtcppacket

import (
	"encoding/binary"
	"time"
)

// Kind identifies an RTCP packet.
type Kind uint8

// The kinds that SplitCompound distinguishes.
const (
	KindOther Kind = iota
	KindSenderReport
	KindNACK
	KindTransportFeedback
	// KindKeyframeRequest is a picture loss indication or a full intra request.
	KindKeyframeRequest
	KindBye
	// KindReferenceTime is an extended report that starts with a receiver reference time block.
	KindReferenceTime
	// KindReferenceTimeReply is an extended report that starts with a DLRR block, which answers KindReferenceTime.
	KindReferenceTimeReply
)

const (
	typeSenderReport      = 200
	typeReceiverReport    = 201
	typeBye               = 203
	typeTransportFeedback = 205
	typePayloadFeedback   = 206
	typeExtendedReport    = 207

	blockReferenceTime     = 4
	blockDLRR              = 5
	minExtendedReportBytes = 20

	formatNACK          = 1
	formatTransportWide = 15
	formatPictureLoss   = 1
	formatFullIntra     = 4
	formatApplication   = 15

	byeBytes            = 8
	feedbackHeaderBytes = 12
	// SenderReportBytes is the size that AppendSenderReport adds.
	SenderReportBytes = 28
)

// Packet is one packet of a compound packet.
type Packet struct {
	// Bytes is the whole packet, with its header.
	Bytes []byte
	// MediaSSRC is the stream that the packet describes or refers to.
	MediaSSRC uint32
	Kind      Kind
}

// SplitCompound returns the first packet of compound and the remainder. It
// returns false at the end, and if the packet is malformed.
func SplitCompound(compound []byte) (packet Packet, remainder []byte, ok bool) {
	if len(compound) < 4 || compound[0]>>6 != 2 {
		return Packet{}, nil, false
	}
	length := 4 + 4*int(binary.BigEndian.Uint16(compound[2:]))
	if length > len(compound) {
		return Packet{}, nil, false
	}
	packet.Bytes = compound[:length]
	format, packetType, ssrcOffset := compound[0]&0x1f, compound[1], 8
	switch {
	case packetType == typeBye && length >= byeBytes:
		packet.Kind, ssrcOffset = KindBye, 4
	case length < feedbackHeaderBytes:
	case packetType == typeTransportFeedback && format == formatTransportWide:
		packet.Kind = KindTransportFeedback
	case packetType == typeTransportFeedback && format == formatNACK:
		packet.Kind = KindNACK
	case packetType == typePayloadFeedback && format == formatPictureLoss:
		packet.Kind = KindKeyframeRequest
	case packetType == typePayloadFeedback && format == formatFullIntra && length > feedbackHeaderBytes:
		packet.Kind, ssrcOffset = KindKeyframeRequest, feedbackHeaderBytes
	case packetType == typeSenderReport && length >= SenderReportBytes:
		packet.Kind, ssrcOffset = KindSenderReport, 4
	case packetType == typeExtendedReport && length >= minExtendedReportBytes && compound[8] == blockReferenceTime:
		packet.Kind, ssrcOffset = KindReferenceTime, 4
	case packetType == typeExtendedReport && length >= minExtendedReportBytes && compound[8] == blockDLRR:
		packet.Kind, ssrcOffset = KindReferenceTimeReply, feedbackHeaderBytes
	}
	if packet.Kind != KindOther {
		packet.MediaSSRC = binary.BigEndian.Uint32(compound[ssrcOffset:])
	}
	return packet, compound[length:], true
}

// FindRemoteSSRC returns MediaSSRC if that belongs to the packet's receiver.
func (p Packet) FindRemoteSSRC() (ssrc uint32, isFound bool) {
	return p.MediaSSRC, p.Kind == KindNACK || p.Kind == KindTransportFeedback || p.Kind == KindKeyframeRequest || p.Kind == KindReferenceTimeReply
}

// IterateLostSequences yields the sequence numbers that a KindNACK packet requests.
func (p Packet) IterateLostSequences(yield func(uint16) bool) {
	for items := p.Bytes[feedbackHeaderBytes:]; len(items) >= 4; items = items[4:] {
		sequence := binary.BigEndian.Uint16(items)
		for mask := uint32(binary.BigEndian.Uint16(items[2:]))<<1 | 1; mask != 0; mask, sequence = mask>>1, sequence+1 {
			if mask&1 != 0 && !yield(sequence) {
				return
			}
		}
	}
}

// ClockMapping pairs a sender's wall clock with its RTP clock. Receivers synchronize audio and video by it.
type ClockMapping struct {
	NTPTime   uint64
	Timestamp uint32
}

// GetClockMapping returns the mapping in a KindSenderReport packet.
func (p Packet) GetClockMapping() ClockMapping {
	return ClockMapping{NTPTime: binary.BigEndian.Uint64(p.Bytes[8:]), Timestamp: binary.BigEndian.Uint32(p.Bytes[16:])}
}

func appendPacket(buffer []byte, format, packetType byte, words ...uint32) []byte {
	buffer = append(buffer, 0x80|format, packetType, 0, byte(len(words)))
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	return buffer
}

// AppendSenderReport appends a sender report with no report block.
func AppendSenderReport(buffer []byte, ssrc uint32, mapping ClockMapping, packetCount, octetCount uint32) []byte {
	return appendPacket(buffer, 0, typeSenderReport,
		ssrc, uint32(mapping.NTPTime>>32), uint32(mapping.NTPTime), mapping.Timestamp, packetCount, octetCount)
}

// AppendReceiverReport appends a receiver report that answers the sender report
// with ntpTime after delay, from which the sender computes its round-trip time.
// fractionLost is in units of 1/256. The cumulative loss is reported as zero: a browser would lower its
// rate for it, although transport-wide feedback tells it more about congestion.
func AppendReceiverReport(buffer []byte, senderSSRC, mediaSSRC uint32, fractionLost uint8, highestSequence uint32, ntpTime uint64, delay time.Duration) []byte {
	return appendPacket(buffer, 1, typeReceiverReport,
		senderSSRC, mediaSSRC, uint32(fractionLost)<<24, highestSequence, 0, uint32(ntpTime>>16), uint32(delay*65536/time.Second))
}

// ConvertToNTP returns clockTime in the 64-bit NTP format.
func ConvertToNTP(clockTime time.Duration) uint64 {
	return uint64(clockTime/time.Second)<<32 | uint64(clockTime%time.Second)<<32/uint64(time.Second)
}

// AppendReferenceTime appends a KindReferenceTime packet.
func AppendReferenceTime(buffer []byte, senderSSRC uint32, now time.Duration) []byte {
	ntpTime := ConvertToNTP(now)
	return appendPacket(buffer, 0, typeExtendedReport, senderSSRC, blockReferenceTime<<24|2, uint32(ntpTime>>32), uint32(ntpTime))
}

// GetReferenceTime returns the NTP time in a KindReferenceTime packet.
func (p Packet) GetReferenceTime() uint64 { return binary.BigEndian.Uint64(p.Bytes[12:]) }

// AppendReferenceTimeReply appends the answer, after delay, to the KindReferenceTime packet of remoteSSRC with ntpTime.
func AppendReferenceTimeReply(buffer []byte, senderSSRC, remoteSSRC uint32, ntpTime uint64, delay time.Duration) []byte {
	return appendPacket(buffer, 0, typeExtendedReport, senderSSRC, blockDLRR<<24|3, remoteSSRC, uint32(ntpTime>>16), uint32(ConvertToNTP(delay)>>16))
}

// AppendPictureLoss appends a request for a keyframe.
func AppendPictureLoss(buffer []byte, senderSSRC, mediaSSRC uint32) []byte {
	return appendPacket(buffer, formatPictureLoss, typePayloadFeedback, senderSSRC, mediaSSRC)
}

// AppendRateLimit appends a receiver estimated maximum bitrate (draft-alvestrand-rmcat-remb) of less than 2^18 kbps.
func AppendRateLimit(buffer []byte, senderSSRC, mediaSSRC, limitKbps uint32) []byte {
	const identifier, ssrcCount, exponent = 'R'<<24 | 'E'<<16 | 'M'<<8 | 'B', 1, 10
	return appendPacket(buffer, formatApplication, typePayloadFeedback,
		senderSSRC, 0, identifier, ssrcCount<<24|exponent<<18|limitKbps*1000>>exponent, mediaSSRC)
}

// AppendNACK appends a request for the ascending extended sequence numbers, in at most 12 + 4*len(sequences) bytes.
func AppendNACK(buffer []byte, senderSSRC, mediaSSRC uint32, sequences []uint32) []byte {
	start := len(buffer)
	buffer = appendPacket(buffer, formatNACK, typeTransportFeedback, senderSSRC, mediaSSRC)
	for len(sequences) > 0 {
		first, mask := sequences[0], uint32(0)
		for sequences = sequences[1:]; len(sequences) > 0 && sequences[0]-first-1 < 16; sequences = sequences[1:] {
			mask |= 1 << (sequences[0] - first - 1)
		}
		buffer = binary.BigEndian.AppendUint32(buffer, first<<16|mask)
	}
	binary.BigEndian.PutUint16(buffer[start+2:], uint16((len(buffer)-start)/4-1))
	return buffer
}
