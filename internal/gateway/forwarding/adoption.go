package forwarding

import (
	"math"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// adoptionTimeout is how long a client may take to reach its successor. It is then told to open a new connection.
const adoptionTimeout = 2 * time.Second

// maxAdoptedRoundTripTime limits planned moves by adoption. Those interrupt the media for one round trip, and the missed
// pictures must still meet their deadline of 400 ms. A new connection interrupts nothing, but takes about six round trips.
const maxAdoptedRoundTripTime = 400 * time.Millisecond

// adoptionState is what a successor needs to continue a member's newest transport. It outlives
// that transport's forwarder, exists only in memory, and is zero if the member needs a new connection.
type adoptionState struct {
	transportID  uint16
	association  *clusterpb.Association
	estimateKbps uint32
	// roundTripTime is the last one that a forwarder has measured, or zero.
	roundTripTime time.Duration
	// isDemandKnown is set for each kind of source whose member.lastLayerCounts the client's peer connection has.
	isDemandKnown [signaling.SourceScreen + 1]bool
}

// recordAssociation follows each report of t's state. It keeps association, which may be nil, if t is its member's newest transport.
func (c *Coordinator) recordAssociation(now time.Duration, t *transport, association *clusterpb.Association) {
	if t.isAwaitingCheck() && t.hasKeys {
		t.releaseTime, t.switchTime = 0, now
		delete(c.expiring, t)
		c.queueMove(t.member)
		if old := t.findPredecessor(); old != nil {
			old.releaseTime, c.expiring[old] = now+uplinkDrainTimeout, struct{}{}
		}
	}
	if m := t.member; t.id >= m.lastTransportID {
		m.adoption.transportID, m.adoption.association = t.id, association
	}
}

// isAdoptable reports whether the newest transport that m's client knows has reported its association.
func (m *member) isAdoptable() bool {
	return m.adoption.association != nil && m.adoption.transportID == m.lastTransportID && m.lastTransportID < math.MaxUint16
}

// prefersNewConnection reports whether m's round trip exceeds maxAdoptedRoundTripTime, and its forwarder can wait for a handshake.
func (m *member) prefersNewConnection() bool {
	old := m.findNewestTransport()
	return m.adoption.roundTripTime > maxAdoptedRoundTripTime && old != nil && old.forwarder.allowsSlowMove
}

// discardAssociation makes m's next move a new connection.
func (m *member) discardAssociation() {
	m.adoption.association = nil
	clear(m.adoption.isDemandKnown[:])
}

// IsAwaitingAdoption reports whether the member with index is about to get an adopt, or a rehome if that fails.
func (c *Coordinator) IsAwaitingAdoption(index uint32) bool {
	return c.members[index].findTransport((*transport).isUnannounced) != nil
}

// startAdoption admits the transport that continues m's newest one. The client is told when a forwarder has accepted it.
// It returns false if the association has no unused payload types, so that m needs new keys.
func (c *Coordinator) startAdoption(now time.Duration, m *member) bool {
	association := m.adoption.association
	payloadTypes, isAllocated := allocatePayloadTypes(association)
	if !isAllocated {
		return false
	}
	t := c.startAdmission(now, m, Request{
		TransportID:  m.lastTransportID + 1,
		Parameters:   association.Parameters,
		EstimateKbps: m.adoption.estimateKbps,
		IsAdoptable:  true,
		adopted: &clusterpb.Association{
			Keys:               association.Keys,
			TransportSequence:  association.TransportSequence,
			UplinkPayloadTypes: payloadTypes,
			ConsentedAddress:   association.ConsentedAddress,
		},
	})
	t.isAdopted, t.payloadTypes = true, payloadTypes
	return true
}

// isMoveCancelled reports whether t would adopt a transport that may stay, as when the target of its move has refused it.
func (t *transport) isMoveCancelled() bool {
	old := t.findPredecessor()
	return t.isAdopted && old != nil && !old.forwarder.isLeaving && old.releaseTime == 0
}

// enterActiveState gives the client of an adoption the credentials as soon as state permits that. t has raised
// lastTransportID by then, so this owner announces no other forwarder for the same transport ID.
func (c *Coordinator) enterActiveState(now time.Duration, t *transport, state transportState) {
	wasUnannounced := t.isUnannounced()
	if t.setState(state); state == stateHeld {
		c.moves.successors = append(c.moves.successors, t)
	}
	if wasUnannounced && !t.isUnannounced() {
		c.announceAdoption(now, t)
	}
}

func (c *Coordinator) announceAdoption(now time.Duration, t *transport) {
	t.releaseTime, c.expiring[t] = now+adoptionTimeout, struct{}{}
	adopt := &signaling.Adopt{
		TransportID:  t.id,
		Forwarder:    t.forwarder.incarnation,
		ICEUfrag:     t.grant.IceUfrag,
		ICEPassword:  t.grant.IcePassword,
		PayloadTypes: t.payloadTypes,
		Planned:      t.findPredecessor() != nil,
	}
	for _, candidate := range t.grant.Candidates {
		if address, err := netip.ParseAddrPort(candidate.Address); err == nil {
			adopt.Candidates = append(adopt.Candidates,
				signaling.Candidate{Protocol: candidate.Protocol, Address: address.Addr().String(), Port: address.Port()})
		}
	}
	c.notifyMember(t.member, &signaling.ServerMessage{Adopt: adopt})
}
