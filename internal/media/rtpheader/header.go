// Package rtpheader reads and writes RTP headers without allocation, including
// the 32-byte layout of the packets that a forwarder sends to a viewer.
package rtpheader

import (
	"encoding/binary"
	"errors"
)

const (
	// MinBytes is the size of a header with no CSRC and no extension.
	MinBytes = 12
	// DownlinkBytes is the size of the header that PutDownlink writes.
	DownlinkBytes = 32
	// UplinkBytes is the size of the header that AppendUplink writes.
	UplinkBytes = 24
	// UplinkStateBytes is what PutUplinkState needs after DownlinkBytes.
	UplinkStateBytes = 4
	// MaxPaddingBytes is the most padding that one RTP packet can carry.
	MaxPaddingBytes = 255
	// SilentLevel is the AudioLevel of digital silence.
	SilentLevel = 127

	versionBits      = 0x80
	flagPadding      = 0x20
	flagExtension    = 0x10
	flagMarker       = 0x80
	oneByteProfile   = 0xbede
	twoByteProfile   = 0x1000
	oneByteStopID    = 15
	positionBytes    = 6
	audioLevelMask   = 0x7f
	extensionHeading = 4

	// uplinkStateID is not negotiated, because only the service's recorder gets that extension, and its offer leaves the ID free.
	uplinkStateID = 13

	// The playout delay has a minimum and a maximum of 12 bits each, in units of 10 ms.
	playoutDelayBytes      = 3
	defaultMaxPlayoutDelay = 1000
)

// ErrMalformed means that a packet is not RTP version 2, or that a length in it exceeds the packet.
var ErrMalformed = errors.New("rtpheader: packet is truncated or not RTP version 2")

// Position orders the packets of one source across all transports of its
// publisher: a 16-bit transport generation above a 32-bit extended sequence number.
type Position uint64

// NewPosition combines a transport generation and the sender's extended sequence number.
func NewPosition(generation uint16, sequenceNumber uint32) Position {
	return Position(generation)<<32 | Position(sequenceNumber)
}

// GetGeneration returns the publisher's transport generation.
func (p Position) GetGeneration() uint16 { return uint16(p >> 32) }

// GetSequenceNumber returns the sender's extended sequence number.
func (p Position) GetSequenceNumber() uint32 { return uint32(p) }

// ExtensionIDs holds the negotiated header extension IDs, from 1 to 14. Zero means not negotiated.
type ExtensionIDs struct {
	TransportSequence uint8
	Position          uint8
	AudioLevel        uint8
	// PlayoutDelay is written in place of Position, and only if that is zero. Browsers read the one and not the other.
	PlayoutDelay uint8
}

// Header is a decoded RTP header. The writers ignore Size and the Has fields other than HasPadding.
type Header struct {
	Position  Position
	Timestamp uint32
	SSRC      uint32
	// SourceID is the first CSRC, or zero.
	SourceID uint32
	// Size is the header's length in bytes, with CSRCs and extensions.
	Size              int
	SequenceNumber    uint16
	TransportSequence uint16
	UplinkState       UplinkState
	PayloadType       uint8
	// AudioLevel is the level in -dBov (RFC 6464): 0 is loudest and SilentLevel is silence.
	AudioLevel uint8
	Marker     bool
	// PlaysImmediately sets the playout delay to zero, instead of the range that a browser has by default.
	PlaysImmediately bool
	// HasPadding reports that the payload's last byte is the number of padding bytes.
	HasPadding bool

	HasTransportSequence, HasPosition, HasAudioLevel, HasUplinkState bool
}

// Parse decodes the header of an RTP or SRTP packet. Extensions that ids does not name are skipped.
func (h *Header) Parse(packet []byte, ids ExtensionIDs) error {
	if len(packet) < MinBytes || packet[0]&0xc0 != versionBits {
		return ErrMalformed
	}
	*h = Header{
		HasPadding:     packet[0]&flagPadding != 0,
		Marker:         packet[1]&flagMarker != 0,
		PayloadType:    packet[1] &^ flagMarker,
		SequenceNumber: binary.BigEndian.Uint16(packet[2:]),
		Timestamp:      binary.BigEndian.Uint32(packet[4:]),
		SSRC:           binary.BigEndian.Uint32(packet[8:]),
		Size:           MinBytes + 4*int(packet[0]&0x0f),
	}
	if len(packet) < h.Size {
		return ErrMalformed
	}
	if h.Size > MinBytes {
		h.SourceID = binary.BigEndian.Uint32(packet[MinBytes:])
	}
	if packet[0]&flagExtension == 0 {
		return nil
	}
	start := h.Size + extensionHeading
	if len(packet) < start {
		return ErrMalformed
	}
	h.Size = start + 4*int(binary.BigEndian.Uint16(packet[start-2:]))
	if len(packet) < h.Size {
		return ErrMalformed
	}
	profile := binary.BigEndian.Uint16(packet[start-extensionHeading:])
	if profile != oneByteProfile && profile&0xfff0 != twoByteProfile {
		return nil
	}
	return h.parseExtensions(packet[start:h.Size], profile == oneByteProfile, ids)
}

// parseExtensions decodes the elements of a one-byte or two-byte extension block (RFC 8285).
func (h *Header) parseExtensions(block []byte, oneByte bool, ids ExtensionIDs) error {
	for len(block) > 0 {
		id, start, end := block[0], 2, 2
		if oneByte {
			id, start, end = block[0]>>4, 1, 2+int(block[0]&0x0f)
		} else if len(block) > 1 {
			end += int(block[1])
		}
		switch {
		case id == 0:
			for block = block[1:]; len(block) >= 8 && binary.NativeEndian.Uint64(block) == 0; {
				block = block[8:]
			}
			continue
		case oneByte && id == oneByteStopID:
			return nil
		case end > len(block):
			return ErrMalformed
		}
		h.parseElement(id, block[start:end], ids)
		block = block[end:]
	}
	return nil
}

