package engine

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// A client can forge the source address of its authentic packets. So an address that has not carried the DTLS
// handshake gets media only after it has answered a STUN request with an unpredictable transaction ID (RFC 7675).

const (
	// consentTimeout is the time after which a selected address without consent gets no more requests, and no
	// responses to its checks. It covers each outage through which a client keeps its transport.
	consentTimeout = signaling.PathFailureTimeout
	// consentCheckInterval separates the requests to one address.
	consentCheckInterval = 100 * time.Millisecond
)

// createClientAddress assumes the ICE agent of the selected address, because a NAT's change of address is not visible to it.
func (c *connection) createClientAddress(address netip.AddrPort) *clientAddress {
	s := c.session
	created := &clientAddress{address: address, hasConsent: address == c.getAdoptedAddress()}
	if selected := c.findAddress(s.address); selected != nil {
		created.remoteFragment, created.restartSuffix, created.priority = selected.remoteFragment, selected.restartSuffix, selected.priority
	}
	// The ICE-TCP bridge has completed a TCP handshake with the client.
	if findBridged := s.loop.config.FindBridgedClient; findBridged != nil && !created.hasConsent {
		_, created.hasConsent = findBridged(address)
	}
	_, _ = rand.Read(created.transactionID[:]) // It never returns an error.
	return created
}

// getAdoptedAddress returns the address that has consented to the predecessor, or the zero value, which equals no origin.
func (c *connection) getAdoptedAddress() (address netip.AddrPort) {
	_ = address.UnmarshalBinary(c.session.config.Adopted.GetConsentedAddress())
	return address
}

// encodeConsentedAddress returns Association.consented_address.
func (c *connection) encodeConsentedAddress() []byte {
	s := c.session
	if s.consentDeadline != 0 {
		return s.config.Adopted.GetConsentedAddress()
	}
	encoded, _ := s.address.MarshalBinary() // It never returns an error.
	return encoded
}

func (s *session) isConsentOverdue() bool {
	return s.consentDeadline != 0 && s.loop.now >= s.consentDeadline
}

// followOrigin moves the session to the origin of an authentic datagram, and requests consent while origin has not given it.
func (s *session) followOrigin(origin netip.AddrPort) {
	s.loop.sessions.recordLocalAddress(origin)
	// Each RTCP packet comes here, and usually reads nothing of s.connection, which is not prefetched.
	if origin != s.address {
		s.connection.changeAddress(origin)
	}
	if s.consentDeadline != 0 {
		s.connection.requestSelectedConsent()
	}
}

func (c *connection) changeAddress(origin netip.AddrPort) {
	s := c.session
	// The first address needs no request: the session has no keys until the handshake has completed there.
	carriesHandshake := !s.address.IsValid() && s.config.Adopted == nil
	if s.isConnected() && s.consentDeadline == 0 {
		c.findAddress(s.address).hasConsent = true
	}
	c.selectAddress(origin)
	if carriesHandshake || c.findAddress(origin).hasConsent {
		s.resumeSending()
	} else {
		s.consentDeadline = s.loop.now + consentTimeout
	}
}

func (c *connection) recordConsent(client *clientAddress) {
	if client.hasConsent = true; client.address == c.session.address {
		c.session.resumeSending()
	}
}

func (s *session) resumeSending() {
	if s.consentDeadline != 0 {
		s.consentDeadline = 0
		s.scheduleService(s.loop.now)
	}
}

func (c *connection) getRemotePassword(client *clientAddress) string {
	return ice.DecryptRestartPassword(client.restartSuffix, client.remoteFragment, c.session.config.Parameters.RemoteIcePassword)
}

// requestSelectedConsent also schedules the service that repeats the request until consentDeadline.
// A client that gets no media may send nothing for 5 s, so a lost request cannot wait for its next datagram.
func (c *connection) requestSelectedConsent() {
	s := c.session
	selected := c.findAddress(s.address)
	c.reportMissingPassword(selected)
	c.requestConsent(selected, s.loop.sessions.localAddresses[s.address])
	s.scheduleService(max(selected.nextCheckTime, s.loop.now+tickDuration))
}

// reportMissingPassword tells the owner once if selected is from an ICE restart whose password the client has not passed.
// The client can only refuse its consent requests.
func (c *connection) reportMissingPassword(selected *clientAddress) {
	s := c.session
	if s.isConnected() && !c.isConsentFailureReported && selected.restartSuffix == "" && selected.remoteFragment != s.config.Parameters.RemoteIceUfrag {
		c.isConsentFailureReported = true
		s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_ConsentFailure{ConsentFailure: s.config.Key.ConvertToProto()}})
	}
}

// requestConsent sends from localAddress, which must be the destination of an authentic datagram from client.
func (c *connection) requestConsent(client *clientAddress, localAddress netip.Addr) {
	s, l := c.session, c.session.loop
	if client.hasConsent || client.address == s.address && s.consentDeadline == 0 || l.now < client.nextCheckTime {
		return
	}
	client.nextCheckTime = l.now + consentCheckInterval
	c.sendBindingRequest(client, client.transactionID, localAddress)
}

func (c *connection) sendBindingRequest(client *clientAddress, id ice.TransactionID, localAddress netip.Addr) {
	s, l := c.session, c.session.loop
	remote := ice.Credentials{UsernameFragment: client.remoteFragment, Password: c.getRemotePassword(client)}
	l.queueDatagram(l.stunCodec.AppendConsentRequest(nil, id, s.config.Credentials.UsernameFragment+client.restartSuffix, remote), client.address)
	l.batch.messages[len(l.batch.messages)-1].Local = localAddress
}

func (c *connection) isBindingResponse(datagram []byte, client *clientAddress, expectedID ice.TransactionID) bool {
	id, err := c.session.loop.stunCodec.ParseResponse(datagram, c.getRemotePassword(client))
	return err == nil && id == expectedID
}

// handleConsentResponse reports whether datagram answers the request to origin.
func (c *connection) handleConsentResponse(datagram []byte, origin netip.AddrPort) bool {
	client := c.findAddress(origin)
	if client == nil || client.hasConsent || !c.isBindingResponse(datagram, client, client.transactionID) {
		return false
	}
	if c.recordConsent(client); c.isBetterAlternative(client) {
		c.session.followOrigin(origin)
	}
	return true
}
