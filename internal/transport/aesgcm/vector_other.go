//go:build !amd64 || purego

package aesgcm

// The compiler removes the calls of the functions below, or they are guarded by Cipher.standard.
const hasVectorInstructions = false

type vectorKey struct{}

func (*vectorKey) expand(*[KeyBytes]byte) { panic("aesgcm: no vector instructions") }

func applyKeystream(*vectorKey, *[NonceBytes]byte, []byte) { panic("aesgcm: no vector instructions") }

func computeTag(*vectorKey, *[NonceBytes]byte, []byte, []byte, *[TagBytes]byte) {
	panic("aesgcm: no vector instructions")
}
