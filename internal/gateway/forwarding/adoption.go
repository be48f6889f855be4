package forwarding

import (
	"maps"
	"math"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// adoptionTimeout is how long a client may take to reach its successor. It is then told to open a new connection.
const adoptionTimeout = 2 * time.Second

// adoptionState is what a successor needs to continue a member's newest transport. It outlives
// that transport's forwarder, exists only in memory, and is zero if the member needs a new connection.
type adoptionState struct {
	transportID uint16
	association *clusterpb.Association
	// The forwarder with incarnation has reported association at reportTime.
	incarnation  uint64
	reportTime   time.Duration
	estimateKbps uint32
	// roundTripTime is the last one that a forwarder has measured, or zero.
	roundTripTime time.Duration
	// isDemandKnown is set for each kind of source whose member.lastLayerCounts the client's peer connection has.
	isDemandKnown [signaling.SourceScreen + 1]bool
}

// recordAssociation follows each report of t's state. It keeps association, which may be nil, if t is its member's newest transport.
func (c *Coordinator) recordAssociation(now time.Duration, t *transport, association *clusterpb.Association) {
	if t.isAwaitingCheck && t.hasKeys {
		t.isAwaitingCheck, t.releaseTime, t.switchTime = false, 0, now
		delete(c.expiring, t)
		c.queueMove(t.member)
		if old := t.findPredecessor(); old != nil {
			old.releaseTime, c.expiring[old] = now+uplinkDrainTimeout, struct{}{}
		}
	}
	if m := t.member; t.id >= m.lastTransportID {
		m.adoption.transportID, m.adoption.association = t.id, association
		m.adoption.incarnation, m.adoption.reportTime = t.forwarder.incarnation, now
	}
}

// isAdoptable reports whether the newest transport that m's client knows has reported its association.
func (m *member) isAdoptable() bool {
	return m.adoption.association != nil && m.adoption.transportID == m.lastTransportID && m.lastTransportID < math.MaxUint16
}

// discardAssociation makes m's next move a new connection.
func (m *member) discardAssociation() {
	m.adoption.association = nil
	clear(m.adoption.isDemandKnown[:])
}

// IsAwaitingAdoption reports whether the member with index is about to get an adopt, or a rehome if that fails.
func (c *Coordinator) IsAwaitingAdoption(index uint32) bool {
	return c.members[index].findTransport(func(t *transport) bool { return t.isAdopted && !t.isAnnounced }) != nil
}

// startAdoption admits the transport that continues m's newest one. The client is told when a forwarder has accepted it.
func (c *Coordinator) startAdoption(now time.Duration, m *member) {
	association := m.adoption.association
	t := c.startAdmission(now, m, Request{
		TransportID:  m.lastTransportID + 1,
		Parameters:   association.Parameters,
		EstimateKbps: m.adoption.estimateKbps,
		IsAdoptable:  true,
		adopted: &clusterpb.Association{
			Keys:                  association.Keys,
			TransportSequence:     association.TransportSequence,
			NextUplinkIndexes:     association.NextUplinkIndexes,
			UplinkClocks:          selectEnabledClocks(association, m.Sources),
			AgeMs:                 uint64((now - m.adoption.reportTime).Milliseconds()),
			IsPredecessorAssigned: c.findForwarder(m.adoption.incarnation) != nil,
		},
	})
	t.isAdopted = true
}

// selectEnabledClocks omits the clocks of sources that are off. They may have stopped after the last report of a failed forwarder.
func selectEnabledClocks(association *clusterpb.Association, sources signaling.MemberState) map[uint32]*clusterpb.UplinkClock {
	isEnabled := map[signaling.SourceKind]bool{signaling.SourceMicrophone: sources.Microphone, signaling.SourceCamera: sources.Camera, signaling.SourceScreen: sources.Screen}
	clocks := maps.Clone(association.UplinkClocks)
	for _, stream := range association.Parameters.GetUplinkStreams() {
		if !isEnabled[signaling.SourceKind(stream.Kind)] {
			delete(clocks, stream.Ssrc)
			for _, encoding := range stream.UpperEncodings {
				delete(clocks, encoding.Ssrc)
			}
		}
	}
	return clocks
}

// isMoveCancelled reports whether t would adopt a transport that may stay, as when the target of its move has refused it.
func (t *transport) isMoveCancelled() bool {
	old := t.findPredecessor()
	return t.isAdopted && old != nil && !old.forwarder.isLeaving && old.releaseTime == 0
}

// activateAdoption starts t. That raises lastTransportID, so this owner announces no other forwarder for the same transport ID.
func (c *Coordinator) activateAdoption(now time.Duration, t *transport) {
	t.isAwaitingCheck = true
	c.activateTransport(now, t)
	if !t.isHeld {
		c.announceAdoption(now, t)
	}
}

// announceAdoption gives the client the credentials of t.
func (c *Coordinator) announceAdoption(now time.Duration, t *transport) {
	t.isAnnounced = true
	t.releaseTime, c.expiring[t] = now+adoptionTimeout, struct{}{}
	adopt := &signaling.Adopt{
		TransportID: t.id,
		Forwarder:   t.forwarder.incarnation,
		ICEUfrag:    t.grant.IceUfrag,
		ICEPassword: t.grant.IcePassword,
		Planned:     t.findPredecessor() != nil,
	}
	for _, candidate := range t.grant.Candidates {
		if address, err := netip.ParseAddrPort(candidate.Address); err == nil {
			adopt.Candidates = append(adopt.Candidates,
				signaling.Candidate{Protocol: candidate.Protocol, Address: address.Addr().String(), Port: address.Port()})
		}
	}
	c.notifyMember(t.member, &signaling.ServerMessage{Adopt: adopt})
}
