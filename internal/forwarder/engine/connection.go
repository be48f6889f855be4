package engine

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

const (
	// maxEarlyDatagramCount holds a first keyframe. The client has keys half a round trip before the forwarder.
	maxEarlyDatagramCount = 64
	// maxAddressCount bounds the addresses from which one session is accepted.
	maxAddressCount = 4
	// addressHoldTime is how long a delayed STUN request cannot move a session back to its previous address.
	addressHoldTime      = 2 * time.Second
	maxSTUNResponseBytes = 128
)

// clientAddress is an origin of authentic datagrams.
type clientAddress struct {
	address netip.AddrPort
	// remoteFragment, restartSuffix and priority are those of the last connectivity check from address.
	// After an ICE restart, a browser uses its earlier and its new credentials on different ports.
	remoteFragment, restartSuffix string
	priority                      uint32
	// hasPlainCheck is set by a check without a nomination.
	hasPlainCheck bool
	// hasSentDTLS shows that the forwarder's ClientHello has reached the client. It is no consent, because it can be forged.
	hasSentDTLS bool

	transactionID ice.TransactionID
	nextCheckTime time.Duration
	hasConsent    bool
}

// isAggressiveAlternative reports whether a is another candidate of the agent at selected, which nominates with its
// first check, as Firefox does on every path (RFC 5245 section 8.1.1.2). That agent uses the working path with the highest priority.
func (a *clientAddress) isAggressiveAlternative(selected *clientAddress) bool {
	return selected != nil && !a.hasPlainCheck && a.remoteFragment == selected.remoteFragment && a.priority != selected.priority
}

// connection is the ICE state of a session.
type connection struct {
	session *session
	// addresses holds the authenticated origins, oldest first.
	addresses         []*clientAddress
	previousAddress   netip.AddrPort
	addressChangeTime time.Duration
	// addressChangeCount counts the new IP addresses that the client may not know of.
	addressChangeCount uint32
	// clientIP is the result of findClientAddress at the last change of address.
	clientIP netip.Addr
	// relayedClients has the client's own address by that of each TURN server which has reported it.
	relayedClients map[netip.Addr]netip.Addr

	// isChecked is set by the first authenticated connectivity check.
	isChecked                bool
	isConsentFailureReported bool
}

func (l *Loop) handleDatagram(datagram []byte, origin netip.AddrPort, arrivalTime time.Duration) {
	var isAccepted bool
	session := l.sessions.findSession(origin)
	if protocol := ice.ClassifyDatagram(datagram); protocol == ice.ProtocolSTUN {
		isAccepted = l.handleBindingRequest(datagram, origin) ||
			session != nil && (session.connection.handleConsentResponse(datagram, origin) || session.handleDrainConfirmation(datagram, origin))
	} else if session != nil {
		isAccepted = session.handleDatagram(protocol, datagram, origin, arrivalTime)
	} else if protocol == ice.ProtocolRTCP {
		isAccepted = l.handleRebinding(datagram, origin)
	}
	if !isAccepted {
		l.counters.RejectedDatagrams++
	}
}

func (s *session) handleDatagram(protocol ice.Protocol, datagram []byte, origin netip.AddrPort, arrivalTime time.Duration) bool {
	association, c := &s.association, &s.connection
	if protocol == ice.ProtocolDTLS && s.sendContext == nil {
		client := c.findAddress(origin)
		// The client sends on the path that it has selected.
		if client.hasSentDTLS = true; client.isAggressiveAlternative(c.findAddress(s.address)) {
			s.followOrigin(origin)
		}
	}
	switch {
	case protocol == ice.ProtocolRTP && s.receiveContext != nil:
		return s.publishing != nil && s.publishing.handleRTP(datagram, arrivalTime)
	case protocol == ice.ProtocolRTCP && s.receiveContext != nil:
		return s.rtcp.handleRTCP(datagram, origin)
	case association.handshake == nil:
		// After the handshake, DTLS carries only retransmissions and close_notify.
		return protocol == ice.ProtocolDTLS
	case protocol == ice.ProtocolDTLS:
		return association.queueHandshakeInput(datagram)
	case protocol == ice.ProtocolRTP && len(association.earlyDatagrams) < maxEarlyDatagramCount:
		association.earlyDatagrams = append(association.earlyDatagrams, earlyDatagram{bytes.Clone(datagram), arrivalTime})
		return true
	}
	return false
}

