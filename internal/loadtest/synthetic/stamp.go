// Package synthetic produces and checks test media. Its pictures have the sizes and
// the reference structure of VP9 L3T1, L3T3 or their _KEY modes, but no image. Every packet starts with a Stamp,
// so a receiver can judge it without trusting any header that a forwarder writes.
package synthetic

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/opus"
)

// StampBytes is the encoded size of a Stamp and its checksum, and so the smallest packet.
const StampBytes = 26

const (
	checksumBytes   = 4
	flagKeyframe    = 1 << 0
	flagIndependent = 1 << 1
	// The flags hold ReferenceDistance from bit distanceShift on.
	distanceShift = 2
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Stamp is the sender's own description of a packet.
type Stamp struct {
	CaptureTime time.Duration
	// Number counts the source's encoded pictures or audio frames from 1, across transports.
	Number uint32
	// PacketIndex is the packet's index among the PacketCount packets of its layer.
	PacketIndex, PacketCount uint16
	// MemberIndex holds the low 24 bits of the sender's member index.
	MemberIndex uint32
	Layer       uint8
	// SentLayerCount is the number of layers that the sender encoded for this picture.
	SentLayerCount uint8
	// Keyframe is false if each layer refers to the same layer of the previous picture.
	Keyframe bool
	// Independent means that the frame does not refer to the layer below.
	Independent bool
	// ReferenceDistance is 0 without temporal layers, and otherwise the number of pictures back to the reference.
	ReferenceDistance uint8
}

// writeTo writes the stamp to the start of data, with a checksum of all of data.
func (s *Stamp) writeTo(data []byte) {
	flags := s.ReferenceDistance << distanceShift
	if s.Keyframe {
		flags |= flagKeyframe
	}
	if s.Independent {
		flags |= flagIndependent
	}
	binary.BigEndian.PutUint64(data[4:], uint64(s.CaptureTime))
	binary.BigEndian.PutUint32(data[12:], s.Number)
	binary.BigEndian.PutUint16(data[16:], s.PacketIndex)
	binary.BigEndian.PutUint16(data[18:], s.PacketCount)
	binary.BigEndian.PutUint32(data[20:], s.MemberIndex<<8|uint32(flags))
	data[24], data[25] = s.Layer, s.SentLayerCount
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[checksumBytes:], checksumTable))
}

// ParseStamp reads the stamp of a packet's data, without verifying its checksum. It returns false if data is too short.
func ParseStamp(data []byte) (Stamp, bool) {
	if len(data) < StampBytes {
		return Stamp{}, false
	}
	return Stamp{
		CaptureTime:       time.Duration(binary.BigEndian.Uint64(data[4:])),
		Number:            binary.BigEndian.Uint32(data[12:]),
		PacketIndex:       binary.BigEndian.Uint16(data[16:]),
		PacketCount:       binary.BigEndian.Uint16(data[18:]),
		MemberIndex:       binary.BigEndian.Uint32(data[20:]) >> 8,
		Keyframe:          data[23]&flagKeyframe != 0,
		Independent:       data[23]&flagIndependent != 0,
		ReferenceDistance: data[23] >> distanceShift,
		Layer:             data[24],
		SentLayerCount:    data[25],
	}, true
}

// VerifyChecksum reports whether data is a whole synthetic packet, as it was sent.
func VerifyChecksum(data []byte) bool {
	return len(data) >= StampBytes && binary.BigEndian.Uint32(data) == crc32.Checksum(data[checksumBytes:], checksumTable)
}

// IterateStamps yields the stamp of a video packet's data, or that of each intact frame of an audio packet's.
func IterateStamps(data []byte, isAudio bool) iter.Seq[Stamp] {
	return func(yield func(Stamp) bool) {
		if !isAudio {
			if stamp, isSynthetic := ParseStamp(data); isSynthetic {
				yield(stamp)
			}
			return
		}
		for frame := range opus.IterateFrames(data) {
			if stamp, _ := ParseStamp(frame); VerifyChecksum(frame) && !yield(stamp) {
				return
			}
		}
	}
}
