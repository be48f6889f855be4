package engine

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/dtls"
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

// connection is the ICE and DTLS state of a session.
type connection struct {
	// addresses holds the authenticated origins, oldest first.
	addresses         []netip.AddrPort
	previousAddress   netip.AddrPort
	addressChangeTime time.Duration
	// addressChangeCount counts the new IP addresses that the client may not know of.
	addressChangeCount uint32
	consent            consentState
	// relayedClients has the client's own address by that of each TURN server which has reported it.
	relayedClients map[netip.Addr]netip.Addr

	// isChecked is set by the first authenticated connectivity check.
	isChecked bool
	// handshake is set while it runs.
	handshake dtls.Exchange
	// handshakeInput waits for the handshake's next step.
	handshakeInput [][]byte
	earlyDatagrams []earlyDatagram

	// keys is clusterpb.Association.Keys, or nil unless the session is adoptable and has them.
	keys []byte
	// reportedSequence is the last reported clusterpb.Association.TransportSequence.
	reportedSequence uint16
}

type earlyDatagram struct {
	content     []byte
	arrivalTime time.Duration
}

func (l *Loop) handleDatagram(datagram []byte, origin netip.AddrPort, arrivalTime time.Duration) {
	var isAccepted bool
	session := l.sessions.findSession(origin)
	if protocol := ice.ClassifyDatagram(datagram); protocol == ice.ProtocolSTUN {
		isAccepted = l.handleBindingRequest(datagram, origin) || session != nil && session.handleConsentResponse(datagram)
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
	connection := &s.connection
	switch {
	case protocol == ice.ProtocolRTP && s.receiveContext != nil:
		return s.handleRTP(datagram, arrivalTime)
	case protocol == ice.ProtocolRTCP && s.receiveContext != nil:
		return s.handleRTCP(datagram, origin)
	case connection.handshake == nil:
		// After the handshake, DTLS carries only retransmissions and close_notify.
		return protocol == ice.ProtocolDTLS
	case protocol == ice.ProtocolDTLS:
		return s.queueHandshakeInput(datagram)
	case protocol == ice.ProtocolRTP && len(connection.earlyDatagrams) < maxEarlyDatagramCount:
		connection.earlyDatagrams = append(connection.earlyDatagrams, earlyDatagram{bytes.Clone(datagram), arrivalTime})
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
	// A browser restarts ICE without signaling, which changes its own username fragment. The password authenticates it.
	if s == nil || l.stunCodec.VerifyIntegrity(s.config.Credentials.Password) != nil {
		return false
	}
	// Without a response, a client that answers no consent check opens a new connection.
	if origin != s.address || !s.isConsentOverdue() {
		buffer := l.reserveMessage(maxSTUNResponseBytes)
		l.commitMessage(l.stunCodec.AppendResponse(buffer, request.TransactionID, origin, s.config.Credentials.Password), origin, 0, 1)
		// A client checks each of the forwarder's addresses, and accepts a response only from the one that it asked.
		l.batch.messages[len(l.batch.messages)-1].Local = l.sessions.arrivalAddress
	}
	if consent := &s.connection.consent; consent.remoteFragment != string(request.RemoteFragment) {
		consent.remoteFragment = string(request.RemoteFragment)
	}
	if relayedClient.IsValid() {
		if s.connection.relayedClients == nil {
			s.connection.relayedClients = map[netip.Addr]netip.Addr{}
		}
		s.connection.relayedClients[origin.Addr()] = relayedClient
	}

	s.registerAddress(origin)
	isDelayed := origin == s.connection.previousAddress && l.now-s.connection.addressChangeTime < addressHoldTime
	if !s.address.IsValid() || (request.Nominated && !isDelayed) {
		s.followOrigin(origin)
	} else if origin == s.address {
		s.sendDueConsentCheck()
	}
	s.noteActivity()
	if !s.connection.isChecked {
		s.connection.isChecked = true
		if s.config.Adopted != nil {
			s.completeAdoption()
		} else {
			l.handshakes.queueStart(s)
		}
	}
	return true
}

func (s *session) registerAddress(address netip.AddrPort) {
	s.loop.sessions.addAddress(s, address)
	addresses := &s.connection.addresses
	if slices.Contains(*addresses, address) {
		return
	}
	if len(*addresses) == maxAddressCount {
		oldest := slices.IndexFunc(*addresses, func(candidate netip.AddrPort) bool { return candidate != s.address })
		s.loop.sessions.removeAddress(s, (*addresses)[oldest])
		*addresses = slices.Delete(*addresses, oldest, oldest+1)
	}
	*addresses = append(*addresses, address)
}

// selectAddress makes address the destination of everything that the session sends.
func (s *session) selectAddress(address netip.AddrPort) {
	s.loop.sessions.recordLocalAddress(address)
	if address == s.address {
		return
	}
	s.registerAddress(address)
	if s.address.IsValid() && address.Addr() != s.address.Addr() && address != s.connection.previousAddress {
		s.announceAddressChange()
	}
	s.connection.previousAddress, s.connection.addressChangeTime = s.address, s.loop.now
	s.address = address
	s.noteAddressChange()
}

// findClientAddress returns the address from which the client reaches the forwarder, also through the ICE-TCP bridge or a TURN server.
func (s *session) findClientAddress() netip.Addr {
	if address, isRelayed := s.connection.relayedClients[s.address.Addr()]; isRelayed {
		return address
	}
	if findBridged := s.loop.config.FindBridgedClient; findBridged != nil {
		if address, isBridged := findBridged(s.address); isBridged {
			return address
		}
	}
	return s.address.Addr()
}

func (s *session) releaseConnection() {
	if s.connection.handshake != nil {
		s.connection.handshake.Cancel()
	}
	s.loop.sessions.removeSession(s)
}