func (l *Loop) handleBindingRequest(datagram []byte, origin netip.AddrPort) bool {
	datagram, relayedClient := l.config.TURNAddressKey.SplitTrailer(datagram)
	request, err := l.stunCodec.ParseRequest(datagram)
	if err != nil {
		return false
	}
	s := l.sessions.byFragment[string(request.LocalFragment)]
	if s == nil {
		return false
	}
	// A browser restarts ICE without signaling, which changes its own username fragment. The password authenticates it.
	password := s.config.Credentials.Password + string(request.RestartSuffix)
	if l.stunCodec.VerifyIntegrity(password) != nil {
		return false
	}
	// Without a response, a client that answers no consent check opens a new connection.
	if origin != s.address || !s.isConsentOverdue() {
		buffer := l.reserveMessage(maxSTUNResponseBytes)
		l.commitMessage(l.stunCodec.AppendResponse(buffer, request.TransactionID, origin, password), origin, 0, 1)
		// A client checks each of the forwarder's addresses, and accepts a response only from the one that it asked.
		l.batch.messages[len(l.batch.messages)-1].Local = l.sessions.arrivalAddress
	}
	client := s.connection.registerAddress(origin)
	if client.remoteFragment != string(request.RemoteFragment) || client.restartSuffix != string(request.RestartSuffix) {
		client.remoteFragment, client.restartSuffix, client.nextCheckTime = string(request.RemoteFragment), string(request.RestartSuffix), 0
	}
	client.priority, client.hasPlainCheck = request.Priority, client.hasPlainCheck || !request.Nominated
	if relayedClient.IsValid() {
		// One of the cluster's TURN servers confirms that the owner of the allocation at origin has sent the check.
		s.connection.recordConsent(client)
		if s.connection.relayedClients == nil {
			s.connection.relayedClients = map[netip.Addr]netip.Addr{}
		}
		s.connection.relayedClients[origin.Addr()] = relayedClient
	}

	isDelayed := origin == s.connection.previousAddress && l.now-s.connection.addressChangeTime < addressHoldTime
	selected := s.connection.findAddress(s.address)
	isOutranked := client.isAggressiveAlternative(selected) && !s.connection.isBetterAlternative(client)
	if selected == nil || request.Nominated && !isDelayed && !isOutranked {
		if origin != s.address && relayedClient.IsValid() {
			s.repair.repairFailedPath()
		}
		s.followOrigin(origin)
	} else {
		// The consent then arrives with the nomination.
		s.connection.requestConsent(client, l.sessions.arrivalAddress)
	}
	s.noteActivity()
	if !s.connection.isChecked {
		s.connection.isChecked = true
		if s.config.Adopted != nil {
			s.association.completeAdoption()
		} else {
			l.handshakes.queueStart(s)
		}
	}
	return true
}

// isBetterAlternative reports whether client's aggressive nomination replaces the selected address.
// A path may work in one direction only, so its priority counts only once the client has answered there.
func (c *connection) isBetterAlternative(client *clientAddress) bool {
	s := c.session
	selected := c.findAddress(s.address)
	if !client.hasConsent || !client.isAggressiveAlternative(selected) {
		return false
	}
	isSelectedUnanswered := s.consentDeadline != 0 || s.sendContext == nil && !selected.hasConsent && !selected.hasSentDTLS
	return isSelectedUnanswered || client.priority > selected.priority
}

// isSupersededByRestart reports whether an aggressive nomination of a later ICE generation has replaced origin within
// addressHoldTime. Its agent sends from origin until the response arrives, and then closes that port.
func (c *connection) isSupersededByRestart(origin netip.AddrPort) bool {
	s := c.session
	if s.loop.now-c.addressChangeTime >= addressHoldTime {
		return false
	}
	client, selected := c.findAddress(origin), c.findAddress(s.address)
	return client != nil && !selected.hasPlainCheck && client.remoteFragment != selected.remoteFragment &&
		slices.Index(c.addresses, client) < slices.Index(c.addresses, selected)
}

// findAddress returns nil if address is not registered.
func (c *connection) findAddress(address netip.AddrPort) *clientAddress {
	for _, client := range c.addresses {
		if client.address == address {
			return client
		}
	}
	return nil
}

func (c *connection) registerAddress(address netip.AddrPort) *clientAddress {
	s := c.session
	s.loop.sessions.addAddress(s, address)
	if client := c.findAddress(address); client != nil {
		return client
	}
	if len(c.addresses) == maxAddressCount {
		oldest := slices.IndexFunc(c.addresses, func(client *clientAddress) bool { return client.address != s.address })
		s.loop.sessions.removeAddress(s, c.addresses[oldest].address)
		c.addresses = slices.Delete(c.addresses, oldest, oldest+1)
	}
	client := c.createClientAddress(address)
	c.addresses = append(c.addresses, client)
	return client
}

// selectAddress makes address, which differs from the current one, the destination of everything that the session sends.
func (c *connection) selectAddress(address netip.AddrPort) {
	s := c.session
	isKnownToClient := c.registerAddress(address).isAggressiveAlternative(c.findAddress(s.address)) || address == c.previousAddress
	previousIP := c.clientIP
	c.previousAddress, c.addressChangeTime = s.address, s.loop.now
	s.address = address
	if c.clientIP = c.findClientAddress(); previousIP.IsValid() && c.clientIP != previousIP && !isKnownToClient {
		c.announceAddressChange()
	}
	s.bandwidth.noteAddressChange()
}

// findClientAddress returns the address from which the client reaches the forwarder, also through the ICE-TCP bridge or a TURN server.
func (c *connection) findClientAddress() netip.Addr {
	s := c.session
	if address, isRelayed := c.relayedClients[s.address.Addr()]; isRelayed {
		return address
	}
	if findBridged := s.loop.config.FindBridgedClient; findBridged != nil {
		if address, isBridged := findBridged(s.address); isBridged {
			return address
		}
	}
	return s.address.Addr()
}

func (c *connection) releaseConnection() {
	s := c.session
	if s.association.handshake != nil {
		s.association.handshake.Cancel()
	}
	s.loop.sessions.removeSession(s)
}
