package engine

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// A client can forge the source address of its authentic packets. So an address that has not carried the DTLS
// handshake must answer a STUN request with an unpredictable transaction ID (RFC 7675). Media waits for that
// round trip, unless the client is known to receive at the IP address. Media to another port of that one is limited until it ends.

const (
	// consentTimeout is the total time for which a session sends to ports that do not answer.
	// It is available again once the session has used none of it for consentRenewalInterval.
	consentTimeout         = time.Second
	consentRenewalInterval = 30 * time.Second
	// consentCheckInterval separates the requests. Each follows an authentic datagram from the address.
	consentCheckInterval = 100 * time.Millisecond
)

// consentState is what a session needs besides consentDeadline to validate its address.
type consentState struct {
	session *session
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
	s.loop.sessions.recordLocalAddress(origin)
	// Each RTCP packet comes here, and usually reads nothing of s.connection, which is not prefetched.
	if origin != s.address {
		s.connection.consent.resetConsent(origin)
		s.connection.selectAddress(origin)
		// Only the cluster's TURN servers and the ICE-TCP bridge name another client address, and they forge no source.
		isKnownIP := origin.Addr() == s.connection.consent.getConsentedIP() || origin.Addr() != s.connection.findClientAddress()
		s.isAwaitingConsent = s.consentDeadline != 0 && !isKnownIP
	}
	if s.consentDeadline != 0 {
		s.connection.consent.sendDueConsentCheck()
	}
}

// getConsentedIP returns the last IP address that has consented, to this session or to the one that it has adopted.
func (c *consentState) getConsentedIP() netip.Addr {
	s := c.session
	if s.consentDeadline == 0 {
		return s.address.Addr()
	}
	if c.address.IsValid() {
		return c.address.Addr()
	}
	// An association without the field gives the zero value, which equals no origin.
	adoptedIP, _ := netip.AddrFromSlice(s.config.Adopted.GetConsentedIp())
	return adoptedIP
}

func (c *consentState) resetConsent(nextAddress netip.AddrPort) {
	s, now := c.session, c.session.loop.now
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
		c.recordConsent()
		return
	}
	s.consentDeadline, c.nextCheckTime = now+consentTimeout-c.usedDuration, now
	_, _ = rand.Read(c.transactionID[:]) // It never returns an error.
}

func (c *consentState) recordConsent() {
	s := c.session
	if s.isAwaitingConsent || s.isConsentOverdue() {
		s.scheduleService(s.loop.now)
	}
	s.consentDeadline, s.isAwaitingConsent = 0, false
}

func (c *consentState) sendDueConsentCheck() {
	s, l := c.session, c.session.loop
	if s.consentDeadline == 0 || l.now < c.nextCheckTime {
		return
	}
	c.nextCheckTime = l.now + consentCheckInterval
	remote := ice.Credentials{UsernameFragment: c.remoteFragment, Password: s.config.Parameters.RemoteIcePassword}
	l.queueDatagram(l.stunCodec.AppendConsentRequest(nil, c.transactionID, s.config.Credentials.UsernameFragment, remote), s.address)
}

// handleConsentResponse reports whether datagram answers the pending request.
func (c *consentState) handleConsentResponse(datagram []byte) bool {
	s, codec := c.session, &c.session.loop.stunCodec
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
	c.recordConsent()
	return true
}
