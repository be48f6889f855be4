package dtls

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type handshakeOutcome struct {
	client, server           Result
	clientError, serverError error
}

// runHandshakePair connects both roles and loses the datagram with the given ordinal, counted from 1.
func runHandshakePair(t testing.TB, certificate *Certificate, serverFingerprint Fingerprint, lostOrdinal int32) handshakeOutcome {
	t.Helper()
	var (
		client, server *Handshake
		outcome        handshakeOutcome
		datagramCount  atomic.Int32
		finalFlight    atomic.Pointer[[]byte]
		group          sync.WaitGroup
	)
	isLost := func(datagram []byte) bool {
		return datagramCount.Add(1) == lostOrdinal || len(datagram) > maxDatagramBytes+25
	}
	client = NewHandshake(Config{RoleClient, certificate, serverFingerprint, func(datagram []byte) {
		if flight := finalFlight.Load(); flight != nil {
			client.DeliverDatagram(*flight)
		} else if !isLost(datagram) {
			server.DeliverDatagram(datagram)
		}
	}, nil})
	server = NewHandshake(Config{RoleServer, certificate, certificate.Fingerprint, func(datagram []byte) {
		if !isLost(datagram) {
			client.DeliverDatagram(datagram)
		}
	}, nil})
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	group.Go(func() {
		outcome.server, outcome.serverError = server.Run(ctx)
		finalFlight.Store(&outcome.server.FinalFlight)
	})
	outcome.client, outcome.clientError = client.Run(ctx)
	if outcome.clientError != nil {
		cancel()
	}
	group.Wait()
	return outcome
}

func TestBothRolesAgreeOnKeysDespiteAnyLostDatagram(t *testing.T) {
	certificate, err := GenerateCertificate()
	require.NoError(t, err)
	for lostOrdinal := range int32(6) {
		outcome := runHandshakePair(t, certificate, certificate.Fingerprint, lostOrdinal)
		require.NoError(t, outcome.clientError)
		require.NoError(t, outcome.serverError)
		require.Equal(t, outcome.client.LocalKey, outcome.server.RemoteKey)
		require.Equal(t, outcome.client.RemoteKey, outcome.server.LocalKey)
		require.NotEqual(t, outcome.client.LocalKey, outcome.client.RemoteKey)
	}
}

func TestUnexpectedCertificateIsRejected(t *testing.T) {
	certificate, err := GenerateCertificate()
	require.NoError(t, err)
	require.ErrorIs(t, runHandshakePair(t, certificate, Fingerprint{1}, 0).clientError, ErrFingerprintMismatch)
}

func FuzzParseFingerprint(f *testing.F) {
	f.Add("sha-256 " + Fingerprint{0xab, 1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if fingerprint, err := ParseFingerprint(text); err == nil {
			reparsed, err := ParseFingerprint(fingerprint.String())
			require.NoError(t, err)
			require.Equal(t, fingerprint, reparsed)
		}
	})
}

func BenchmarkHandshakePair(b *testing.B) {
	certificate, err := GenerateCertificate()
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, runHandshakePair(b, certificate, certificate.Fingerprint, 0).clientError)
	}
}
