package dtls

import (
	"bytes"
	"crypto/ecdsa"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// exchangePair connects both roles without goroutines. Its arrays are indexed by Role.
type exchangePair struct {
	exchanges  [2]*Exchange
	inboxes    [2][][]byte
	results    [2]Result
	isFinished [2]bool
	errors     [2]error
}

func newExchangePair(certificates [2]*Certificate) *exchangePair {
	pair := &exchangePair{}
	for role := range Role(2) {
		pair.exchanges[role] = NewExchange(Config{role, certificates[role], certificates[1-role].Fingerprint, func(datagram []byte) {
			pair.inboxes[1-role] = append(pair.inboxes[1-role], bytes.Clone(datagram))
		}})
	}
	return pair
}

func generateCertificates(t testing.TB) (certificates [2]*Certificate) {
	for role := range certificates {
		var err error
		certificates[role], err = GenerateCertificate()
		require.NoError(t, err)
	}
	return certificates
}

// deliverFlights passes each of the four flights through modifyFlight.
func (p *exchangePair) deliverFlights(modifyFlight func(flightIndex int, datagram []byte) []byte) {
	p.exchanges[RoleClient].SendDueFlight(0)
	for flightIndex := range 4 {
		if role := 1 - flightIndex%2; len(p.inboxes[role]) > 0 && !p.isFinished[role] {
			p.results[role], p.isFinished[role], p.errors[role] = p.exchanges[role].HandleDatagram(0, modifyFlight(flightIndex, p.inboxes[role][0]))
			p.inboxes[role] = nil
		}
	}
}

func (p *exchangePair) hasKeys(role Role) bool { return p.isFinished[role] && p.errors[role] == nil }

func keepFlight(_ int, datagram []byte) []byte { return datagram }

func TestRejectPeerWithoutTheCertificatesPrivateKey(t *testing.T) {
	for role := range Role(2) {
		certificates := generateCertificates(t)
		certificates[role].keyPair.PrivateKey = certificates[1-role].keyPair.PrivateKey.(*ecdsa.PrivateKey)
		pair := newExchangePair(certificates)
		pair.deliverFlights(keepFlight)
		require.ErrorIs(t, pair.errors[1-role], errInvalidSignature)
	}
}

func TestEachRoleRejectsAnUnexpectedCertificate(t *testing.T) {
	for role := range Role(2) {
		pair := newExchangePair(generateCertificates(t))
		pair.exchanges[role].config.RemoteFingerprint[0]++
		pair.deliverFlights(keepFlight)
		require.ErrorIs(t, pair.errors[role], ErrFingerprintMismatch)
	}
}

func TestRejectClientThatOmitsItsSignature(t *testing.T) {
	pair := newExchangePair(generateCertificates(t))
	pair.deliverFlights(func(flightIndex int, datagram []byte) []byte {
		if client := pair.exchanges[RoleClient]; flightIndex == 2 {
			client.transcript = client.transcript[:len(client.transcript)-len(client.flight[2])-len(client.flight[3])]
			client.flight, client.sendSequence = client.flight[:2], client.sendSequence-2
			client.addMessage(typeFinished, client.secrets.computeVerifyData(RoleClient, client.transcript))
			return client.records.encodeFlight(client.flight)
		}
		return datagram
	})
	require.ErrorContains(t, pair.errors[RoleServer], "message type 20; expected 15")
}

func TestAcceptOnlyAnEncryptedAndCorrectFinished(t *testing.T) {
	for _, test := range []struct {
		epoch      uint64
		flippedBit byte
	}{{0, 0}, {1, 1}, {1, 0}} {
		pair := newExchangePair(generateCertificates(t))
		pair.deliverFlights(func(flightIndex int, datagram []byte) []byte {
			if server := pair.exchanges[RoleServer]; flightIndex == 3 {
				server.flight[0][messageHeaderBytes] ^= test.flippedBit
				return server.records.appendRecord(nil, contentHandshake, test.epoch, server.flight[0])
			}
			return datagram
		})
		require.Equal(t, test.epoch == 1 && test.flippedBit == 0, pair.hasKeys(RoleClient), "%+v", test)
	}
}

func TestRepeatAnUnansweredFlightWithNewRecordNumbers(t *testing.T) {
	pair := newExchangePair(generateCertificates(t))
	for now := time.Duration(0); now < 2*retransmissionInterval; now += time.Millisecond {
		pair.exchanges[RoleClient].SendDueFlight(now)
	}
	require.Len(t, pair.inboxes[RoleServer], 2)
	require.NotEqual(t, pair.inboxes[RoleServer][0], pair.inboxes[RoleServer][1])
}

// checkModifiedFlight XORs mask into one flight. A side may still finish, because record headers are not authenticated.
func checkModifiedFlight(t *testing.T, certificates [2]*Certificate, modifiedIndex, offset int, mask []byte) {
	pair := newExchangePair(certificates)
	pair.deliverFlights(func(flightIndex int, datagram []byte) []byte {
		for index := 0; flightIndex == modifiedIndex && index < len(mask) && offset+index < len(datagram); index++ {
			datagram[offset+index] ^= mask[index]
		}
		return datagram
	})
	client, server := pair.exchanges[RoleClient], pair.exchanges[RoleServer]
	if pair.hasKeys(RoleServer) {
		require.True(t, bytes.HasPrefix(server.transcript, client.transcript))
	}
	if pair.hasKeys(RoleClient) {
		require.Equal(t, server.transcript, client.transcript)
		require.Equal(t, pair.results[RoleServer].LocalKey, pair.results[RoleClient].RemoteKey)
	}
}

func TestNoModifiedByteYieldsDifferentTranscripts(t *testing.T) {
	certificates := generateCertificates(t)
	newExchangePair(certificates).deliverFlights(func(flightIndex int, datagram []byte) []byte {
		for offset := range datagram {
			checkModifiedFlight(t, certificates, flightIndex, offset, []byte{1 << (offset % 8)})
		}
		return datagram
	})
}

func FuzzModifiedFlight(f *testing.F) {
	certificates := generateCertificates(f)
	for flightIndex := range uint8(4) {
		f.Add(flightIndex, uint16(20), []byte{1})
	}
	f.Fuzz(func(t *testing.T, flightIndex uint8, offset uint16, mask []byte) {
		checkModifiedFlight(t, certificates, int(flightIndex%4), int(offset%1000), mask)
	})
}
