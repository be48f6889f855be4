package srtp

import (
	"crypto/aes"
	"crypto/cipher"
)

// gcmCipher is AES-128-GCM on messages whose last TagBytes are the tag.
type gcmCipher struct {
	aead cipher.AEAD
}

func (g *gcmCipher) setKey(key [keyBytes]byte) {
	// Neither call fails with a 16-byte key and the standard nonce size.
	block, _ := aes.NewCipher(key[:])
	g.aead, _ = cipher.NewGCM(block)
}

func (g *gcmCipher) sealInPlace(nonce *[saltBytes]byte, message, associatedData []byte) {
	g.aead.Seal(message[:0], nonce[:], message[:len(message)-TagBytes], associatedData)
}

func (g *gcmCipher) openInPlace(nonce *[saltBytes]byte, message, associatedData []byte) bool {
	_, err := g.aead.Open(message[:0], nonce[:], message, associatedData)
	return err == nil
}
