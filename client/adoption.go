package client

import (
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// applyAdopt opens the transport that continues the newest one on another forwarder.
func (m *mediaConnection) applyAdopt(now time.Duration, adopt *signaling.Adopt) {
	previous := m.adoptable
	if previous == nil || m.lastAdoptableID != m.lastTransportID || int(adopt.TransportID) != int(m.lastTransportID)+1 || !m.meeting.isAssigned(adopt.Forwarder) {
		return
	}
	description := remoteDescription{extensionIDs: previous.description.extensionIDs, payloadTypes: adopt.PayloadTypes}
	description.credentials.UsernameFragment, description.credentials.Password = adopt.ICEUfrag, adopt.ICEPassword
	for _, candidate := range adopt.Candidates {
		if address, err := netip.ParseAddr(candidate.Address); err == nil && candidate.Protocol == "udp" {
			description.candidates = append(description.candidates, netip.AddrPortFrom(address, candidate.Port))
		}
	}
	if len(description.candidates) == 0 {
		return
	}
	m.emitEvent(now, RehomeEvent{signaling.Rehome{TransportID: m.lastTransportID, Planned: adopt.Planned}})
	for _, older := range m.transports {
		if older != previous || !adopt.Planned {
			m.closeTransport(now, older, errReplaced)
		}
	}
	if m.isClosed {
		return
	}
	previous.isSuperseded, m.offerDeadline = true, never
	m.addTransport()
	t := m.getNewestTransport()
	m.lastAdoptableID = t.id
	t.predecessor, t.localCredentials, t.forwarder = previous, previous.localCredentials, adopt.Forwarder
	t.startConnecting(now, description)
}

// completeAdoption moves the keys, and every counter that is part of an uplink nonce, to t, whose forwarder has answered a check.
func (t *transport) completeAdoption(now time.Duration) {
	previous := t.predecessor
	if t.media.closeTransport(now, previous, errReplaced); t.state != TransportConnecting {
		return
	}
	t.outbound, t.nextRTCPIndex, t.closedSender, t.inboundKey = previous.outbound, previous.nextRTCPIndex, previous.closedSender, previous.inboundKey
	previous.outbound, previous.closedSender, t.predecessor = nil, nil, nil
	t.markConnected(now, signaling.GetAdoptedSSRCBase(t.id))
}

// continueStreams makes s use the packet indexes after those of the previous sender with the same key, if there was one.
func (s *sender) continueStreams() {
	previous := s.transport.closedSender
	if previous == nil {
		return
	}
	s.audio.nextIndex = previous.audio.nextIndex
	for index := range s.video {
		stream, earlier := &s.video[index], &previous.video[index]
		stream.nextIndex, stream.firstIndex, stream.rtx.nextIndex = earlier.nextIndex, earlier.nextIndex, earlier.rtx.nextIndex
	}
	s.transport.closedSender = nil
}
