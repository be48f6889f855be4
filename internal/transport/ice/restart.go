package ice

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
)

// A browser restarts ICE without signaling, and the forwarder needs its new password for consent checks. So the page
// appends a restart suffix to the forwarder's username fragment and password in the reused answer, and each check
// carries it. The suffix is restartSeparator and the new password in base64, encrypted with the offer's password.

const (
	restartSeparator = '+'
	// maxRestartSuffixBytes is the limit of a whole username fragment (RFC 8839).
	maxRestartSuffixBytes = 256
)

// splitRestartSuffix returns the forwarder's own username fragment, and the restart suffix, which may be empty.
func splitRestartSuffix(localFragment []byte) (fragment, suffix []byte) {
	if index := bytes.IndexByte(localFragment, restartSeparator); index >= 0 {
		return localFragment[:index], localFragment[index:]
	}
	return localFragment, nil
}

// DecryptRestartPassword returns the password of the ICE agent that has sent suffix with its username fragment
// remoteFragment. An empty or malformed suffix gives offerPassword.
func DecryptRestartPassword(suffix, remoteFragment, offerPassword string) string {
	if suffix == "" {
		return offerPassword
	}
	password, err := base64.RawStdEncoding.DecodeString(suffix[1:])
	if err != nil {
		return offerPassword
	}
	keystream, err := hkdf.Key(sha256.New, []byte(offerPassword), nil, remoteFragment, len(password))
	if err != nil {
		return offerPassword
	}
	subtle.XORBytes(password, password, keystream)
	return string(password)
}
