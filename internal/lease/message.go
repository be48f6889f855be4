package lease

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math"
	"time"
)

// MessageType distinguishes lease datagrams.
type MessageType uint8

// The lease datagram types.
const (
	NodeRequest MessageType = iota + 1
	NodeGrant
	NodeFenced
	ZoneRequest
	ZoneGrant
	// LoadFragment carries a part of a node's load report. See [SplitLoadReport].
	LoadFragment
	WitnessRequest
	WitnessGrant
)

// Message is one lease datagram. A response repeats the Zone, Session and
// SentAt of its request.
type Message struct {
	Type MessageType
	// Zone is the holder's zone.
	Zone string
	// Session is the incarnation of a node or the boot ID of a zone controller.
	Session uint64
	// SentAt is the holder's clock at the request. It increases within a
	// session, so it is also the sequence number that rejects replays.
	SentAt time.Duration
	// SenderIndex is the voter index in a response and in a WitnessRequest, and
	// the holder's controller index in a ZoneRequest.
	SenderIndex int
	// Duration is the length of a grant, counted from SentAt, or the length that
	// a request asks for.
	Duration time.Duration
	// ViewVersion is, in a ZoneRequest, the version of the holder's [View].
	ViewVersion uint64
	// ConfigVersion is, in a controller's response, the version of its [Config].
	ConfigVersion uint64
	// IsHolding reports, in a request, whether the holder's lease was valid.
	IsHolding bool
	// IsPartitioned reports, in a NodeGrant, that the controller does not reach the other zones or the leader that those reach.
	IsPartitioned bool
	// HasLeaderContact reports, in a ZoneGrant, that a leader has queried the voter within leaderContactTimeout.
	HasLeaderContact bool
	// FailedPaths lists, in a NodeRequest, what the holder cannot reach.
	FailedPaths []Path
	// Payload is the content of a LoadFragment, or the name of a WitnessRequest's witness.
	Payload []byte
}

const (
	// MaxFailedPathCount bounds Message.FailedPaths.
	MaxFailedPathCount = 32
	// MaxPayloadBytes keeps a LoadFragment within an MTU of 1,500 bytes.
	MaxPayloadBytes = 1100
	// MaxDatagramBytes is the size of a receive buffer that fits every message.
	MaxDatagramBytes = headerBytes + math.MaxUint8 + pathBytes*MaxFailedPathCount + MaxPayloadBytes + tagBytes

	formatVersion = 2
	flagCount     = 3
	// headerBytes covers six one-byte fields and five 64-bit fields.
	headerBytes = 6 + 5*8
	pathBytes   = 1 + 8
	tagBytes    = 16
	keyLabel    = "galemeet lease datagram"
)

// listFlags returns the fields of the datagram's flag byte, from the lowest bit.
func (m *Message) listFlags() [flagCount]*bool {
	return [...]*bool{&m.IsHolding, &m.IsPartitioned, &m.HasLeaderContact}
}

// Errors of [Codec.Decode].
var (
	ErrMalformed       = errors.New("lease datagram is malformed")
	ErrUnauthenticated = errors.New("lease datagram has an invalid authentication tag")
)

// Codec encodes and authenticates messages with HMAC-SHA-256 truncated to 128
// bits. It is not safe for concurrent use.
type Codec struct {
	mac hash.Hash
	sum [sha256.Size]byte
}

// NewCodec returns a codec whose key is derived from clusterKey.
func NewCodec(clusterKey []byte) *Codec {
	derivation := hmac.New(sha256.New, clusterKey)
	derivation.Write([]byte(keyLabel))
	return &Codec{mac: hmac.New(sha256.New, derivation.Sum(nil))}
}

