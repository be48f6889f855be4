package dtls

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
)

// Fingerprint is the SHA-256 digest of a certificate.
type Fingerprint [sha256.Size]byte

// ParseFingerprint parses colon-separated hexadecimal bytes, with or without SDP's "sha-256 " prefix.
func ParseFingerprint(text string) (Fingerprint, error) {
	digits := strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(text), "sha-256 "), ":", "")
	digest, err := hex.DecodeString(digits)
	if err != nil || len(digest) != sha256.Size {
		return Fingerprint{}, fmt.Errorf("dtls: fingerprint %.120q is not a hexadecimal SHA-256 digest", text)
	}
	return Fingerprint(digest), nil
}

// String returns colon-separated upper-case hexadecimal bytes, as in SDP, without the algorithm name.
func (f Fingerprint) String() string {
	return strings.ReplaceAll(fmt.Sprintf("% X", f[:]), " ", ":")
}

// Certificate is a self-signed ECDSA P-256 identity. Any number of handshakes may share one.
type Certificate struct {
	Fingerprint Fingerprint
	keyPair     tls.Certificate
}

// GenerateCertificate returns a Certificate with a new key.
func GenerateCertificate() (*Certificate, error) {
	keyPair, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("dtls: generate certificate: %w", err)
	}
	return &Certificate{Fingerprint: sha256.Sum256(keyPair.Certificate[0]), keyPair: keyPair}, nil
}
