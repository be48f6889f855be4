// Package dtls runs the DTLS-SRTP handshake (RFC 5764) of one transport and
// exports its SRTP keys. The caller owns the socket and passes datagrams in and out.
//
// It implements only what RFC 8827 requires of every WebRTC endpoint: one full DTLS 1.2 handshake with
// P-256, AES-128-GCM and certificates on both sides. Unlike a general DTLS connection, an Exchange
// needs no goroutine, so an event loop can run it (journal/dtls-handshake.md).
package dtls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// retransmissionInterval is constant: home links lose packets in bursts, which backoff does not avoid.
	// The standard's 1 s would add a second to every join that loses one datagram.
	retransmissionInterval = 100 * time.Millisecond
	// queueLength holds several retransmissions of the longest flight; further datagrams are dropped.
	queueLength = 16
)

// ErrFingerprintMismatch means that the peer's certificate is not the one announced in signaling.
var ErrFingerprintMismatch = errors.New("peer certificate does not match the expected fingerprint")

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
	// SendDatagram transmits a datagram, which it may keep but not modify. It must not block.
	SendDatagram func(datagram []byte)
}

// Result holds the outcome of a handshake.
type Result struct {
	// LocalKey protects sent packets and RemoteKey received ones.
	LocalKey, RemoteKey srtp.MasterKey
	// FinalFlight is the server's last datagram. A server sends it again for each
	// later DTLS handshake datagram, because that means that the client missed it.
	FinalFlight []byte
}

// Handshake runs an Exchange on a goroutine of the caller's.
type Handshake struct {
	exchange *Exchange
	incoming chan []byte
}

// NewHandshake prepares a handshake.
func NewHandshake(config Config) *Handshake {
	return &Handshake{exchange: NewExchange(config), incoming: make(chan []byte, queueLength)}
}

// DeliverDatagram queues a copy of a received DTLS datagram. It never blocks and
// may be called from any goroutine, also before Run.
func (h *Handshake) DeliverDatagram(datagram []byte) {
	select {
	case h.incoming <- bytes.Clone(datagram):
	default:
	}
}

// Run performs the handshake. It blocks until it completes, fails or ctx ends.
func (h *Handshake) Run(ctx context.Context) (Result, error) {
	startTime, timer := time.Now(), time.NewTimer(h.exchange.SendDueFlight(0))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return Result{}, fmt.Errorf("dtls: handshake: %w", ctx.Err())
		case <-timer.C:
			now := time.Since(startTime)
			timer.Reset(h.exchange.SendDueFlight(now) - now)
		case datagram := <-h.incoming:
			if result, isFinished, err := h.exchange.HandleDatagram(time.Since(startTime), datagram); isFinished {
				return result, err
			}
		}
	}
}
