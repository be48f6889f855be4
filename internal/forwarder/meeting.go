package forwarder

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// meeting is the control state of one meeting. The registry's mutex guards it.
type meeting struct {
	id  string
	key relay.MeetingKey
	epochs
	// events is the stream that sent the last SyncMeeting. The loops read it without the mutex.
	events     atomic.Pointer[eventQueue]
	publishers []*clusterpb.Publisher
	// These are those of the last clusterpb.SyncMeeting.
	recordsOnlyTeachers, recordsEveryone bool
	// rooms is clusterpb.SyncMeeting.Rooms.
	rooms map[uint32]uint32
	// isFallback means that the members here have failed to reach another forwarder, so their failures show nothing about this one.
	isFallback bool
	// hasFallback means that one of the assignment's forwarders is a fallback.
	hasFallback bool
	// otherForwarders lists the assignment's incarnations besides this one.
	otherForwarders []uint64
	transports      map[engine.SessionKey]*transport
	connections     connectionTracker
	// pendingKeys has at least the transports that are uncommitted or have a refused layout.
	pendingKeys map[engine.SessionKey]struct{}
	// loopIndexes lists the loops that serve the meeting. The first is the primary
	// loop: other forwarders and the other loops get every stream through it.
	loopIndexes []int
	usage       engine.Usage
	// clientKbps and relayKbps are the smoothed rates of usage.
	clientKbps, relayKbps uint64
	// viewerCost is the sum of the transports' costs.
	viewerCost budget.Cost
	senders    budget.Publishers
}

func (m *meeting) listTransports() iter.Seq2[engine.SessionKey, *transport] {
	return ordered.SortEntries(m.transports, engine.SessionKey.Compare)
}

func (m *meeting) hasOwner() bool { return m.events.Load().hasReader() }

func (m *meeting) emitEvent(event *clusterpb.Event) {
	event.MeetingId = m.id
	m.connections.recordEvent(event)
	m.events.Load().addEvent(event)
}

func (r *registry) syncMeeting(meetingID string, sender epochs, sync *clusterpb.SyncMeeting, queue *eventQueue, sendAnswer func(*clusterpb.Event)) {
	var others []*clusterpb.AssignedForwarder
	isFallback := false
	for _, assigned := range sync.GetAssignment().GetForwarders() {
		if assigned.GetNode().GetIncarnation() != r.incarnation {
			others = append(others, assigned)
		} else {
			isFallback = assigned.GetIsFallback()
		}
	}
	if len(others) == len(sync.GetAssignment().GetForwarders()) {
		r.closeMeeting(meetingID, sender, func() {})
		sendAnswer(newRefusal(signaling.CodeUnavailable, "the assignment with epoch %d omits incarnation %d", sender.assignment, r.incarnation))
		return
	}
	m := r.ensureMeeting(meetingID, sender)
	m.events.Store(queue)
	if reserve := sync.GetAssignment().GetReserve(); !r.reserve.IsNewerThan(reserve) {
		r.reserve = reserve
		r.budget.SetReserve(budget.Reserve{BaseShare: reserve.GetBaseShare(), ExtraShare: reserve.GetExtraShare(), IsSingleForwarder: reserve.GetIsSingleForwarder()})
	}
	if m.isFallback && !isFallback {
		// These members would be a majority until the rest of the meeting arrives.
		m.connections.unconnectedMembers = nil
	}
	m.otherForwarders, m.isFallback = nil, isFallback
	m.hasFallback = slices.ContainsFunc(sync.GetAssignment().GetForwarders(), (*clusterpb.AssignedForwarder).GetIsFallback)
	for _, assigned := range others {
		m.otherForwarders = append(m.otherForwarders, assigned.GetNode().GetIncarnation())
	}
	if !sync.KeepPublishers {
		m.publishers = sync.Publishers
	}
	r.updateSenders(m)
	answer := &clusterpb.Event{}
	if sync.Roster != nil {
		answer.Kind = &clusterpb.Event_MeetingSynced{MeetingSynced: r.reconcileTransports(m, sync.Roster.MemberIndexes)}
	}
	// A member that the roster lacks would count as one of the main room, so its transports are released first.
	m.rooms, m.recordsOnlyTeachers, m.recordsEveryone = sync.Rooms, sync.RecordsOnlyTeachers, sync.RecordsEveryone
	// The answer precedes the events that the loops repeat.
	sendAnswer(answer)
	r.relays.setMeeting(m.key, r.loops[m.loopIndexes[0]], others)
	r.syncLoops(m, sync.Roster != nil)
}

