package engine

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// A client can forge the source address of its authentic packets. So an address that has not carried the DTLS
// handshake must answer a STUN request with an unpredictable transaction ID (RFC 7675). As in QUIC's
// migration (RFC 9000 section 9.3), media does not wait for that round trip, but is limited until it ends.

const (
	// consentTimeout is the total time for which a session sends to addresses that do not answer.
	// It is available again once the session has used none of it for consentRenewalInterval.
	consentTimeout         = time.Second
	consentRenewalInterval = 30 * time.Second
	// consentCheckInterval separates the requests. Each follows an authentic datagram from the address.
	consentCheckInterval = 100 * time.Millisecond
)

// consentState is what a session needs besides consentDeadline to validate its address.
type consentState struct {
	// address is the last one with consent that the session has left.
	address       netip.AddrPort
	transactionID ice.TransactionID
	nextCheckTime time.Duration
	// usedDuration is the part of consentTimeout that earlier addresses have used, the last of them until useTime.
	usedDuration, useTime time.Duration
	// remoteFragment is the client's username fragment in its last connectivity check.
	remoteFragment string
}

func (s *session) isConsentOverdue() bool {
	return s.consentDeadline != 0 && s.loop.now >= s.consentDeadline
}

// followOrigin moves the session to the origin of an authentic datagram, and requests consent while origin has not given it.
func (s *session) followOrigin(origin netip.AddrPort) {
	if origin != s.address {
		s.resetConsent(origin)
	}
	s.selectAddress(origin)
	s.sendDueConsentCheck()
}

func (s *session) resetConsent(nextAddress netip.AddrPort) {
	c, now := &s.connection.consent, s.loop.now
	if s.consentDeadline != 0 {
		c.usedDuration, c.useTime = consentTimeout-max(s.consentDeadline-now, 0), now
	} else if now-c.useTime >= consentRenewalInterval {
		c.usedDuration = 0
	}
	if !s.address.IsValid() && s.config.Adopted == nil {
		// The session has no keys until the handshake has completed at this address, or another one was requested to consent.
		return
	}
	if s.consentDeadline == 0 && s.sendContext != nil {
		c.address = s.address
	}
	if nextAddress == c.address {
		s.recordConsent()
		return
	}
	s.consentDeadline, c.nextCheckTime = now+consentTimeout-c.usedDuration, now
	_, _ = rand.Read(c.transactionID[:]) // It never returns an error.
}

func (s *session) recordConsent() {
	if s.isConsentOverdue() {
		s.scheduleService(s.loop.now)
	}
	s.consentDeadline = 0
}

func (s *session) sendDueConsentCheck() {
	c, l := &s.connection.consent, s.loop
	if s.consentDeadline == 0 || l.now < c.nextCheckTime {
		return
	}
	c.nextCheckTime = l.now + consentCheckInterval
	remote := ice.Credentials{UsernameFragment: c.remoteFragment, Password: s.config.Parameters.RemoteIcePassword}
	l.queueDatagram(l.stunCodec.AppendConsentRequest(nil, c.transactionID, s.config.Credentials.UsernameFragment, remote), s.address)
}

// handleConsentResponse reports whether datagram answers the pending request.
func (s *session) handleConsentResponse(datagram []byte) bool {
	c, codec := &s.connection.consent, &s.loop.stunCodec
	if s.consentDeadline == 0 {
		return false
	}
	id, err := codec.ParseResponse(datagram, s.config.Parameters.RemoteIcePassword)
	if err != nil && c.remoteFragment != s.config.Parameters.RemoteIceUfrag {
		// A browser that has restarted ICE without signaling has another password, so it can only refuse the request.
		id, err = codec.ParseUnauthorizedResponse(datagram)
	}
	if err != nil || id != c.transactionID {
		return false
	}
	s.recordConsent()
	return true
}
