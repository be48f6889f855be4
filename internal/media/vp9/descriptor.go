// Package vp9 parses, writes and rewrites the VP9 RTP payload descriptor (RFC 9628) without allocation.
package vp9

import (
	"encoding/binary"
	"errors"
	"slices"
)

// MaxSpatialLayerCount is the number of spatial layers that a descriptor can name.
const MaxSpatialLayerCount = 8

// PictureIDMask covers the 15 bits of a picture ID.
const PictureIDMask = 0x7fff

// Bits of the descriptor's first byte.
const (
	flagPictureID    = 0x80 // I
	flagInterPicture = 0x40 // P
	flagLayerIndexes = 0x20 // L
	flagFlexible     = 0x10 // F
	flagStartOfFrame = 0x08 // B
	flagEndOfFrame   = 0x04 // E
	flagStructure    = 0x02 // V
	flagNotReference = 0x01 // Z

	flagLongPictureID = 0x80 // M, in the second byte
	maxReferenceCount = 3
)

// ErrMalformed means that a payload ends inside its descriptor or lists more than three references.
var ErrMalformed = errors.New("vp9: payload descriptor is truncated or malformed")

// Resolution is the size of one spatial layer in pixels.
type Resolution struct{ Width, Height uint16 }

// Descriptor is a decoded payload descriptor. A picture has one frame per spatial layer.
type Descriptor struct {
	PictureID     uint16
	SpatialLayer  uint8
	TemporalLayer uint8
	// TemporalBaseIndex is TL0PICIDX, which only non-flexible mode has.
	TemporalBaseIndex uint8
	// ReferenceDistance is the first P_DIFF of a flexible-mode predicted frame, else zero.
	ReferenceDistance uint8

	StartOfFrame, EndOfFrame bool
	// InterPicturePredicted is false in every frame of a keyframe picture.
	InterPicturePredicted bool
	// InterLayerPredicted reports that the frame refers to the next lower layer of its picture.
	InterLayerPredicted bool
	// NotReferencedByUpperLayer reports that no higher layer of the picture refers to the frame.
	NotReferencedByUpperLayer bool

	// SpatialLayerCount is nonzero if the packet carries a scalability structure.
	SpatialLayerCount uint8
	// Resolutions has SpatialLayerCount entries, which are zero if the structure omits them.
	Resolutions [MaxSpatialLayerCount]Resolution
}

// IsKeyframeStart reports whether the packet is the first one of a keyframe picture.
func (d *Descriptor) IsKeyframeStart() bool {
	return d.StartOfFrame && !d.InterPicturePredicted && d.SpatialLayer == 0
}

// byteReader reads zeros beyond the end of data; the caller checks offset once at the end.
type byteReader struct {
	data   []byte
	offset int
}

func (r *byteReader) readByte() byte {
	r.offset++
	if r.offset > len(r.data) {
		return 0
	}
	return r.data[r.offset-1]
}

func (r *byteReader) readUint16() uint16 { return uint16(r.readByte())<<8 | uint16(r.readByte()) }

// Parse decodes the descriptor at the start of an RTP payload and returns its size.
func (d *Descriptor) Parse(payload []byte) (int, error) {
	reader := byteReader{data: payload}
	flags := reader.readByte()
	*d = Descriptor{
		StartOfFrame:              flags&flagStartOfFrame != 0,
		EndOfFrame:                flags&flagEndOfFrame != 0,
		InterPicturePredicted:     flags&flagInterPicture != 0,
		NotReferencedByUpperLayer: flags&flagNotReference != 0,
	}
	if flags&flagPictureID != 0 {
		if d.PictureID = uint16(reader.readByte()); d.PictureID&flagLongPictureID != 0 {
			d.PictureID = (d.PictureID<<8 | uint16(reader.readByte())) & PictureIDMask
		}
	}
	if flags&flagLayerIndexes != 0 {
		indexes := reader.readByte()
		d.TemporalLayer, d.SpatialLayer, d.InterLayerPredicted = indexes>>5, indexes>>1&7, indexes&1 != 0
		if flags&flagFlexible == 0 {
			d.TemporalBaseIndex = reader.readByte()
		}
	}
	if flags&flagFlexible != 0 && d.InterPicturePredicted && !d.parseReferences(&reader) {
		return 0, ErrMalformed
	}
	if flags&flagStructure != 0 {
		d.parseStructure(&reader)
	}
	if reader.offset > len(payload) {
		return 0, ErrMalformed
	}
	return reader.offset, nil
}

