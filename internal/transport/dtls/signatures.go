package dtls

import (
	"crypto"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// These are the signature schemes ecdsa_secp256r1_sha256 and rsa_pkcs1_sha256.
	schemeECDSA, schemeRSA = 0x0403, 0x0401
	// maxRSABits bounds the time for which a peer's signature occupies an event loop.
	maxRSABits = 4096
)

var errInvalidSignature = errors.New("signature is invalid")

// peerIdentity holds the public keys that the peer has sent.
type peerIdentity struct {
	certificateKey crypto.PublicKey
	ephemeralKey   *ecdh.PublicKey
}

// setCertificate verifies no chain: WebRTC certificates are self-signed, and signaling supplies the fingerprint.
func (p *peerIdentity) setCertificate(encoded []byte, expected Fingerprint) error {
	if sha256.Sum256(encoded) != expected {
		return ErrFingerprintMismatch
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err == nil {
		p.certificateKey = certificate.PublicKey
	}
	return err
}

func (p *peerIdentity) readEphemeralKey(body *cryptobyte.String) (err error) {
	var point cryptobyte.String
	if !body.ReadUint8LengthPrefixed(&point) {
		return errTruncated
	}
	p.ephemeralKey, err = ecdh.P256().NewPublicKey(point)
	return err
}

// verifySignature checks the scheme and signature in encoded.
func (p *peerIdentity) verifySignature(content []byte, encoded cryptobyte.String) error {
	var scheme uint16
	var signature cryptobyte.String
	if !encoded.ReadUint16(&scheme) || !encoded.ReadUint16LengthPrefixed(&signature) {
		return errTruncated
	}
	digest := sha256.Sum256(content)
	ecdsaKey, _ := p.certificateKey.(*ecdsa.PublicKey)
	rsaKey, _ := p.certificateKey.(*rsa.PublicKey)
	var isValid bool
	switch {
	case scheme == schemeECDSA && ecdsaKey != nil && ecdsaKey.Curve == elliptic.P256():
		isValid = ecdsa.VerifyASN1(ecdsaKey, digest[:], signature)
	case scheme == schemeRSA && rsaKey != nil && rsaKey.N.BitLen() <= maxRSABits:
		isValid = rsa.VerifyPKCS1v15(rsaKey, crypto.SHA256, digest[:], signature) == nil
	default:
		return fmt.Errorf("signature scheme is %#x and the key a %T; expected SHA-256 with P-256 or with RSA of up to %d bits", scheme, p.certificateKey, maxRSABits)
	}
	if !isValid {
		return errInvalidSignature
	}
	return nil
}

// signContent returns the encoded scheme and signature.
func (c *Certificate) signContent(content []byte) ([]byte, error) {
	digest := sha256.Sum256(content)
	signature, err := ecdsa.SignASN1(rand.Reader, c.keyPair.PrivateKey.(*ecdsa.PrivateKey), digest[:])
	return append(encodeWords(schemeECDSA), prefixLength(2, signature)...), err
}
