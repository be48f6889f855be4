// Package srtp implements SRTP and SRTCP with AEAD_AES_128_GCM (RFC 7714), in
// place and without allocation. The caller tracks packet indexes, with a
// ReplayWindow per received SSRC.
package srtp

import (
	"crypto/aes"
	"encoding/binary"
	"errors"

	"github.com/galewood-learning/galemeet/internal/prefetch"
	"github.com/galewood-learning/galemeet/internal/transport/aesgcm"
)

const (
	// TagBytes is the size that SealRTP adds to a packet.
	TagBytes = aesgcm.TagBytes
	// RTCPOverheadBytes is the size that SealRTCP adds to a packet.
	RTCPOverheadBytes = TagBytes + 4
	// MaxRTCPIndex is the last SRTCP index that one key may use for an SSRC.
	MaxRTCPIndex = encryptedFlag - 1
	// MasterKeyBytes is the size of an encoded MasterKey.
	MasterKeyBytes = keyBytes + saltBytes

	keyBytes        = 16
	saltBytes       = 12
	rtpHeaderBytes  = 12
	rtcpHeaderBytes = 8
	encryptedFlag   = 1 << 31
)

// Key derivation labels of RFC 3711 section 4.3. A salt's label is its key's label plus 2.
const (
	rtpKeyLabel  = 0
	rtcpKeyLabel = 3
)

// Errors of OpenRTP and OpenRTCP.
var (
	ErrMalformed      = errors.New("srtp: packet is truncated or not encrypted")
	ErrAuthentication = errors.New("srtp: authentication tag does not match")
)

// MasterKey is the keying material of one direction.
type MasterKey struct {
	Key  [keyBytes]byte
	Salt [saltBytes]byte
}

// AppendTo appends the MasterKeyBytes that ParseMasterKey reads.
func (k MasterKey) AppendTo(buffer []byte) []byte {
	return append(append(buffer, k.Key[:]...), k.Salt[:]...)
}

// ParseMasterKey decodes the first MasterKeyBytes of encoded.
func ParseMasterKey(encoded []byte) MasterKey {
	return MasterKey{Key: [keyBytes]byte(encoded), Salt: [saltBytes]byte(encoded[keyBytes:])}
}

// Context protects one direction of a transport. It is not safe for concurrent use.
type Context struct {
	rtp, rtcp sessionKey
	// rtcpAssociatedData is scratch space; a local array would escape to the heap.
	rtcpAssociatedData [rtcpHeaderBytes + 4]byte
	isAdopted          bool
}

type sessionKey struct {
	salt   [saltBytes]byte
	nonce  [saltBytes]byte
	cipher aesgcm.Cipher
}

// NewContext derives the session keys from master.
func NewContext(master MasterKey) *Context {
	context := &Context{}
	context.SetMasterKey(master)
	return context
}

// SetMasterKey initializes a Context in place, for callers that embed it.
func (c *Context) SetMasterKey(master MasterKey) {
	c.rtp.deriveFrom(master, rtpKeyLabel)
	c.rtcp.deriveFrom(master, rtcpKeyLabel)
}

// PrefetchRTPKey loads the key of SealRTP and OpenRTP into the CPU's cache.
func (c *Context) PrefetchRTPKey() { prefetch.LoadWhole(&c.rtp) }

// PrefetchRTCPKey loads the key of SealRTCP and OpenRTCP into the CPU's cache.
func (c *Context) PrefetchRTCPKey() { prefetch.LoadWhole(&c.rtcp) }

func (k *sessionKey) deriveFrom(master MasterKey, keyLabel byte) {
	block, _ := aes.NewCipher(master.Key[:]) // The key size is constant and valid.
	deriveBlock := func(label byte) (output [aes.BlockSize]byte) {
		copy(output[:], master.Salt[:])
		output[7] ^= label
		block.Encrypt(output[:], output[:])
		return output
	}
	salt := deriveBlock(keyLabel + 2)
	copy(k.salt[:], salt[:])
	k.cipher.SetKey(deriveBlock(keyLabel))
}

