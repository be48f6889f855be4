//go:build !purego

package aesgcm

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// vectorBits is the width of the widest implementation that the CPU can run, or zero.
var vectorBits = detectVectorBits()

func detectVectorBits() int {
	// Package cpu reports VAES and VPCLMULQDQ only together with AVX-512.
	const requiredFeatures = 1<<9 | 1<<10
	switch {
	case !cpu.X86.HasAES || !cpu.X86.HasPCLMULQDQ || !cpu.X86.HasAVX2 || readExtendedFeatures()&requiredFeatures != requiredFeatures:
		return 0
	case cpu.X86.HasBMI2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512BW:
		return 512
	}
	return 256
}

// fieldElement is a POLYVAL field element, low word first. RFC 8452, appendix A, shows that
// GHASH is POLYVAL on byte-reversed blocks, with the byte-reversed hash key multiplied by x.
type fieldElement [2]uint64

type vectorKey struct {
	// hashPowers is H^16 down to H^1. The assembly reads up to three blocks beyond it and
	// multiplies them by zero, so it must not be the last field.
	hashPowers [16]fieldElement
	roundKeys  [11][16]byte //nolint:unused // The assembly reads and writes it.
}

func (k *vectorKey) expand(key *[KeyBytes]byte) {
	var hashKey [16]byte
	expandKey(k, key, &hashKey)
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carryMask := -(high >> 63)
	last := len(k.hashPowers) - 1
	k.hashPowers[last] = fieldElement{low<<1 ^ carryMask&1, (high<<1 | low>>63) ^ carryMask&0xc200000000000000}
	for index := last - 1; index >= 0; index-- {
		multiplyElements(&k.hashPowers[index], &k.hashPowers[index+1], &k.hashPowers[last])
	}
}

// applyKeystream XORs body, except its last TagBytes, with the keystream that starts at counter 2.
func applyKeystream(key *vectorKey, nonce *[NonceBytes]byte, body []byte) {
	if text := body[:len(body)-TagBytes]; vectorBits == 512 {
		applyKeystream512(key, nonce, text)
	} else {
		applyKeystream256(key, nonce, text)
	}
}

func computeTag(key *vectorKey, nonce *[NonceBytes]byte, associatedData, ciphertext []byte, tag *[TagBytes]byte) {
	if vectorBits == 512 {
		computeTag512(key, nonce, associatedData, ciphertext, tag)
	} else {
		computeTag256(key, nonce, associatedData, ciphertext, tag)
	}
}

// expandKey fills expanded.roundKeys, and hashKey with the encryption of the zero block.
//
//go:noescape
func expandKey(expanded *vectorKey, key *[KeyBytes]byte, hashKey *[16]byte)

//go:noescape
func multiplyElements(product, first, second *fieldElement)

// readExtendedFeatures returns the register ECX of CPUID leaf 7.
func readExtendedFeatures() uint32

//go:noescape
func applyKeystream512(key *vectorKey, nonce *[NonceBytes]byte, text []byte)

//go:noescape
func computeTag512(key *vectorKey, nonce *[NonceBytes]byte, associatedData, ciphertext []byte, tag *[TagBytes]byte)

// applyKeystream256 also reads the 16 bytes after text, and writes them back unchanged.
//
//go:noescape
func applyKeystream256(key *vectorKey, nonce *[NonceBytes]byte, text []byte)

//go:noescape
func computeTag256(key *vectorKey, nonce *[NonceBytes]byte, associatedData, ciphertext []byte, tag *[TagBytes]byte)
