package virtualrun

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
)

// meeting is the model of a meeting's owner. Its roster lists only the members that have published.
type meeting struct {
	*cluster
	key             relay.MeetingKey
	usage           engine.Usage
	members         map[string]*member
	membersByIndex  []*member
	rosterVersion   uint64
	speaker         *signaling.Speaker
	assignment      *signaling.Assignment
	transportCounts map[*forwarder]int
}

type member struct {
	signaling.Member
	meeting            *meeting
	sessionID          string
	connectionSequence uint32
	outbox             chan *signaling.ServerMessage
	// transports has the oldest first.
	transports []*transport
	tiles      []*clusterpb.Tile
	status     *signaling.ViewerStatus
	demand     *signaling.LayerDemand
}

func newMeeting(c *cluster, id string) *meeting {
	return &meeting{
		cluster: c, key: relay.ComputeMeetingKey(id), members: map[string]*member{}, membersByIndex: []*member{nil},
		assignment: &signaling.Assignment{}, transportCounts: map[*forwarder]int{},
	}
}

func (m *member) isPublisher() bool { return m.MemberState != signaling.MemberState{} }

func (m *meeting) addMember(entry signaling.Member, sessionID string) *member {
	if replaced := m.members[entry.ID]; replaced != nil {
		m.removeMember(replaced)
	}
	entry.Index = uint32(len(m.membersByIndex))
	added := &member{Member: entry, meeting: m, sessionID: sessionID}
	m.members[entry.ID], m.membersByIndex = added, append(m.membersByIndex, added)
	if added.isPublisher() {
		m.announceChange(signaling.RosterDelta{Updated: []signaling.Member{entry}})
	}
	return added
}

func (m *meeting) removeMember(removed *member) {
	if m.members[removed.ID] != removed {
		return
	}
	for len(removed.transports) > 0 {
		removed.closeTransport(removed.transports[0].key.TransportID)
	}
	delete(m.members, removed.ID)
	m.announceChange(signaling.RosterDelta{Removed: []string{removed.ID}})
}

func (m *meeting) announceChange(delta signaling.RosterDelta) {
	m.rosterVersion++
	delta.FromVersion, delta.Version = m.rosterVersion-1, m.rosterVersion
	m.broadcastMessage(&signaling.ServerMessage{Delta: &delta})
}

func (m *meeting) broadcastMessage(message *signaling.ServerMessage) {
	for _, receiver := range m.members {
		receiver.sendMessage(message)
	}
}

func (m *meeting) buildSnapshot() *signaling.RosterSnapshot {
	snapshot := &signaling.RosterSnapshot{Version: m.rosterVersion}
	for _, listed := range m.members {
		if listed.isPublisher() {
			snapshot.Members = append(snapshot.Members, listed.Member)
		}
	}
	return snapshot
}

func (m *meeting) selectForwarder() *forwarder {
	var unassigned []*forwarder
	for _, f := range m.listActiveForwarders() {
		if count, isAssigned := m.transportCounts[f]; !isAssigned {
			unassigned = append(unassigned, f)
		} else if count < maxMeetingTransportCount {
			return f
		}
	}
	if len(unassigned) == 0 {
		return slices.MinFunc(m.listActiveForwarders(), compareLoads)
	}
	added := slices.MinFunc(unassigned, compareLoads)
	m.transportCounts[added] = 0
	m.announceAssignment()
	return added
}

func (m *meeting) announceAssignment() {
	m.assignment = &signaling.Assignment{Epoch: m.assignment.Epoch + 1}
	for f := range m.transportCounts {
		m.assignment.Forwarders = append(m.assignment.Forwarders, f.Forwarder)
	}
	m.broadcastMessage(&signaling.ServerMessage{Assignment: m.assignment})
	m.syncLoops()
}

func (m *meeting) syncLoops() {
	for f := range m.transportCounts {
		state := engine.MeetingState{Key: m.key, Usage: &m.usage, EmitEvent: func(event *clusterpb.Event) {
			if f.HoldsLease() {
				m.runLocked(func() { m.handleEvent(event) })
			}
		}}
		for other := range m.transportCounts {
			if other != f {
				state.Forwarders = append(state.Forwarders, other.Incarnation)
			}
		}
		for _, publisher := range m.members {
			state.Routes = publisher.appendRoutes(state.Routes, f)
		}
		f.loop.SyncMeeting(state)
	}
}

