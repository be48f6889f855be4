package forwarding

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
)

type member struct {
	Member
	cost        budget.Cost
	isCommitted bool
	isConnected bool
	// hasListedTransports is set once the client has said which transports it uses.
	hasListedTransports bool
	isMoveQueued        bool
	// lastTransportID is the highest ID of any transport that was active.
	lastTransportID uint16
	// lossRequestID is the coordinator's lastRequestID when the member lost its last active
	// transport. It is zero while it has one, or if this owner has not seen the loss.
	lossRequestID uint64
	// transports has at most two active transports, and at most one other.
	transports []*transport
	// subscription is nil until the client has sent one to this owner.
	subscription *signaling.Subscribe
	// lastLayerCounts has the last layer demand that the client was sent for each kind of source, or zero.
	lastLayerCounts [signaling.SourceScreen + 1]uint8
	adoption        adoptionState
	// timedOutForwarder is the one of the client's last media timeout, until another transport connects.
	timedOutForwarder *forwarder
	// triedForwarders has the incarnations of the transports since the last one that connected, the latest last.
	triedForwarders []uint64
	// prefersFallback means that the last transport that connected was on a fallback.
	prefersFallback bool
}

// transport is one admission. Its id is zero for a reservation without media.
type transport struct {
	member *member
	id     uint16
	state  transportState
	// forwarder is nil in stateWaiting and stateReleased.
	forwarder *forwarder
	// requestID is that of the last Admit. A roster sync with a higher one reports the transport.
	requestID uint64
	// admission is nil in the active states.
	*admission
	// grant and remoteUfrag are empty for a transport that an earlier owner admitted.
	grant       *clusterpb.Admitted
	remoteUfrag string
	// hasKeys is true while the forwarder reports the transport as connected.
	hasKeys, hasEverConnected bool
	// isAdopted means that this owner has admitted it with the keys of the previous transport.
	isAdopted bool
	// switchTime is when the client reached an adopted transport, or zero.
	switchTime time.Duration
	// payloadTypes is signaling.Adopt.PayloadTypes.
	payloadTypes map[uint32]uint32
	// reportDeadline is set when the predecessor gets HandOver.
	reportDeadline time.Duration
	// followsPredecessor is false if a transport between the two has been active. The predecessor's positions are then outdated.
	followsPredecessor bool
	// mediaTimeoutTime and feedbackTimeoutTime are when the client and the forwarder last reported that they receive nothing, or zero.
	mediaTimeoutTime, feedbackTimeoutTime time.Duration
	// releaseTime is when a replaced or leaving transport is released unasked.
	releaseTime time.Duration
	// replacementCount counts the offers since releaseTime was set, without those that the server could not serve.
	replacementCount int
	// The forwarder's last reports are repeated for a client that resumes.
	viewerStatus *clusterpb.ViewerStatus
	layerDemands []signaling.LayerDemand
	layoutState  *clusterpb.LayoutState
}

func (t *transport) getKey() *clusterpb.TransportKey {
	return &clusterpb.TransportKey{MemberIndex: t.member.Index, TransportId: uint32(t.id)}
}

func (m *member) findTransport(matches func(*transport) bool) *transport {
	if index := slices.IndexFunc(m.transports, matches); index >= 0 {
		return m.transports[index]
	}
	return nil
}

// findNewestTransport returns the active transport with the highest ID, or nil.
func (m *member) findNewestTransport() *transport {
	var newest *transport
	for _, t := range m.transports {
		if t.isActive() && (newest == nil || t.id >= newest.id) {
			newest = t
		}
	}
	return newest
}

// findPredecessor returns the earlier transport that may still deliver the member's media, or nil. It need
// not have keys: its handshake may complete, or be reported, after its successor's admission.
func (t *transport) findPredecessor() *transport {
	return t.member.findTransport(func(other *transport) bool { return other.isActive() && other.id != 0 && other.id < t.id })
}

// isSuperseded reports whether a later transport of the member is connected.
func (t *transport) isSuperseded() bool {
	return t.member.findTransport(func(other *transport) bool { return other.hasKeys && other.id > t.id }) != nil
}

// AddMember registers a participant whose join is not committed yet, so that it can be admitted.
func (c *Coordinator) AddMember(description Member) {
	c.members[description.Index] = &member{Member: description, cost: budget.ComputeViewerCost(description.SlotLayers)}
}

// CommitMember records a member's committed roster entry, or a change of it.
func (c *Coordinator) CommitMember(description Member) {
	if c.members[description.Index] == nil {
		c.AddMember(description)
	}
	m := c.members[description.Index]
	m.isCommitted, m.Sources, m.IsTeacher = true, description.Sources, description.IsTeacher
	c.rooms.setRoom(m.Index, description.Room)
	c.updatePublisher(m)
}

// RemoveMember releases everything that the member with index holds.
func (c *Coordinator) RemoveMember(index uint32) {
	m := c.members[index]
	if m == nil {
		return
	}
	c.releaseTransports(m, func(*transport) bool { return true })
	m.isCommitted, m.Sources = false, signaling.MemberState{}
	c.updatePublisher(m)
	c.forgetRoom(index)
	delete(c.members, index)
}

// Connect records that the member's client is connected and has been told that it joined.
func (c *Coordinator) Connect(index uint32) {
	m := c.members[index]
	m.isConnected = true
	clear(m.adoption.isDemandKnown[:])
	if t := m.findNewestTransport(); t != nil {
		if t.viewerStatus != nil {
			c.relayViewerStatus(t, t.viewerStatus)
		}
		for _, demand := range t.layerDemands {
			c.notifyMember(m, &signaling.ServerMessage{LayerDemand: &demand})
		}
	}
	c.queueMove(m)
}

