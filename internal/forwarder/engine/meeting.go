package engine

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

// speakerRepeatInterval bounds how long the gateway names the wrong speaker of a meeting on several loops.
const speakerRepeatInterval = 500 * time.Millisecond

// meeting is the part of a meeting that one loop serves.
type meeting struct {
	loop *Loop
	// clientBytes and relayBytes have not been added to state.Usage yet.
	clientBytes, relayBytes uint64
	// hasUsedRooms is true from the first state with a breakout room on.
	hasUsedRooms bool

	// Services and packets read only the fields above.
	state    MeetingState
	sessions map[SessionKey]*session
	// sources holds every source that has a stream or a subscriber.
	sources map[uint32]*source
	// maintainedSources omits the sources that are off and have no pending work. Each member offers three sources.
	maintainedSources map[uint32]*source
	// streams holds every stream that has a route or a publisher on this loop.
	streams map[relay.StreamID]*stream

	mainRoom      room
	breakoutRooms map[uint8]*room
	// isDiscarded means that a panic has ended the meeting, and that its streams must not be polled.
	isDiscarded bool
}

func newMeeting(loop *Loop) *meeting {
	return &meeting{
		loop:     loop,
		sessions: map[SessionKey]*session{},
		sources:  map[uint32]*source{},
		streams:  map[relay.StreamID]*stream{},

		maintainedSources: map[uint32]*source{},
		breakoutRooms:     map[uint8]*room{},
	}
}

func (m *meeting) listSessions() iter.Seq2[SessionKey, *session] {
	return ordered.SortEntries(m.sessions, SessionKey.Compare)
}

func (m *meeting) listStreams() iter.Seq2[relay.StreamID, *stream] {
	return ordered.SortEntries(m.streams, func(a, b relay.StreamID) int {
		return cmp.Or(cmp.Compare(a.SourceID, b.SourceID), cmp.Compare(a.Generation, b.Generation))
	})
}

// listSessions yields the sessions of all meetings. The keys of sessions.byFragment are random, so they give no order.
func (l *Loop) listSessions(yield func(*session) bool) {
	for _, meeting := range ordered.Entries(l.meetings) {
		for _, session := range meeting.listSessions() {
			if !yield(session) {
				return
			}
		}
	}
}

func (m *meeting) applyState(state MeetingState) {
	hasRoomChange := !maps.Equal(m.state.Rooms, state.Rooms)
	hasScopeChange := m.state.RecordsOnlyTeachers != state.RecordsOnlyTeachers
	if m.state = state; hasRoomChange {
		m.applyRooms()
	} else if hasScopeChange {
		m.assignAudioSlots(&m.mainRoom)
	}
	upstreams := make(map[relay.StreamID]Peer, len(state.Routes))
	for _, route := range state.Routes {
		upstreams[route.Stream] = route.Upstream
		m.ensureStream(route.Stream).isTeacher = route.IsTeacher
	}
	for id, stream := range m.listStreams() {
		upstream, isRouted := upstreams[id]
		stream.links = slices.DeleteFunc(stream.links, func(l link) bool { return !m.acceptsPeer(l.peer) })
		stream.setRoute(upstream, isRouted)
	}
	if state.RepeatEvents {
		m.repeatSpeakers()
		for _, session := range m.listSessions() {
			session.repeatEvents()
		}
	}
}

func (m *meeting) acceptsPeer(peer Peer) bool {
	return peer.Incarnation == 0 || slices.Contains(m.state.Forwarders, peer.Incarnation)
}

func (m *meeting) ensureSource(id uint32) *source {
	if m.sources[id] == nil {
		m.sources[id] = newSource(m, id)
	}
	m.sources[id].startMaintenance()
	return m.sources[id]
}

func (m *meeting) ensureStream(id relay.StreamID) *stream {
	if m.streams[id] == nil {
		m.streams[id] = newStream(m.ensureSource(id.SourceID), id)
	}
	return m.streams[id]
}

func (m *meeting) close() {
	defer m.containPanic()
	for _, stream := range m.listStreams() {
		stream.setRoute(Peer{}, false)
	}
	for _, session := range m.listSessions() {
		session.close()
	}
	m.loop.flushRelayBundles()
}

func (m *meeting) runMaintenance() {
	defer m.containPanic()
	isOwnerless := m.state.HasOwner != nil && !m.state.HasOwner()
	for _, session := range m.listSessions() {
		session.checkSilence()
		session.checkUplinkOutage()
		session.feedbackMonitor.checkFeedbackTimeout()
		if session.slotStatus.setActive(isOwnerless); isOwnerless {
			session.viewing.followSpeaker()
		}
		session.succession.checkHandOver()
		session.association.refreshAssociation()
		session.status.reportTileChange()
		if session.rtcp.nextIndex > srtp.MaxRTCPIndex {
			session.abortTransport()
		}
	}
	for _, source := range ordered.Entries(m.maintainedSources) {
		source.runMaintenance()
	}
	m.state.Usage.ClientBytes.Add(m.clientBytes)
	m.state.Usage.RelayBytes.Add(m.relayBytes)
	m.clientBytes, m.relayBytes = 0, 0
}

// observeAudio ranks an audio packet of stream. It reports whether the stream is among the loudest, for viewers or for the recorder.
func (m *meeting) observeAudio(stream *stream, level uint8) bool {
	sourceID, room := stream.id.SourceID, stream.source.room
	isRecorded := stream.isTeacher && m.state.RecordsOnlyTeachers && room == &m.mainRoom
	hasTeacherChange := isRecorded && room.teachers.ObservePacket(m.loop.now, sourceID, level, true)
	if room.speakers.ObservePacket(m.loop.now, sourceID, level, stream.isTeacher) || hasTeacherChange {
		m.assignAudioSlots(room)
	}
	// Every loop of the meeting detects a change, each at its own time, and the speaker's loop reports it. The gateway
	// keeps the last report, which can be one that the other loops never agreed with. An undisputed speaker corrects that.
	isRepeated := len(stream.links) > 0 && m.loop.now >= room.speakerReportTime+speakerRepeatInterval && room.speakers.IsUndisputed
	if room.speakers.Dominant == sourceID && (room.reportedSpeaker != stream.id || isRepeated) {
		room.reportedSpeaker, room.speakerReportTime = stream.id, m.loop.now
		if stream.uplink != nil {
			m.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_Speaker{
				Speaker: &clusterpb.Speaker{MemberIndex: stream.uplink.session.config.Key.MemberIndex},
			}})
		}
	}
	return slices.Contains(room.speakers.Loudest, sourceID) || isRecorded && slices.Contains(room.teachers.Loudest, sourceID)
}

func (m *meeting) assignAudioSlots(changed *room) {
	for _, session := range m.listSessions() {
		if session.viewing.room == changed {
			session.viewing.assignAudioSlots()
		}
	}
}