func (r *registry) ensureMeeting(meetingID string, sender epochs) *meeting {
	if r.meetings[meetingID] == nil {
		delete(r.closedMeetings, meetingID)
		r.meetings[meetingID] = &meeting{
			id:          meetingID,
			key:         relay.ComputeMeetingKey(meetingID),
			epochs:      sender,
			transports:  map[engine.SessionKey]*transport{},
			pendingKeys: map[engine.SessionKey]struct{}{},
			loopIndexes: []int{r.balancer.addMeeting()},
		}
	}
	return r.meetings[meetingID]
}

// reconcileTransports releases the admissions that a new owner's roster does not back, and lists the rest.
func (r *registry) reconcileTransports(m *meeting, memberIndexes []uint32) *clusterpb.MeetingSynced {
	slices.Sort(memberIndexes)
	synced := &clusterpb.MeetingSynced{}
	for key, transport := range m.listTransports() {
		if _, isMember := slices.BinarySearch(memberIndexes, key.MemberIndex); isMember && transport.isCommitted {
			synced.Transports = append(synced.Transports, key.ConvertToProto())
		} else {
			r.releaseTransport(m, key)
		}
	}
	return synced
}

func (r *registry) syncLoops(m *meeting, repeatEvents bool) {
	for _, loopIndex := range m.loopIndexes {
		state := engine.MeetingState{
			Key:                 m.key,
			Forwarders:          m.otherForwarders,
			Rooms:               m.rooms,
			RecordsOnlyTeachers: m.recordsOnlyTeachers,
			RecordsEveryone:     m.recordsEveryone,
			EmitEvent:           m.emitEvent,
			HasOwner:            m.hasOwner,
			Usage:               &m.usage,
			RepeatEvents:        repeatEvents,
		}
		for _, publisher := range m.publishers {
			if upstream, isReachable := r.findUpstream(m, publisher, loopIndex); isReachable {
				state.Routes = appendRoutes(state.Routes, publisher, upstream)
			}
		}
		r.loops[loopIndex].SyncMeeting(state)
	}
}

// findUpstream returns where a loop gets a publisher's streams.
func (r *registry) findUpstream(m *meeting, publisher *clusterpb.Publisher, loopIndex int) (upstream engine.Peer, isReachable bool) {
	primary := engine.Peer{LoopIndex: m.loopIndexes[0]}
	if publisher.ForwarderIncarnation == r.incarnation {
		transport := m.transports[convertToSessionKey(publisher.Transport)]
		if transport == nil {
			return engine.Peer{}, false
		}
		upstream = engine.Peer{LoopIndex: transport.loopIndex}
	} else if slices.Contains(m.otherForwarders, publisher.ForwarderIncarnation) {
		upstream = engine.Peer{Incarnation: publisher.ForwarderIncarnation}
	} else {
		return engine.Peer{}, false
	}
	if loopIndex == primary.LoopIndex || upstream == (engine.Peer{LoopIndex: loopIndex}) {
		return upstream, true
	}
	return primary, true
}

func appendRoutes(routes []engine.Route, publisher *clusterpb.Publisher, upstream engine.Peer) []engine.Route {
	key := convertToSessionKey(publisher.Transport)
	for kind, isEnabled := range [...]bool{
		signaling.SourceMicrophone: publisher.Microphone,
		signaling.SourceCamera:     publisher.Camera,
		signaling.SourceScreen:     publisher.Screen,
	} {
		if isEnabled {
			sourceID := signaling.MakeSourceID(key.MemberIndex, signaling.SourceKind(kind))
			stream := relay.StreamID{SourceID: uint32(sourceID), Generation: key.TransportID}
			routes = append(routes, engine.Route{Stream: stream, Upstream: upstream, IsTeacher: publisher.IsTeacher})
		}
	}
	return routes
}

func (m *meeting) hasPublisher(key engine.SessionKey) bool {
	return slices.ContainsFunc(m.publishers, func(p *clusterpb.Publisher) bool { return convertToSessionKey(p.Transport) == key })
}
