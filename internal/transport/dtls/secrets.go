package dtls

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/prf"

	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	randomBytes       = 32
	masterSecretBytes = 48
	verifyDataBytes   = 12
	recordKeyBytes    = 16
	recordSaltBytes   = 4
)

// secrets is the key schedule of TLS 1.2. Its arrays are indexed by Role.
type secrets struct {
	randoms [2][randomBytes]byte
	// isExtended means that both sides support the extended master secret (RFC 7627).
	isExtended bool
	master     []byte
}

func expandSecret(secret []byte, label string, seed []byte, byteCount int) []byte {
	// PHash fails only if a write to the hash does.
	output, _ := prf.PHash(secret, append([]byte(label), seed...), byteCount, sha256.New)
	return output
}

func (s *secrets) generateRandom(role Role) { _, _ = rand.Read(s.randoms[role][:]) }

func (s *secrets) joinRandoms(first Role) []byte {
	return slices.Concat(s.randoms[first][:], s.randoms[1-first][:])
}

// deriveRecordKeys sets the master secret. The transcript ends with the ClientKeyExchange.
func (s *secrets) deriveRecordKeys(sharedSecret, transcript []byte) (keys [2]recordKey) {
	if s.isExtended {
		digest := sha256.Sum256(transcript)
		s.master = expandSecret(sharedSecret, "extended master secret", digest[:], masterSecretBytes)
	} else {
		s.master = expandSecret(sharedSecret, "master secret", s.joinRandoms(RoleClient), masterSecretBytes)
	}
	material := expandSecret(s.master, "key expansion", s.joinRandoms(RoleServer), 2*(recordKeyBytes+recordSaltBytes))
	for role := range keys {
		// Neither call fails for a 16-byte key.
		block, _ := aes.NewCipher(material[role*recordKeyBytes:][:recordKeyBytes])
		keys[role].cipher, _ = cipher.NewGCM(block)
		keys[role].salt = material[2*recordKeyBytes+role*recordSaltBytes:][:recordSaltBytes]
	}
	return keys
}

// computeVerifyData returns the body of the Finished message that the role sends after transcript.
func (s *secrets) computeVerifyData(role Role, transcript []byte) []byte {
	digest := sha256.Sum256(transcript)
	return expandSecret(s.master, [2]string{"client finished", "server finished"}[role], digest[:], verifyDataBytes)
}

func (s *secrets) exportSRTPKeys() (keys [2]srtp.MasterKey) {
	client, server := &keys[RoleClient], &keys[RoleServer]
	material := expandSecret(s.master, "EXTRACTOR-dtls_srtp", s.joinRandoms(RoleClient), 2*(len(client.Key)+len(client.Salt)))
	for _, field := range [][]byte{client.Key[:], server.Key[:], client.Salt[:], server.Salt[:]} {
		material = material[copy(field, material):]
	}
	return keys
}
