package lease

import (
	"net/netip"
	"time"
)

// A forwarder that gets no answer from a relay peer cannot tell which of the two is cut off, so it probes its
// witnesses. A probe is a WitnessRequest of UnregisteredSession, which a witness answers without a grant.
// A forwarder without witnesses probes its zone controllers, which shows at least whether its relay port is blocked.

// peerProbeTimeout is the longest round trip that a lease from witnesses tolerates.
const peerProbeTimeout = WitnessGrantDuration

type peerProbeState struct {
	// unansweredSince is the first probe after the last answer, or zero.
	unansweredSince, sentAt time.Duration
}

// BuildPeerProbes returns the probes to send with a renewal that has suspects.
// isIsolated means that nobody has answered the earlier ones.
func (h *WitnessedHolder) BuildPeerProbes(now time.Duration, controllerAddresses []netip.AddrPort) (probes []AddressedMessage, isIsolated bool) {
	state := &h.peerProbe
	if state.unansweredSince == 0 || now-state.sentAt > complaintTimeout {
		state.unansweredSince = now
	}
	state.sentAt = now
	probes = h.addressWitnesses(Message{Session: UnregisteredSession, SentAt: now})
	if len(probes) == 0 {
		for _, address := range controllerAddresses {
			probes = append(probes, AddressedMessage{Message{Type: WitnessRequest, Zone: h.zone, Session: UnregisteredSession, SentAt: now}, address.String()})
		}
	}
	return probes, len(probes) > 0 && now-state.unansweredSince >= peerProbeTimeout
}

// RecordProbeAnswer reports that a probe was answered.
func (h *WitnessedHolder) RecordProbeAnswer() { h.peerProbe.unansweredSince = 0 }