// Encode overwrites buffer with the datagram of message and returns it.
func (c *Codec) Encode(buffer []byte, message Message) ([]byte, error) {
	if len(message.Zone) > math.MaxUint8 || message.SenderIndex < 0 || message.SenderIndex > math.MaxUint8 ||
		len(message.FailedPaths) > MaxFailedPathCount || len(message.Payload) > MaxPayloadBytes {
		return nil, fmt.Errorf("lease message exceeds a limit: zone length %d and sender index %d (255 each), failed path count %d (%d), payload length %d (%d)",
			len(message.Zone), message.SenderIndex, len(message.FailedPaths), MaxFailedPathCount, len(message.Payload), MaxPayloadBytes)
	}
	var flags byte
	for bitIndex, isSet := range message.listFlags() {
		if *isSet {
			flags |= 1 << bitIndex
		}
	}
	buffer = append(buffer[:0], formatVersion, byte(message.Type), flags,
		byte(message.SenderIndex), byte(len(message.Zone)), byte(len(message.FailedPaths)))
	for _, field := range [...]uint64{message.Session, uint64(message.SentAt), uint64(message.Duration), message.ViewVersion, message.ConfigVersion} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	buffer = append(buffer, message.Zone...)
	for _, path := range message.FailedPaths {
		buffer = binary.BigEndian.AppendUint64(append(buffer, byte(path.Kind)), path.Target)
	}
	buffer = append(buffer, message.Payload...)
	return append(buffer, c.computeTag(buffer)...), nil
}

// Decode authenticates and parses datagram. The result's Payload aliases it.
func (c *Codec) Decode(datagram []byte) (Message, error) {
	if len(datagram) < headerBytes+tagBytes {
		return Message{}, ErrMalformed
	}
	body, tag := datagram[:len(datagram)-tagBytes], datagram[len(datagram)-tagBytes:]
	if !hmac.Equal(tag, c.computeTag(body)) {
		return Message{}, ErrUnauthenticated
	}
	return parseBody(body)
}

func (c *Codec) computeTag(body []byte) []byte {
	c.mac.Reset()
	c.mac.Write(body)
	return c.mac.Sum(c.sum[:0])[:tagBytes]
}

// parseBody parses an authenticated body of at least headerBytes.
func parseBody(body []byte) (Message, error) {
	messageType, zoneLength, pathCount := MessageType(body[1]), int(body[4]), int(body[5])
	payloadLength := len(body) - headerBytes - zoneLength - pathBytes*pathCount
	if body[0] != formatVersion || messageType < NodeRequest || messageType > WitnessGrant || body[2] >= 1<<flagCount ||
		pathCount > MaxFailedPathCount || payloadLength < 0 || payloadLength > MaxPayloadBytes {
		return Message{}, ErrMalformed
	}
	message := Message{
		Type:          messageType,
		SenderIndex:   int(body[3]),
		Session:       binary.BigEndian.Uint64(body[6:]),
		SentAt:        time.Duration(binary.BigEndian.Uint64(body[14:])),
		Duration:      time.Duration(binary.BigEndian.Uint64(body[22:])),
		ViewVersion:   binary.BigEndian.Uint64(body[30:]),
		ConfigVersion: binary.BigEndian.Uint64(body[38:]),
		Zone:          string(body[headerBytes : headerBytes+zoneLength]),
	}
	for bitIndex, isSet := range message.listFlags() {
		*isSet = body[2]&(1<<bitIndex) != 0
	}
	remainder := body[headerBytes+zoneLength:]
	for range pathCount {
		message.FailedPaths = append(message.FailedPaths, Path{PathKind(remainder[0]), binary.BigEndian.Uint64(remainder[1:])})
		remainder = remainder[pathBytes:]
	}
	if payloadLength > 0 {
		message.Payload = remainder
	}
	return message, nil
}

// buildResponse returns the response of the voter at voterIndex to request.
func buildResponse(request Message, responseType MessageType, voterIndex int, duration time.Duration) Message {
	return Message{
		Type: responseType, Zone: request.Zone, Session: request.Session, SentAt: request.SentAt,
		SenderIndex: voterIndex, Duration: duration,
	}
}
