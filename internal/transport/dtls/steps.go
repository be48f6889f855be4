package dtls

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// Handshake message types.
const (
	typeClientHello        = 1
	typeServerHello        = 2
	typeHelloVerifyRequest = 3
	typeCertificate        = 11
	typeServerKeyExchange  = 12
	typeCertificateRequest = 13
	typeServerHelloDone    = 14
	typeCertificateVerify  = 15
	typeClientKeyExchange  = 16
	typeFinished           = 20
)

// No message is optional, so a peer cannot skip its authentication.
var (
	clientSteps = []step{
		{typeServerHello, (*Exchange).handleServerHello},
		{typeCertificate, (*Exchange).handleCertificate},
		{typeServerKeyExchange, (*Exchange).handleServerKeyExchange},
		// There is only one certificate to choose from.
		{typeCertificateRequest, func(*Exchange, cryptobyte.String) error { return nil }},
		{typeServerHelloDone, (*Exchange).handleServerHelloDone},
		{typeFinished, (*Exchange).handleFinished},
	}
	serverSteps = []step{
		{typeClientHello, (*Exchange).handleClientHello},
		{typeCertificate, (*Exchange).handleCertificate},
		{typeClientKeyExchange, (*Exchange).handleClientKeyExchange},
		{typeCertificateVerify, (*Exchange).handleCertificateVerify},
		{typeFinished, (*Exchange).handleFinished},
	}
)

var (
	errTruncated = errors.New("message is truncated")
	// curveParameters names P-256 in a ServerKeyExchange (RFC 8422 section 5.4).
	curveParameters = []byte{3, 0, groupP256}
	// certificateTypes lists ecdsa_sign and rsa_sign.
	certificateTypes = []byte{2, 64, 1}
)

func (e *Exchange) addCertificate() {
	e.addMessage(typeCertificate, prefixLength(3, prefixLength(3, e.config.Certificate.keyPair.Certificate[0])))
}

func (e *Exchange) handleCertificate(body cryptobyte.String) error {
	var chain, certificate cryptobyte.String
	if !body.ReadUint24LengthPrefixed(&chain) || !chain.ReadUint24LengthPrefixed(&certificate) {
		return errTruncated
	}
	return e.peer.setCertificate(certificate, e.config.RemoteFingerprint)
}

// addServerKeyExchange adds the rest of the flight that starts with the ServerHello.
func (e *Exchange) addServerKeyExchange() (err error) {
	if e.ephemeralKey, err = ecdh.P256().GenerateKey(rand.Reader); err != nil {
		return err
	}
	parameters := slices.Concat(curveParameters, prefixLength(1, e.ephemeralKey.PublicKey().Bytes()))
	signature, err := e.config.Certificate.signContent(append(e.secrets.joinRandoms(RoleClient), parameters...))
	e.addCertificate()
	e.addMessage(typeServerKeyExchange, append(parameters, signature...))
	e.addMessage(typeCertificateRequest, slices.Concat(certificateTypes, signatureSchemes, prefixLength(2, nil)))
	e.addMessage(typeServerHelloDone, nil)
	return err
}

func (e *Exchange) handleServerKeyExchange(body cryptobyte.String) error {
	if !bytes.HasPrefix(body, curveParameters) {
		return errors.New("the key exchange does not use P-256")
	}
	remainder := body[len(curveParameters):]
	if err := e.peer.readEphemeralKey(&remainder); err != nil {
		return err
	}
	return e.peer.verifySignature(append(e.secrets.joinRandoms(RoleClient), body[:len(body)-len(remainder)]...), remainder)
}

func (e *Exchange) handleServerHelloDone(cryptobyte.String) (err error) {
	if e.ephemeralKey, err = ecdh.P256().GenerateKey(rand.Reader); err != nil {
		return err
	}
	e.flight = nil
	e.addCertificate()
	e.addMessage(typeClientKeyExchange, prefixLength(1, e.ephemeralKey.PublicKey().Bytes()))
	if err := e.deriveKeys(); err != nil {
		return err
	}
	signature, err := e.config.Certificate.signContent(e.transcript)
	e.addMessage(typeCertificateVerify, signature)
	e.addMessage(typeFinished, e.secrets.computeVerifyData(RoleClient, e.transcript))
	return err
}

func (e *Exchange) handleClientKeyExchange(body cryptobyte.String) error {
	if err := e.peer.readEphemeralKey(&body); err != nil {
		return err
	}
	return e.deriveKeys()
}

func (e *Exchange) deriveKeys() error {
	sharedSecret, err := e.ephemeralKey.ECDH(e.peer.ephemeralKey)
	if err != nil {
		return err
	}
	keys := e.secrets.deriveRecordKeys(sharedSecret, e.transcript)
	e.records.localKey, e.records.remoteKey = keys[e.config.Role], keys[1-e.config.Role]
	return nil
}

func (e *Exchange) handleCertificateVerify(body cryptobyte.String) error {
	return e.peer.verifySignature(e.getTranscriptBefore(body), body)
}

func (e *Exchange) handleFinished(body cryptobyte.String) error {
	if !hmac.Equal(body, e.secrets.computeVerifyData(1-e.config.Role, e.getTranscriptBefore(body))) {
		return errors.New("peer has another transcript or master secret")
	}
	if e.config.Role == RoleServer {
		e.flight = nil
		e.addMessage(typeFinished, e.secrets.computeVerifyData(RoleServer, e.transcript))
	}
	return nil
}