func (m *member) appendRoutes(routes []engine.Route, destination *forwarder) []engine.Route {
	for _, t := range m.transports {
		var upstream engine.Peer
		if t.forwarder != destination {
			upstream.Incarnation = t.forwarder.Incarnation
		}
		for kind, isEnabled := range []bool{signaling.SourceMicrophone: m.Microphone, signaling.SourceCamera: m.Camera} {
			if sourceID := signaling.MakeSourceID(m.Index, signaling.SourceKind(kind)); isEnabled {
				routes = append(routes, engine.Route{Stream: relay.StreamID{SourceID: uint32(sourceID), Generation: t.key.TransportID}, Upstream: upstream})
			}
		}
	}
	return routes
}

func (m *meeting) handleEvent(event *clusterpb.Event) {
	switch kind := event.Kind.(type) {
	case *clusterpb.Event_Speaker:
		m.speaker = &signaling.Speaker{Current: kind.Speaker.MemberIndex}
		m.broadcastMessage(&signaling.ServerMessage{Speaker: m.speaker})
	case *clusterpb.Event_TransportState:
		if owner := m.findOwner(kind.TransportState.Transport); owner != nil && len(owner.transports) > 1 {
			owner.transports[0].isSuperseded = true
			owner.transports[0].forwarder.loop.HandOverSession(m.key, owner.transports[0].key)
		}
	case *clusterpb.Event_AwaitedTiles:
		if owner := m.findOwner(kind.AwaitedTiles.Transport); owner != nil && len(owner.transports) > 1 {
			tiles := slices.DeleteFunc(slices.Clone(owner.tiles), func(tile *clusterpb.Tile) bool {
				return tile != owner.tiles[0] && !slices.Contains(kind.AwaitedTiles.SourceIds, tile.SourceId)
			})
			owner.transports[0].forwarder.loop.SetTiles(m.key, owner.transports[0].key, tiles, nil)
		}
	case *clusterpb.Event_LayerDemand:
		if owner := m.findOwner(kind.LayerDemand.Transport); owner != nil {
			owner.demand = &signaling.LayerDemand{SourceID: signaling.SourceID(kind.LayerDemand.SourceId), LayerCount: uint8(kind.LayerDemand.LayerCount)}
			owner.sendMessage(&signaling.ServerMessage{LayerDemand: owner.demand})
		}
	case *clusterpb.Event_ViewerStatus:
		owner := m.membersByIndex[kind.ViewerStatus.Transport.MemberIndex]
		if index := owner.findTransportIndex(uint16(kind.ViewerStatus.Transport.TransportId)); index < 0 || owner.transports[index].isSuperseded {
			return
		}
		owner.status = &signaling.ViewerStatus{TransportID: uint16(kind.ViewerStatus.Transport.TransportId), EstimateKbps: kind.ViewerStatus.EstimateKbps}
		for _, sourceID := range kind.ViewerStatus.SuspendedSourceIds {
			owner.status.Suspended = append(owner.status.Suspended, signaling.SourceID(sourceID))
		}
		owner.sendMessage(&signaling.ServerMessage{ViewerStatus: owner.status})
	}
}

// findOwner returns the member whose newest transport has key, or nil.
func (m *meeting) findOwner(key *clusterpb.TransportKey) *member {
	owner := m.membersByIndex[key.MemberIndex]
	if count := len(owner.transports); count == 0 || uint32(owner.transports[count-1].key.TransportID) != key.TransportId {
		return nil
	}
	return owner
}

// evacuateForwarder tells the members on f to move: the publishers at once, and then one viewer per millisecond.
func (m *meeting) evacuateForwarder(f *forwarder) {
	if _, isAssigned := m.transportCounts[f]; !isAssigned {
		return
	}
	viewerCount := 0
	for _, moved := range m.members {
		index := slices.IndexFunc(moved.transports, func(t *transport) bool { return t.forwarder == f })
		if index < 0 {
			continue
		}
		rehome, delay := &signaling.Rehome{TransportID: moved.transports[index].key.TransportID, Planned: f.HoldsLease()}, time.Duration(0)
		if !rehome.Planned {
			moved.closeTransport(rehome.TransportID)
		} else if !moved.isPublisher() {
			viewerCount++
			delay = time.Duration(viewerCount) * time.Millisecond
		}
		m.scheduleTask(delay, func() { moved.sendMessage(&signaling.ServerMessage{Rehome: rehome}) })
	}
	if !f.HoldsLease() {
		delete(m.transportCounts, f)
		m.announceAssignment()
	}
}
