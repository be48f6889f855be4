package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/media/speaker"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// A session is bound only to sources of its own room, and slot.isInSessionRoom checks that again before each packet.
// A relay subscription names the room, so a loop with an outdated MeetingState.Rooms gets nothing from a publisher that has moved.
// A relay status names it too, so a subscriber can tell the backlog of a stalled relay from the media of its new subscription.

// room is one loop's part of a breakout room or of the main room.
type room struct {
	// number is signaling.Member.Room.
	number       uint8
	sessionCount int

	speakers speaker.Selector
	// teachers selects for a recorder under MeetingState.RecordsOnlyTeachers, so that no unrecorded source displaces a teacher.
	teachers speaker.Selector
	// reportedSpeaker is the last stream of speakers.Dominant that was handled. In a planned
	// move, a speaker can become dominant on a relayed stream and then continue on this loop.
	reportedSpeaker   relay.StreamID
	speakerReportTime time.Duration
}

// ensureRoom returns the room of the member with memberIndex.
func (m *meeting) ensureRoom(memberIndex uint32) *room {
	number := uint8(m.state.Rooms[memberIndex])
	if number == 0 {
		return &m.mainRoom
	}
	if m.breakoutRooms[number] == nil {
		m.breakoutRooms[number] = &room{number: number}
	}
	return m.breakoutRooms[number]
}

// applyRooms runs after a change of MeetingState.Rooms.
func (m *meeting) applyRooms() {
	m.hasUsedRooms = true
	m.removeMovedSpeakers(&m.mainRoom)
	for _, breakoutRoom := range ordered.Entries(m.breakoutRooms) {
		m.removeMovedSpeakers(breakoutRoom)
	}
	for id, source := range ordered.Entries(m.sources) {
		source.setRoom(m.ensureRoom(signaling.SourceID(id).GetMemberIndex()))
	}
	for key, session := range m.listSessions() {
		if entered := m.ensureRoom(key.MemberIndex); entered != session.viewing.room {
			session.viewing.room.sessionCount--
			session.viewing.enterRoom(entered)
			session.viewing.admissionTime = m.loop.now
			for _, uplink := range session.getUplinks() {
				uplink.startBacklogCutoff()
			}
		}
		session.viewing.applySubscriptions()
	}
	for _, source := range ordered.Entries(m.sources) {
		source.recomputeDemand()
	}
}

// removeMovedSpeakers goes by source IDs, because r.speakers outlives the entry of a muted source in m.sources.
func (m *meeting) removeMovedSpeakers(r *room) {
	isMoved := func(sourceID uint32) bool {
		return uint8(m.state.Rooms[signaling.SourceID(sourceID).GetMemberIndex()]) != r.number
	}
	r.teachers.RemoveSources(isMoved)
	if r.speakers.RemoveSources(isMoved); isMoved(r.reportedSpeaker.SourceID) {
		r.reportedSpeaker = relay.StreamID{}
	}
}

// isInSessionRoom reports whether the slot has a source that its session may receive.
func (s *slot) isInSessionRoom() bool {
	return s.source != nil && s.source.room == s.session.viewing.room
}

// listAudibleSources returns the candidates for the session's audio slots, in the order of their priority.
func (v *viewing) listAudibleSources() []uint32 {
	if v.session.config.IsRecorder && v.session.meeting.state.RecordsOnlyTeachers {
		return v.room.teachers.Loudest
	}
	return v.room.speakers.Loudest
}

func (v *viewing) enterRoom(entered *room) {
	v.room = entered
	entered.sessionCount++
}

// setRoom discards what the source has sent in another room.
func (s *source) setRoom(entered *room) {
	if entered == s.room {
		return
	}
	s.room = entered
	for _, stream := range s.streams {
		stream.links = nil
		s.detachCursors(stream.log)
		if stream.uplink != nil {
			stream.uplink.discardPackets()
		} else {
			stream.endSubscription()
		}
	}
}

// repeatSpeakers makes each room report its speaker again.
func (m *meeting) repeatSpeakers() {
	m.mainRoom.reportedSpeaker = relay.StreamID{}
	for _, breakoutRoom := range m.breakoutRooms {
		breakoutRoom.reportedSpeaker = relay.StreamID{}
	}
}