func (h *Header) parseElement(id uint8, value []byte, ids ExtensionIDs) {
	switch {
	case id == ids.TransportSequence && len(value) >= 2:
		h.TransportSequence, h.HasTransportSequence = binary.BigEndian.Uint16(value), true
	case id == ids.Position && len(value) == positionBytes:
		h.Position, h.HasPosition = NewPosition(binary.BigEndian.Uint16(value), binary.BigEndian.Uint32(value[2:])), true
	case id == ids.AudioLevel && len(value) >= 1:
		h.AudioLevel, h.HasAudioLevel = value[0]&audioLevelMask, true
	case id == uplinkStateID && len(value) == 2:
		h.UplinkState, h.HasUplinkState = UplinkState(binary.BigEndian.Uint16(value)), true
	}
}

// ExtractPayload returns the payload of the decrypted packet that h was parsed
// from, without padding. It is empty for a padding-only packet.
func (h *Header) ExtractPayload(packet []byte) ([]byte, error) {
	payload := packet[h.Size:]
	if !h.HasPadding {
		return payload, nil
	}
	if len(payload) == 0 || int(payload[len(payload)-1]) > len(payload) {
		return nil, ErrMalformed
	}
	return payload[:len(payload)-int(payload[len(payload)-1])], nil
}

// PutDownlink writes h to the first DownlinkBytes of packet: the fixed header,
// SourceID as the only CSRC, then the transport sequence number, audio level, and
// position or playout delay extensions. An extension whose ID is zero becomes padding.
func (h *Header) PutDownlink(packet []byte, ids ExtensionIDs) {
	header := (*[DownlinkBytes]byte)(packet)
	*header = [DownlinkBytes]byte{16: oneByteProfile >> 8, 17: oneByteProfile & 0xff, 19: 3}
	h.putFixedFields((*[MinBytes]byte)(packet), 1)
	binary.BigEndian.PutUint32(header[12:], h.SourceID)
	h.putCommonExtensions((*[5]byte)(header[20:]), ids)
	if ids.Position != 0 {
		header[25] = ids.Position<<4 | (positionBytes - 1)
		binary.BigEndian.PutUint16(header[26:], h.Position.GetGeneration())
		binary.BigEndian.PutUint32(header[28:], h.Position.GetSequenceNumber())
	} else if ids.PlayoutDelay != 0 {
		header[25] = ids.PlayoutDelay<<4 | (playoutDelayBytes - 1)
		if !h.PlaysImmediately {
			binary.BigEndian.PutUint16(header[27:], defaultMaxPlayoutDelay)
		}
	}
}

// ComputeDownlinkSize returns the header size of a packet with paddingBytes. What exceeds the
// MaxPaddingBytes that can follow the payload becomes extension padding (RFC 8285 section 4.1).
func ComputeDownlinkSize(paddingBytes int) int {
	return DownlinkBytes + max(paddingBytes-MaxPaddingBytes+3, 0)&^3
}

// ExtendDownlink lengthens the header that PutDownlink wrote to fill header, whose length is a result of ComputeDownlinkSize.
func ExtendDownlink(header []byte) {
	const extensionStart = MinBytes + 4 + extensionHeading
	clear(header[DownlinkBytes:])
	binary.BigEndian.PutUint16(header[extensionStart-2:], uint16((len(header)-extensionStart)/4))
}

// PutUplinkState follows an ExtendDownlink that has added at least UplinkStateBytes to packet.
func (h *Header) PutUplinkState(packet []byte) {
	packet[DownlinkBytes] = uplinkStateID<<4 | 1
	binary.BigEndian.PutUint16(packet[DownlinkBytes+1:], uint16(h.UplinkState))
}

// AppendUplink appends a publisher's header of UplinkBytes, with the transport
// sequence number and audio level extensions. An extension whose ID is zero becomes padding.
func (h *Header) AppendUplink(buffer []byte, ids ExtensionIDs) []byte {
	header := [UplinkBytes]byte{12: oneByteProfile >> 8, 13: oneByteProfile & 0xff, 15: 2}
	h.putFixedFields((*[MinBytes]byte)(header[:]), 0)
	h.putCommonExtensions((*[5]byte)(header[16:]), ids)
	return append(buffer, header[:]...)
}

func (h *Header) putFixedFields(header *[MinBytes]byte, csrcCount byte) {
	header[0], header[1] = versionBits|flagExtension|csrcCount, h.PayloadType
	if h.HasPadding {
		header[0] |= flagPadding
	}
	if h.Marker {
		header[1] |= flagMarker
	}
	binary.BigEndian.PutUint16(header[2:], h.SequenceNumber)
	binary.BigEndian.PutUint32(header[4:], h.Timestamp)
	binary.BigEndian.PutUint32(header[8:], h.SSRC)
}

func (h *Header) putCommonExtensions(elements *[5]byte, ids ExtensionIDs) {
	if ids.TransportSequence != 0 {
		elements[0] = ids.TransportSequence<<4 | 1
		binary.BigEndian.PutUint16(elements[1:], h.TransportSequence)
	}
	if ids.AudioLevel != 0 {
		elements[3], elements[4] = ids.AudioLevel<<4, h.AudioLevel&audioLevelMask
	}
}

// PutPadding fills padding, the last 1 to MaxPaddingBytes bytes of a packet whose header has HasPadding.
func PutPadding(padding []byte) {
	clear(padding)
	padding[len(padding)-1] = byte(len(padding))
}
