package aesgcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// iterateImplementations sets vectorBits to each value that the CPU supports.
func iterateImplementations(yield func(name string) bool) {
	supportedBits := vectorBits
	defer func() { vectorBits = supportedBits }()
	for _, vectorBits = range []int{0, 256, 512} {
		if vectorBits > supportedBits || !yield(fmt.Sprintf("vectorBits=%d", vectorBits)) {
			return
		}
	}
}

func compareWithStandardLibrary(t *testing.T, random *rand.ChaCha8, text, associatedData []byte) {
	var key [KeyBytes]byte
	var nonce [NonceBytes]byte
	_, _ = random.Read(key[:])
	_, _ = random.Read(nonce[:])
	block, err := aes.NewCipher(key[:])
	require.NoError(t, err)
	reference, err := cipher.NewGCM(block)
	require.NoError(t, err)
	expected := reference.Seal(nil, nonce[:], text, associatedData)
	guard := bytes.Repeat([]byte{0xa5}, 64)

	for name := range iterateImplementations {
		var subject Cipher
		subject.SetKey(key)
		buffer := slices.Concat(text, make([]byte, TagBytes), guard)
		body := buffer[:len(expected)]
		subject.Seal(&nonce, body, associatedData)
		require.Equal(t, slices.Concat(expected, guard), buffer, "%s: %d text and %d associated bytes", name, len(text), len(associatedData))
		require.True(t, subject.Open(&nonce, body, associatedData), name)
		require.Equal(t, slices.Concat(text, expected[len(text):], guard), buffer, name)

		corrupted := slices.Concat(associatedData, expected)
		bitIndex := random.Uint64() % uint64(8*len(corrupted))
		corrupted[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.False(t, subject.Open(&nonce, corrupted[len(associatedData):], corrupted[:len(associatedData)]), name)
	}
}

func TestMatchStandardLibraryAtEveryLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	content := make([]byte, 70000)
	_, _ = random.Read(content)
	for length := range 1600 {
		compareWithStandardLibrary(t, random, content[:length], content[2000:2032])
		compareWithStandardLibrary(t, random, content[2000:2000+length%70], content[:length])
	}
	// The counter carries into its second byte.
	compareWithStandardLibrary(t, random, content, nil)
}

func FuzzMatchStandardLibrary(f *testing.F) {
	f.Add([]byte("text"), []byte("header"), byte(1))
	f.Fuzz(func(t *testing.T, text, associatedData []byte, seed byte) {
		compareWithStandardLibrary(t, rand.NewChaCha8([32]byte{seed}), text, associatedData)
	})
}

// BenchmarkSeal cycles through 5,000 keys and seals six packets with each, as one picture does.
func BenchmarkSeal(b *testing.B) {
	for name := range iterateImplementations {
		for _, textBytes := range []int{80, 630, 975} {
			b.Run(fmt.Sprintf("%s/%d", name, textBytes), func(b *testing.B) {
				ciphers := make([]Cipher, 5000)
				for index := range ciphers {
					ciphers[index].SetKey([KeyBytes]byte{byte(index), byte(index >> 8)})
				}
				order := rand.Perm(len(ciphers))
				var nonce [NonceBytes]byte
				buffer := make([]byte, 6*1280)
				for count := 0; b.Loop(); count++ {
					packet := buffer[count%6*1280:][:32+textBytes+TagBytes]
					ciphers[order[count/6%len(order)]].Seal(&nonce, packet[32:], packet[:32])
				}
			})
		}
	}
}
