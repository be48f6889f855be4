//go:build !amd64 || purego

package aesgcm

// vectorBits is always zero, so the functions below are never called.
var vectorBits int

type vectorKey struct{}

func (*vectorKey) expand(*[KeyBytes]byte) { panic("aesgcm: no vector instructions") }

func applyKeystream(*vectorKey, *[NonceBytes]byte, []byte) { panic("aesgcm: no vector instructions") }

func computeTag(*vectorKey, *[NonceBytes]byte, []byte, []byte, *[TagBytes]byte) {
	panic("aesgcm: no vector instructions")
}