func (d *Descriptor) parseReferences(reader *byteReader) bool {
	for index := range maxReferenceCount {
		reference := reader.readByte()
		if index == 0 {
			d.ReferenceDistance = reference >> 1
		}
		if reference&1 == 0 {
			return true
		}
	}
	return false
}

func (d *Descriptor) parseStructure(reader *byteReader) {
	const flagResolutions, flagPictureGroup = 0x10, 0x08
	header := reader.readByte()
	d.SpatialLayerCount = header>>5 + 1
	if header&flagResolutions != 0 {
		for layer := range d.SpatialLayerCount {
			d.Resolutions[layer] = Resolution{Width: reader.readUint16(), Height: reader.readUint16()}
		}
	}
	if header&flagPictureGroup != 0 {
		for range reader.readByte() {
			referenceCount := int(reader.readByte() >> 2 & 3)
			reader.offset += referenceCount
		}
	}
}

// Append writes the descriptor as Chromium does for layered VP9: flexible mode,
// a 15-bit picture ID and layer indexes. A predicted frame has one reference, at
// ReferenceDistance or else 1. The size is 4 bytes, plus 1 for a predicted frame,
// plus 1 + 4*SpatialLayerCount with a scalability structure.
func (d *Descriptor) Append(buffer []byte) []byte {
	flags := flagPictureID | flagLayerIndexes | flagFlexible |
		selectFlag(d.InterPicturePredicted, flagInterPicture) |
		selectFlag(d.StartOfFrame, flagStartOfFrame) |
		selectFlag(d.EndOfFrame, flagEndOfFrame) |
		selectFlag(d.SpatialLayerCount > 0, flagStructure) |
		selectFlag(d.NotReferencedByUpperLayer, flagNotReference)
	buffer = append(buffer, flags, flagLongPictureID|byte(d.PictureID>>8), byte(d.PictureID),
		d.TemporalLayer<<5|d.SpatialLayer&7<<1|selectFlag(d.InterLayerPredicted, 1))
	if d.InterPicturePredicted {
		buffer = append(buffer, max(d.ReferenceDistance, 1)<<1)
	}
	if d.SpatialLayerCount > 0 {
		buffer = append(buffer, (d.SpatialLayerCount-1)<<5|0x10)
		for _, resolution := range d.Resolutions[:d.SpatialLayerCount] {
			buffer = binary.BigEndian.AppendUint16(buffer, resolution.Width)
			buffer = binary.BigEndian.AppendUint16(buffer, resolution.Height)
		}
	}
	return buffer
}

func selectFlag(condition bool, flag byte) byte {
	if condition {
		return flag
	}
	return 0
}

// OffsetIndexes adds offsets in place to the picture ID and to TL0PICIDX, where
// present. The payload must have passed Parse.
func OffsetIndexes(payload []byte, pictureIDOffset uint16, temporalBaseOffset uint8) {
	flags, next := payload[0], 1
	if flags&flagPictureID != 0 {
		if payload[1]&flagLongPictureID != 0 {
			binary.BigEndian.PutUint16(payload[1:], (binary.BigEndian.Uint16(payload[1:])+pictureIDOffset)|flagLongPictureID<<8)
			next = 3
		} else {
			payload[1] = (payload[1] + byte(pictureIDOffset)) &^ flagLongPictureID
			next = 2
		}
	}
	if flags&(flagLayerIndexes|flagFlexible) == flagLayerIndexes {
		payload[next+1] += temporalBaseOffset
	}
}

// AddLayerIndexes gives a flexible-mode payload without layer indexes those of the base layer.
// It works in place if payload has spare capacity, and returns any other payload unchanged.
//
// Chromium omits the indexes while it sends one layer, and adds layers without a keyframe.
// Its receiver resolves references differently with and without indexes, so it would stall there.
func AddLayerIndexes(payload []byte) []byte {
	const pictureIDEnd = 3
	if len(payload) < pictureIDEnd || payload[1]&flagLongPictureID == 0 ||
		payload[0]&(flagPictureID|flagFlexible|flagLayerIndexes) != flagPictureID|flagFlexible {
		return payload
	}
	payload[0] |= flagLayerIndexes
	return slices.Insert(payload, pictureIDEnd, 0)
}
