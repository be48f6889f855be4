package relay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync/atomic"
)

const (
	incarnationBytes = 8
	nonceBytes       = 12
	// OverheadBytes is the size that Seal adds: the sender's incarnation, the nonce and the tag.
	OverheadBytes = incarnationBytes + nonceBytes + 16
)

// ErrAuthentication means that a datagram is truncated or was not sealed by the peer for this node.
var ErrAuthentication = errors.New("relay: datagram is truncated or its authentication tag does not match")

// Cipher protects the datagrams between two forwarder incarnations with
// AES-128-GCM, with one key per direction. It is safe for concurrent use.
type Cipher struct {
	localIncarnation uint64
	sealer, opener   cipher.AEAD
	// The nonce starts at a random value, because a Cipher for the same pair can be created again.
	noncePrefix  [4]byte
	nonceCounter atomic.Uint64
}

// NewCipher derives the keys of a pair of incarnations from the cluster's key.
func NewCipher(clusterKey []byte, localIncarnation, peerIncarnation uint64) *Cipher {
	var nonce [nonceBytes]byte
	_, _ = rand.Read(nonce[:]) // It never fails.
	c := &Cipher{
		localIncarnation: localIncarnation,
		sealer:           deriveAEAD(clusterKey, localIncarnation, peerIncarnation),
		opener:           deriveAEAD(clusterKey, peerIncarnation, localIncarnation),
		noncePrefix:      [4]byte(nonce[:]),
	}
	c.nonceCounter.Store(binary.BigEndian.Uint64(nonce[4:]))
	return c
}

func deriveAEAD(clusterKey []byte, sender, receiver uint64) cipher.AEAD {
	digest := hmac.New(sha256.New, clusterKey)
	digest.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("galemeet relay"), sender), receiver))
	// Neither call fails with a 16-byte key and the standard nonce size.
	block, _ := aes.NewCipher(digest.Sum(nil)[:16])
	aead, _ := cipher.NewGCM(block)
	return aead
}

// Seal appends the datagram for an encoded message to buffer.
func (c *Cipher) Seal(buffer, message []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, c.localIncarnation), c.noncePrefix[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, c.nonceCounter.Add(1))
	return c.sealer.Seal(buffer, buffer[len(buffer)-nonceBytes:], message, nil)
}

// PeekSender returns the incarnation that a datagram claims to be from, or zero if it is truncated.
func PeekSender(datagram []byte) uint64 {
	if len(datagram) < OverheadBytes {
		return 0
	}
	return binary.BigEndian.Uint64(datagram)
}

// Open decrypts a datagram in place and returns the encoded message.
func (c *Cipher) Open(datagram []byte) ([]byte, error) {
	if len(datagram) < OverheadBytes {
		return nil, ErrAuthentication
	}
	nonce, sealed := datagram[incarnationBytes:incarnationBytes+nonceBytes], datagram[incarnationBytes+nonceBytes:]
	message, err := c.opener.Open(sealed[:0], nonce, sealed, nil)
	if err != nil {
		return nil, ErrAuthentication
	}
	return message, nil
}
