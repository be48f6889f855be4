// Package aesgcm implements AES-128-GCM for packets, in place and without allocation.
//
// On amd64 with VAES it processes two blocks per instruction, or four with AVX-512; the standard
// library, which is used elsewhere, processes one (journal/vector-aes-gcm.md).
// The build tag purego selects the standard library everywhere.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
)

// Sizes in bytes.
const (
	KeyBytes   = 16
	NonceBytes = 12
	TagBytes   = 16
)

// Cipher holds one key. It contains its tables, so that embedding it costs no further cache miss.
type Cipher struct {
	// standard is nil when vector is in use.
	standard cipher.AEAD
	vector   vectorKey
}

// SetKey must be called before the other methods.
func (c *Cipher) SetKey(key [KeyBytes]byte) {
	if vectorBits > 0 {
		c.vector.expand(&key)
		return
	}
	// Neither call fails for a 16-byte key.
	block, _ := aes.NewCipher(key[:])
	c.standard, _ = cipher.NewGCM(block)
}

// Seal encrypts body, except its last TagBytes, which receive the tag.
func (c *Cipher) Seal(nonce *[NonceBytes]byte, body, associatedData []byte) {
	text, tag := body[:len(body)-TagBytes], (*[TagBytes]byte)(body[len(body)-TagBytes:])
	if c.standard != nil {
		c.standard.Seal(text[:0], nonce[:], text, associatedData)
		return
	}
	applyKeystream(&c.vector, nonce, body)
	computeTag(&c.vector, nonce, associatedData, text, tag)
}

// Open verifies the tag in the last TagBytes of body and decrypts the rest.
// If it returns false, the content of body is undefined.
func (c *Cipher) Open(nonce *[NonceBytes]byte, body, associatedData []byte) bool {
	if len(body) < TagBytes {
		return false
	}
	if c.standard != nil {
		_, err := c.standard.Open(body[:0], nonce[:], body, associatedData)
		return err == nil
	}
	text := body[:len(body)-TagBytes]
	var expectedTag [TagBytes]byte
	computeTag(&c.vector, nonce, associatedData, text, &expectedTag)
	if subtle.ConstantTimeCompare(expectedTag[:], body[len(text):]) != 1 {
		return false
	}
	applyKeystream(&c.vector, nonce, body)
	return true
}