// computeNonce returns the nonce for a big-endian ssrc and a 48-bit index.
func (k *sessionKey) computeNonce(ssrc []byte, index uint64) *[saltBytes]byte {
	source := binary.BigEndian.Uint32(ssrc)
	binary.BigEndian.PutUint32(k.nonce[:], binary.BigEndian.Uint32(k.salt[:])^source>>16)
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.salt[4:])^uint64(source)<<48^index&(1<<48-1))
	return &k.nonce
}

// SealRTP encrypts packet in place and returns it with the tag appended; with
// TagBytes of spare capacity it does not allocate. The low 16 bits of index are
// the packet's sequence number and the rest its rollover counter. An index must
// never be used twice for one SSRC.
func (c *Context) SealRTP(packet []byte, headerBytes int, index uint64) []byte {
	packet = extendPacket(packet, TagBytes)
	c.rtp.cipher.Seal(c.rtp.computeNonce(packet[8:], index), packet[headerBytes:], packet[:headerBytes])
	return packet
}

// OpenRTP decrypts packet in place and returns it without the tag. After an error the payload is undefined.
func (c *Context) OpenRTP(packet []byte, headerBytes int, index uint64) ([]byte, error) {
	if headerBytes < rtpHeaderBytes || len(packet) < headerBytes+TagBytes {
		return nil, ErrMalformed
	}
	if !c.rtp.cipher.Open(c.rtp.computeNonce(packet[8:], index), packet[headerBytes:], packet[:headerBytes]) {
		return nil, ErrAuthentication
	}
	return packet[:len(packet)-TagBytes], nil
}

// SealRTCP encrypts a compound packet of at least 8 bytes in place and appends
// RTCPOverheadBytes. The 31-bit index must never be used twice for one SSRC.
func (c *Context) SealRTCP(packet []byte, index uint32) []byte {
	packet = extendPacket(packet, RTCPOverheadBytes)
	body, trailer := packet[rtcpHeaderBytes:len(packet)-4], packet[len(packet)-4:]
	binary.BigEndian.PutUint32(trailer, index|encryptedFlag)
	nonce := c.rtcp.computeNonce(packet[4:], uint64(index&^encryptedFlag))
	c.rtcp.cipher.Seal(nonce, body, c.collectAssociatedData(packet))
	return packet
}

// ParseRTCPIndex returns the sender and the index of an SRTCP packet, which are not authenticated yet.
func ParseRTCPIndex(packet []byte) (ssrc, index uint32, isValid bool) {
	if len(packet) < rtcpHeaderBytes+RTCPOverheadBytes || packet[len(packet)-4]&0x80 == 0 {
		return 0, 0, false
	}
	return binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint32(packet[len(packet)-4:]) &^ encryptedFlag, true
}

// OpenRTCP decrypts packet in place and returns the compound packet and its index.
func (c *Context) OpenRTCP(packet []byte) (compound []byte, index uint32, err error) {
	_, index, isValid := ParseRTCPIndex(packet)
	if !isValid {
		return nil, 0, ErrMalformed
	}
	nonce := c.rtcp.computeNonce(packet[4:], uint64(index))
	if !c.rtcp.cipher.Open(nonce, packet[rtcpHeaderBytes:len(packet)-4], c.collectAssociatedData(packet)) {
		return nil, 0, ErrAuthentication
	}
	return packet[:len(packet)-RTCPOverheadBytes], index, nil
}

func (c *Context) collectAssociatedData(packet []byte) []byte {
	copy(c.rtcpAssociatedData[:rtcpHeaderBytes], packet)
	copy(c.rtcpAssociatedData[rtcpHeaderBytes:], packet[len(packet)-4:])
	return c.rtcpAssociatedData[:]
}

// extendPacket lengthens packet by extraBytes of undefined content.
func extendPacket(packet []byte, extraBytes int) []byte {
	if length := len(packet) + extraBytes; length <= cap(packet) {
		return packet[:length]
	}
	return append(packet, make([]byte, extraBytes)...)
}
