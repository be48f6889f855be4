// Package dtls runs the DTLS-SRTP handshake (RFC 5764) of one transport and
// exports its SRTP keys. The caller owns the socket and passes datagrams in and
// out. Nothing of a handshake remains after it ends, not even a goroutine.
package dtls

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	piondtls "github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"

	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// RetransmissionInterval is constant: home links lose packets in bursts, which backoff does not avoid.
	// The standard's 1 s would add a second to every join that loses one datagram.
	RetransmissionInterval = 100 * time.Millisecond
	// maxDatagramBytes keeps the handshake within a path MTU of 1,200 bytes, also over IPv6.
	maxDatagramBytes = 1100
)

// ErrFingerprintMismatch means that the peer's certificate is not the one announced in signaling.
var ErrFingerprintMismatch = errors.New("dtls: peer certificate does not match the expected fingerprint")

// Role is the side of the handshake.
type Role uint8

// A forwarder is the client, which saves a round trip; a participant is the server.
const (
	RoleClient Role = iota
	RoleServer
)

// Config describes one handshake.
type Config struct {
	Role              Role
	Certificate       *Certificate
	RemoteFingerprint Fingerprint
	// SendDatagram transmits a datagram, which it may keep but not modify. It is
	// called from other goroutines, never after Run returns, and must not block.
	SendDatagram func(datagram []byte)
	// OnIdle, if set, is called like SendDatagram whenever the handshake has read every delivered datagram.
	OnIdle func()
}

// Result holds the outcome of a handshake.
type Result struct {
	// LocalKey protects sent packets and RemoteKey received ones.
	LocalKey, RemoteKey srtp.MasterKey
	// FinalFlight is the server's last datagram. A server sends it again for each
	// later DTLS handshake datagram, because that means that the client missed it.
	FinalFlight []byte
}

// Handshake is one DTLS handshake.
type Handshake struct {
	config Config
	pipe   *datagramPipe
}

// NewHandshake prepares a handshake. It starts no goroutine.
func NewHandshake(config Config) *Handshake {
	return &Handshake{config: config, pipe: newDatagramPipe(config.SendDatagram, config.OnIdle)}
}

// DeliverDatagram queues a copy of a received DTLS datagram. It never blocks and
// may be called from any goroutine, also before Run.
func (h *Handshake) DeliverDatagram(datagram []byte) { h.pipe.enqueueDatagram(datagram) }

// Run performs the handshake. It blocks until it completes, fails or ctx ends.
func (h *Handshake) Run(ctx context.Context) (Result, error) {
	connection, err := h.createConnection()
	if err != nil {
		return Result{}, fmt.Errorf("dtls: configure handshake: %w", err)
	}
	err = connection.HandshakeContext(ctx)
	// The pipe closes first: a browser ends the transport when it receives close_notify.
	finalFlight := h.pipe.stopWriting()
	defer func() { _ = connection.Close() }()
	if err != nil {
		return Result{}, fmt.Errorf("dtls: handshake: %w", err)
	}
	clientKey, serverKey, err := exportKeys(connection)
	if h.config.Role == RoleServer {
		return Result{LocalKey: serverKey, RemoteKey: clientKey, FinalFlight: finalFlight}, err
	}
	return Result{LocalKey: clientKey, RemoteKey: serverKey}, err
}

var silentLoggerFactory = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

func (h *Handshake) createConnection() (*piondtls.Conn, error) {
	sharedOptions := []piondtls.Option{
		piondtls.WithCertificates(h.config.Certificate.keyPair),
		piondtls.WithCipherSuites(piondtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, piondtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256),
		piondtls.WithSRTPProtectionProfiles(piondtls.SRTP_AEAD_AES_128_GCM),
		// pion derives the public key twice, which only P-256 does from a table.
		piondtls.WithEllipticCurves(elliptic.P256, elliptic.X25519),
		piondtls.WithFlightInterval(RetransmissionInterval),
		piondtls.WithDisableRetransmitBackoff(true),
		piondtls.WithMTU(maxDatagramBytes),
		piondtls.WithLoggerFactory(silentLoggerFactory),
		// WebRTC certificates are self-signed; the fingerprint replaces chain verification.
		piondtls.WithInsecureSkipVerify(true),
		piondtls.WithVerifyPeerCertificate(h.verifyFingerprint),
	}
	var clientOptions []piondtls.ClientOption
	// ICE has verified the peer's address, so the cookie exchange would only add a round trip.
	serverOptions := []piondtls.ServerOption{
		piondtls.WithInsecureSkipVerifyHello(true), piondtls.WithClientAuth(piondtls.RequireAnyClientCert),
	}
	for _, option := range sharedOptions {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	if h.config.Role == RoleServer {
		return piondtls.ServerWithOptions(h.pipe, pipeAddress, serverOptions...)
	}
	return piondtls.ClientWithOptions(h.pipe, pipeAddress, clientOptions...)
}

func (h *Handshake) verifyFingerprint(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) == 0 || sha256.Sum256(certificates[0]) != h.config.RemoteFingerprint {
		return ErrFingerprintMismatch
	}
	return nil
}

func exportKeys(connection *piondtls.Conn) (clientKey, serverKey srtp.MasterKey, err error) {
	profile, _ := connection.SelectedSRTPProtectionProfile()
	state, ok := connection.ConnectionState()
	if !ok || profile != piondtls.SRTP_AEAD_AES_128_GCM {
		return clientKey, serverKey, errors.New("dtls: peer did not negotiate SRTP_AEAD_AES_128_GCM")
	}
	material, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, 2*(len(clientKey.Key)+len(clientKey.Salt)))
	if err != nil {
		return clientKey, serverKey, fmt.Errorf("dtls: export SRTP keys: %w", err)
	}
	for _, field := range [][]byte{clientKey.Key[:], serverKey.Key[:], clientKey.Salt[:], serverKey.Salt[:]} {
		material = material[copy(field, material):]
	}
	return clientKey, serverKey, nil
}
