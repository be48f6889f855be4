package signaling

// LayerCount is the number of spatial layers of a VP9 L3T1 source.
const LayerCount = 3

// SourcePositionExtensionURI names the RTP header extension that carries a Position in 6 bytes, big-endian.
const SourcePositionExtensionURI = "urn:galemeet:rtp-hdrext:source-position"

// SourceKind distinguishes the sources of one member.
type SourceKind uint8

// The source kinds.
const (
	SourceMicrophone SourceKind = iota
	SourceCamera
	SourceScreen
	// SourceSelectedCamera is only in the CSRC of a camera that the forwarder has selected for Tile.FollowsSpeaker.
	SourceSelectedCamera
)

const sourceKindBitCount = 2

// SourceID identifies a source within a meeting. It is the CSRC of forwarded packets.
type SourceID uint32

// MakeSourceID returns the ID of one source of the member with memberIndex.
func MakeSourceID(memberIndex uint32, kind SourceKind) SourceID {
	return SourceID(memberIndex<<sourceKindBitCount | uint32(kind))
}

// GetMemberIndex returns the Member.Index of the source's publisher.
func (id SourceID) GetMemberIndex() uint32 { return uint32(id) >> sourceKindBitCount }

// GetKind returns the kind of the source.
func (id SourceID) GetKind() SourceKind { return SourceKind(id & (1<<sourceKindBitCount - 1)) }

// Position orders all packets of a source, across the publisher's transports. Zero precedes every packet.
type Position uint64

// MakePosition combines the publisher's Offer.TransportID with its RTP sequence number,
// extended to 32 bits by the forwarder that terminates that transport.
func MakePosition(transportID uint16, extendedSequence uint32) Position {
	return Position(transportID)<<32 | Position(extendedSequence)
}

// GetTransportID returns the publisher's transport that carried the packet.
func (p Position) GetTransportID() uint16 { return uint16(p >> 32) }

// GetSequence returns the extended sequence number. Its low 16 bits are the publisher's RTP sequence number.
func (p Position) GetSequence() uint32 { return uint32(p) }

// Downlink SSRCs are equal on all transports; SRTP keys are not.
const (
	// FirstAudioSlotSSRC is the SSRC of audio slot 0.
	FirstAudioSlotSSRC = 0x0800
	// FirstVideoSlotSSRC is the SSRC of video slot 0.
	FirstVideoSlotSSRC = 0x1000
)

// GetAudioSlotSSRC returns the downlink SSRC of an audio slot.
func GetAudioSlotSSRC(slot int) uint32 { return FirstAudioSlotSSRC + uint32(slot) }

// GetVideoSlotSSRC returns the downlink SSRC of a video slot. Its RTX stream has the next SSRC.
func GetVideoSlotSSRC(slot int) uint32 { return FirstVideoSlotSSRC + 2*uint32(slot) }
