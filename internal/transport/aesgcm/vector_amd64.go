//go:build !purego

package aesgcm

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

var hasVectorInstructions = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ && cpu.X86.HasBMI2 &&
	cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512BW &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ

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

// expandKey fills expanded.roundKeys, and hashKey with the encryption of the zero block.
//
//go:noescape
func expandKey(expanded *vectorKey, key *[KeyBytes]byte, hashKey *[16]byte)

//go:noescape
func multiplyElements(product, first, second *fieldElement)

// applyKeystream XORs text with the keystream that starts at counter 2.
//
//go:noescape
func applyKeystream(key *vectorKey, nonce *[NonceBytes]byte, text []byte)

//go:noescape
func computeTag(key *vectorKey, nonce *[NonceBytes]byte, associatedData, ciphertext []byte, tag *[TagBytes]byte)
