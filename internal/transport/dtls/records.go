package dtls

import (
	"crypto/cipher"
	"encoding/binary"
	"iter"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	contentChangeCipherSpec = 20
	contentAlert            = 21
	contentHandshake        = 22
	alertLevelFatal         = 2
	// protocolVersion is DTLS 1.2.
	protocolVersion    = 0xfefd
	epochShift         = 48
	explicitNonceBytes = 8
)

// recordLayer frames handshake messages (RFC 6347 section 4.1). Only Finished, in epoch 1, is encrypted.
type recordLayer struct {
	// nextSequences is indexed by epoch.
	nextSequences       [2]uint64
	localKey, remoteKey recordKey
}

// recordKey protects one direction with AES-GCM (RFC 5288). Its cipher is nil until the key exchange.
type recordKey struct {
	cipher cipher.AEAD
	salt   []byte
}

type record struct {
	contentType uint8
	content     cryptobyte.String
	isEncrypted bool
}

// encodeFlight returns a datagram whose records have new sequence numbers, as a retransmission needs.
func (r *recordLayer) encodeFlight(messages [][]byte) (datagram []byte) {
	for _, message := range messages {
		epoch := uint64(0)
		if message[0] == typeFinished {
			datagram, epoch = r.appendRecord(datagram, contentChangeCipherSpec, 0, []byte{1}), 1
		}
		datagram = r.appendRecord(datagram, contentHandshake, epoch, message)
	}
	return datagram
}

func (r *recordLayer) appendRecord(datagram []byte, contentType uint8, epoch uint64, content []byte) []byte {
	sequence := binary.BigEndian.AppendUint64(nil, epoch<<epochShift|r.nextSequences[epoch])
	r.nextSequences[epoch]++
	if key := r.localKey; epoch == 1 {
		content = key.cipher.Seal(slices.Clone(sequence), slices.Concat(key.salt, sequence), content, encodeAssociatedData(sequence, contentType, len(content)))
	}
	return append(datagram, slices.Concat([]byte{contentType}, encodeWords(protocolVersion), sequence, prefixLength(2, content))...)
}

// iterateRecords yields the records of datagram in plaintext, up to the first truncated one. It skips those that it cannot decrypt.
func (r *recordLayer) iterateRecords(datagram cryptobyte.String) iter.Seq[record] {
	return func(yield func(record) bool) {
		var next record
		var sequence []byte
		for datagram.ReadUint8(&next.contentType) && datagram.Skip(2) && datagram.ReadBytes(&sequence, 8) && datagram.ReadUint16LengthPrefixed(&next.content) {
			next.isEncrypted = binary.BigEndian.Uint16(sequence) != 0
			if (!next.isEncrypted || r.remoteKey.decryptRecord(&next, sequence)) && !yield(next) {
				return
			}
		}
	}
}

func (k recordKey) decryptRecord(encrypted *record, sequence []byte) bool {
	if k.cipher == nil || len(encrypted.content) < explicitNonceBytes+k.cipher.Overhead() {
		return false
	}
	nonce, ciphertext := slices.Concat(k.salt, encrypted.content[:explicitNonceBytes]), encrypted.content[explicitNonceBytes:]
	var err error
	encrypted.content, err = k.cipher.Open(nil, nonce, ciphertext, encodeAssociatedData(sequence, encrypted.contentType, len(ciphertext)-k.cipher.Overhead()))
	return err == nil
}

func encodeAssociatedData(sequence []byte, contentType uint8, plaintextBytes int) []byte {
	return slices.Concat(sequence, []byte{contentType}, encodeWords(protocolVersion, uint16(plaintextBytes)))
}

func encodeWords(words ...uint16) (encoded []byte) {
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint16(encoded, word)
	}
	return encoded
}

// prefixLength returns a TLS vector: the length of content in lengthBytes, then content.
func prefixLength(lengthBytes int, content []byte) []byte {
	var length [4]byte
	binary.BigEndian.PutUint32(length[:], uint32(len(content)))
	return slices.Concat(length[4-lengthBytes:], content)
}