// Disconnect records that the member's client has no connection. Its media continues.
func (c *Coordinator) Disconnect(index uint32) {
	if m := c.members[index]; m != nil {
		m.isConnected = false
		c.releaseTransports(m, func(t *transport) bool { return t.id != 0 && !t.isActive() })
	}
}

// Resume releases the member's active transports that its client does not list in used.
// A listed one is assumed to exist until its forwarder reports otherwise.
func (c *Coordinator) Resume(index uint32, used []signaling.TransportReference) {
	m := c.members[index]
	m.hasListedTransports = true
	if !slices.ContainsFunc(used, func(reference signaling.TransportReference) bool {
		return reference.TransportID == m.adoption.transportID
	}) {
		m.discardAssociation()
	}
	c.releaseTransports(m, func(t *transport) bool {
		return t.id != 0 && t.isActive() && !slices.Contains(used, signaling.TransportReference{TransportID: t.id, Forwarder: t.forwarder.incarnation})
	})
	for _, reference := range used {
		m.HasMedia = true
		f := c.findForwarder(reference.Forwarder)
		if f != nil && !f.hasReported && reference.TransportID != 0 {
			c.recoverTransport(m, reference.TransportID, f)
		}
	}
}

// Subscribe replaces the tiles on all of the member's transports.
func (c *Coordinator) Subscribe(index uint32, subscription *signaling.Subscribe) {
	m := c.members[index]
	m.subscription = subscription
	for _, t := range m.transports {
		c.sendSubscription(t, subscription)
	}
}

// CloseTransport releases a transport that the client has closed.
func (c *Coordinator) CloseTransport(index uint32, transportID uint16) {
	m := c.members[index]
	if transportID == m.adoption.transportID {
		m.discardAssociation()
	}
	c.releaseTransports(m, func(t *transport) bool { return t.id == transportID && t.id != 0 && t.isActive() })
}

// FindReservation returns the incarnation that holds the reservation of a member without media, or zero.
func (c *Coordinator) FindReservation(index uint32) uint64 {
	if t := c.members[index].findNewestTransport(); t != nil && t.id == 0 {
		return t.forwarder.incarnation
	}
	return 0
}

func (c *Coordinator) sendSubscription(t *transport, subscription *signaling.Subscribe) {
	if t.forwarder != nil && t.id != 0 && subscription != nil {
		c.sendCommand(t.forwarder, &clusterpb.Command{Kind: &clusterpb.Command_Subscribe{
			Subscribe: &clusterpb.Subscribe{Transport: t.getKey(), Tiles: convertTiles(subscription)},
		}})
	}
}

func convertTiles(subscription *signaling.Subscribe) (tiles []*clusterpb.Tile) {
	for _, tile := range subscription.Tiles {
		tiles = append(tiles, &clusterpb.Tile{
			Slot: uint32(tile.Slot), SourceId: uint32(tile.SourceID), MaxLayer: uint32(tile.MaxLayer), FollowsSpeaker: tile.FollowsSpeaker,
			SpareSourceId: uint32(tile.Spare.SourceID), SpareIndex: uint32(tile.Spare.Index), SurplusSourceId: uint32(tile.Spare.SurplusID),
		})
	}
	return tiles
}

// recoverTransport records an active transport that an earlier owner admitted. It returns
// nil if the member has a transport with that ID already.
func (c *Coordinator) recoverTransport(m *member, id uint16, f *forwarder) *transport {
	if m.findTransport(func(t *transport) bool { return t.id == id }) != nil {
		return nil
	}
	t := &transport{member: m, id: id, state: stateSending}
	m.transports = append(m.transports, t)
	m.lastTransportID, m.HasMedia = max(m.lastTransportID, id), m.HasMedia || id != 0
	f.attachTransport(t)
	for _, other := range m.transports {
		if other.isActive() && other.releaseTime == 0 && other != m.findNewestTransport() {
			// The earlier owner has left a move unfinished. Its failover has used up the rest of handoverTimeout.
			other.releaseTime, c.expiring[other] = c.startTime+recoveryTimeout, struct{}{}
		}
	}
	c.updatePublisher(m)
	return t
}

func (c *Coordinator) releaseTransports(m *member, matches func(*transport) bool) {
	for t := m.findTransport(matches); t != nil; t = m.findTransport(matches) {
		c.releaseTransport(t)
	}
}

func (c *Coordinator) releaseTransport(t *transport) {
	if t.forwarder != nil {
		c.sendCommand(t.forwarder, &clusterpb.Command{Kind: &clusterpb.Command_Release{Release: t.getKey()}})
	}
	c.forgetTransport(t)
}

// forgetTransport removes t without telling its forwarder.
func (c *Coordinator) forgetTransport(t *transport) {
	c.detachTransport(t)
	wasActive := t.isActive()
	t.setState(stateReleased)
	if wasActive && t.member.findNewestTransport() == nil {
		t.member.lossRequestID = c.lastRequestID
	}
	t.member.transports = slices.DeleteFunc(t.member.transports, func(other *transport) bool { return other == t })
	delete(c.expiring, t)
	c.updatePublisher(t.member)
}

func (c *Coordinator) detachTransport(t *transport) {
	delete(c.requests, t.requestID)
	if f := t.forwarder; f != nil {
		delete(f.transports, t)
		f.admittedCost = f.admittedCost.Subtract(t.member.cost)
		t.forwarder = nil
	}
}
