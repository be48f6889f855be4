package dtls

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// Values of the TLS and DTLS-SRTP registries.
const (
	suiteECDSA, suiteRSA = 0xc02b, 0xc02f // TLS_ECDHE_*_WITH_AES_128_GCM_SHA256
	// suiteRenegotiationInfo stands for an empty extensionRenegotiationInfo (RFC 5746).
	suiteRenegotiationInfo = 0x00ff
	groupP256              = 23
	profileAES128GCM       = 7

	extensionSupportedGroups      = 10
	extensionPointFormats         = 11
	extensionSignatureAlgorithms  = 13
	extensionUseSRTP              = 14
	extensionExtendedMasterSecret = 23
	extensionRenegotiationInfo    = 0xff01
)

var (
	signatureSchemes       = prefixLength(2, encodeWords(schemeECDSA, schemeRSA))
	srtpExtension          = encodeExtension(extensionUseSRTP, append(prefixLength(2, encodeWords(profileAES128GCM)), 0))
	masterSecretExtension  = encodeExtension(extensionExtendedMasterSecret, nil)
	renegotiationExtension = encodeExtension(extensionRenegotiationInfo, []byte{0})
	clientExtensions       = slices.Concat(
		encodeExtension(extensionSupportedGroups, prefixLength(2, encodeWords(groupP256))),
		encodeExtension(extensionPointFormats, []byte{1, 0}),
		encodeExtension(extensionSignatureAlgorithms, signatureSchemes),
		srtpExtension, masterSecretExtension, renegotiationExtension)
)

func encodeExtension(extensionType uint16, content []byte) []byte {
	return append(encodeWords(extensionType), prefixLength(2, content)...)
}

func containsWord(words cryptobyte.String, expected uint16) bool {
	for word := uint16(0); words.ReadUint16(&word); {
		if word == expected {
			return true
		}
	}
	return false
}

// encodeHelloStart returns the version, the own random and an empty session ID.
func (e *Exchange) encodeHelloStart() []byte {
	return slices.Concat(encodeWords(protocolVersion), e.secrets.randoms[e.config.Role][:], []byte{0})
}

// readHelloStart stores the peer's random.
func (e *Exchange) readHelloStart(body *cryptobyte.String) error {
	var version uint16
	var sessionID cryptobyte.String
	if !body.ReadUint16(&version) || !body.CopyBytes(e.secrets.randoms[1-e.config.Role][:]) || !body.ReadUint8LengthPrefixed(&sessionID) {
		return errTruncated
	}
	if version != protocolVersion {
		return fmt.Errorf("version is %#x; expected DTLS 1.2", version)
	}
	return nil
}

// readExtensions reads the last field of either hello.
func (e *Exchange) readExtensions(body cryptobyte.String) (hasRenegotiationInfo bool, err error) {
	var extensions, content, profiles cryptobyte.String
	var extensionType uint16
	body.ReadUint16LengthPrefixed(&extensions)
	for extensions.ReadUint16(&extensionType) && extensions.ReadUint16LengthPrefixed(&content) {
		switch extensionType {
		case extensionUseSRTP:
			content.ReadUint16LengthPrefixed(&profiles)
		case extensionExtendedMasterSecret:
			e.secrets.isExtended = true
		case extensionRenegotiationInfo:
			hasRenegotiationInfo = true
		}
	}
	if !containsWord(profiles, profileAES128GCM) {
		return false, errors.New("peer does not support SRTP_AEAD_AES_128_GCM")
	}
	return hasRenegotiationInfo, nil
}

// addClientHello starts the transcript, which omits a hello that was answered with a cookie.
func (e *Exchange) addClientHello(cookie []byte) {
	e.flight, e.transcript = nil, nil
	suites, compressionMethods := prefixLength(2, encodeWords(suiteECDSA, suiteRSA)), []byte{1, 0}
	e.addMessage(typeClientHello, slices.Concat(e.encodeHelloStart(), prefixLength(1, cookie), suites, compressionMethods, prefixLength(2, clientExtensions)))
}

func (e *Exchange) handleHelloVerifyRequest(body cryptobyte.String) error {
	var cookie cryptobyte.String
	if !body.Skip(2) || !body.ReadUint8LengthPrefixed(&cookie) {
		return errTruncated
	}
	e.addClientHello(cookie)
	return nil
}

// handleClientHello asks for no cookie, because ICE has verified the peer's address.
func (e *Exchange) handleClientHello(body cryptobyte.String) error {
	if err := e.readHelloStart(&body); err != nil {
		return err
	}
	var cookie, suites, compressionMethods cryptobyte.String
	if !body.ReadUint8LengthPrefixed(&cookie) || !body.ReadUint16LengthPrefixed(&suites) || !body.ReadUint8LengthPrefixed(&compressionMethods) {
		return errTruncated
	}
	if !containsWord(suites, suiteECDSA) {
		return errors.New("peer does not support TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256")
	}
	hasRenegotiationInfo, err := e.readExtensions(body)
	if err != nil {
		return err
	}
	extensions := srtpExtension
	if e.secrets.isExtended {
		extensions = slices.Concat(extensions, masterSecretExtension)
	}
	if hasRenegotiationInfo || containsWord(suites, suiteRenegotiationInfo) {
		extensions = slices.Concat(extensions, renegotiationExtension)
	}
	e.addMessage(typeServerHello, slices.Concat(e.encodeHelloStart(), encodeWords(suiteECDSA), []byte{0}, prefixLength(2, extensions)))
	return e.addServerKeyExchange()
}

func (e *Exchange) handleServerHello(body cryptobyte.String) error {
	if err := e.readHelloStart(&body); err != nil {
		return err
	}
	var suite uint16
	var compressionMethod uint8
	if !body.ReadUint16(&suite) || !body.ReadUint8(&compressionMethod) || (suite != suiteECDSA && suite != suiteRSA) || compressionMethod != 0 {
		return fmt.Errorf("cipher suite %#x with compression method %d was not offered", suite, compressionMethod)
	}
	_, err := e.readExtensions(body)
	return err
}
