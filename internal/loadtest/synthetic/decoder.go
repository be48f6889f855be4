package synthetic

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/prefetch"
)

// ipOverheadBytes is the IPv4 and UDP header size.
const ipOverheadBytes = 28

// Picture is a completely received picture: every packet from the lowest needed layer up to the end marker.
type Picture struct {
	CaptureTime                 time.Duration
	FirstPosition, LastPosition signaling.Position
	SourceID                    signaling.SourceID
	Number                      uint32
	// PayloadBytes excludes descriptors. IPBytes counts each delivered packet with its padding.
	PayloadBytes, IPBytes int
	PacketCount           int
	// Layer is the highest received layer, and SentLayerCount the number that the sender encoded.
	Layer, SentLayerCount uint8
	Keyframe              bool
	// Corrupt means that a checksum failed, or that a stamp contradicts its packet's headers.
	Corrupt bool
	// Decodable means that the picture is not corrupt and every layer's reference was decoded.
	// If it is false, a browser requests a keyframe.
	Decodable bool
}

// Decoder models the video decoders of one session. The zero value is ready for use.
type Decoder struct {
	// slots is indexed by receive slot. As in a browser, each slot has its own decoder.
	slots []slotDecoder
}

type slotDecoder struct {
	picture Picture
	// nextLayer and nextPacketIndex name the packet that continues picture, if isAssembling.
	nextPacketIndex       uint16
	firstLayer, nextLayer uint8
	isAssembling          bool
	// The next picture can refer only to the last decodable one, or to the last of the lowest temporal layer.
	referenceSource                          signaling.SourceID
	referenceNumber, temporalBaseNumber      uint32
	referenceFirstLayer, referenceLayerCount uint8
}

// ListWorkingSet adds the memory that DecodePacket uses to list.
func (d *Decoder) ListWorkingSet(list *prefetch.List) { prefetch.AddSlice(list, d.slots) }

// DecodePacket takes a delivered packet and returns the picture that it completes, or nil.
// The picture is valid until the next call. Audio is ignored.
func (d *Decoder) DecodePacket(_ time.Duration, packet *client.Packet) *Picture {
	if packet.IsAudio() {
		return nil
	}
	for len(d.slots) <= int(packet.Slot) {
		d.slots = append(d.slots, slotDecoder{})
	}
	return d.slots[packet.Slot].decodePacket(packet)
}

func (s *slotDecoder) decodePacket(packet *client.Packet) *Picture {
	stamp, _ := ParseStamp(packet.Data)
	picture := &s.picture
	if packet.StartOfFrame && (packet.Layer == 0 || stamp.Independent && (!s.isAssembling || stamp.Number != picture.Number)) {
		s.isAssembling, s.firstLayer, s.nextLayer, s.nextPacketIndex = true, packet.Layer, packet.Layer, 0
		*picture = Picture{
			CaptureTime: stamp.CaptureTime, FirstPosition: packet.Position, SourceID: packet.SourceID, Number: stamp.Number,
			SentLayerCount: stamp.SentLayerCount, Keyframe: stamp.Keyframe, Decodable: true,
		}
	}
	if !s.isAssembling {
		return nil
	}
	if !isConsistent(&stamp, packet) {
		picture.Corrupt = true
	} else if !picture.Corrupt && !s.continuePicture(&stamp, packet) {
		s.isAssembling = false
		return nil
	}
	picture.PayloadBytes += len(packet.Data) + int(packet.OmittedBytes)
	picture.IPBytes += int(packet.DatagramBytes) + ipOverheadBytes
	picture.PacketCount++
	if !packet.EndOfPicture {
		return nil
	}
	s.isAssembling = false
	picture.LastPosition, picture.Layer = packet.Position, packet.Layer
	picture.Decodable = picture.Decodable && !picture.Corrupt && (picture.Keyframe || picture.Layer >= s.referenceFirstLayer)
	if picture.Decodable {
		s.referenceFirstLayer = s.firstLayer
		s.referenceSource, s.referenceNumber, s.referenceLayerCount = picture.SourceID, picture.Number, picture.Layer+1
		if picture.Keyframe || int(stamp.ReferenceDistance) == len(temporalPattern) {
			s.temporalBaseNumber = picture.Number
		}
	}
	return picture
}

// TrimToStamp verifies the checksum of packet and, only if it is correct, removes the data after the
// stamp. A Decoder gives the same result for the trimmed packet, which is cheaper to queue.
func TrimToStamp(packet *client.Packet) {
	if VerifyChecksum(packet.Data) {
		packet.Data, packet.OmittedBytes = packet.Data[:StampBytes], uint16(len(packet.Data)-StampBytes)
	}
}

// isConsistent reports whether a packet is intact and its headers say what its sender wrote.
func isConsistent(stamp *Stamp, packet *client.Packet) bool {
	isIntact := packet.OmittedBytes > 0 || VerifyChecksum(packet.Data)
	return isIntact && stamp.MemberIndex == packet.SourceID.GetMemberIndex()&(1<<24-1) &&
		stamp.Layer == packet.Layer && packet.StartOfFrame == (stamp.PacketIndex == 0) &&
		packet.EndOfFrame == (stamp.PacketIndex+1 == stamp.PacketCount) && (packet.EndOfFrame || !packet.EndOfPicture)
}

// continuePicture returns false if a packet is missing before this one.
func (s *slotDecoder) continuePicture(stamp *Stamp, packet *client.Packet) bool {
	picture := &s.picture
	if packet.SourceID != picture.SourceID || stamp.Number != picture.Number || stamp.Layer != s.nextLayer || stamp.PacketIndex != s.nextPacketIndex {
		return false
	}
	s.nextPacketIndex++
	if packet.EndOfFrame {
		s.nextLayer, s.nextPacketIndex = s.nextLayer+1, 0
	}
	number := picture.Number - uint32(max(stamp.ReferenceDistance, 1))
	hasReference := s.referenceSource == picture.SourceID && (number == s.referenceNumber || number == s.temporalBaseNumber) && stamp.Layer < s.referenceLayerCount
	if !stamp.Keyframe && !hasReference {
		picture.Decodable = false
	}
	return true
}
