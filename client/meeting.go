package client

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// meetingState is the session's replica of what the gateway announces.
type meetingState struct {
	// members is sorted by Index. Like assignment's epoch, rosterVersion never decreases.
	members []signaling.Member
	// idHashes has the hash of each member's ID, in the same order. A search by ID scans it, because
	// comparing the strings of a large roster costs a cache miss each.
	idHashes      []uint32
	rosterVersion uint64
	settings      signaling.Settings
	assignment    *signaling.Assignment
	speaker       signaling.Speaker
	// memberIndex is zero until the join is acknowledged.
	memberIndex     uint32
	isResyncPending bool
}

// GetRoster returns the roster's version and its members, sorted by Index. The
// slice belongs to the engine and is valid until the next HandleMessage.
func (e *Engine) GetRoster() (version uint64, members []signaling.Member) {
	return e.meeting.rosterVersion, e.meeting.members
}

// GetSettings returns the teacher-controlled settings at the roster's version.
func (e *Engine) GetSettings() signaling.Settings { return e.meeting.settings }

// GetSpeaker returns the dominant speaker and the one before it.
func (e *Engine) GetSpeaker() signaling.Speaker { return e.meeting.speaker }

// GetMemberIndex returns the session's own Member.Index, or zero before the join is acknowledged.
func (e *Engine) GetMemberIndex() uint32 { return e.meeting.memberIndex }

func compareMembers(left, right signaling.Member) int { return cmp.Compare(left.Index, right.Index) }

func (e *Engine) applySnapshot(now time.Duration, snapshot *signaling.RosterSnapshot) {
	m := &e.meeting
	m.isResyncPending = false
	if snapshot.Version < m.rosterVersion {
		return
	}
	m.rosterVersion, m.members = snapshot.Version, append(m.members[:0], snapshot.Members...)
	m.settings = snapshot.Settings
	slices.SortFunc(m.members, compareMembers)
	m.idHashes = m.idHashes[:0]
	for index := range m.members {
		m.idHashes = append(m.idHashes, hashMemberID(m.members[index].ID))
	}
	e.emitEvent(now, RosterEvent{Version: snapshot.Version})
}

func (e *Engine) applyDelta(now time.Duration, delta *signaling.RosterDelta) {
	m := &e.meeting
	if delta.Version <= m.rosterVersion {
		return
	}
	if delta.FromVersion != m.rosterVersion {
		e.requestSnapshot()
		return
	}
	for _, id := range delta.Removed {
		m.removeMember(id)
	}
	for _, member := range delta.Updated {
		m.updateMember(member)
	}
	if delta.Settings != nil {
		m.settings = *delta.Settings
	}
	m.rosterVersion = delta.Version
	e.emitEvent(now, RosterEvent{Version: delta.Version, Delta: delta})
}

func (e *Engine) requestSnapshot() {
	if !e.meeting.isResyncPending {
		e.meeting.isResyncPending = true
		e.sendMessage(&signaling.ClientMessage{Resync: &signaling.Empty{}})
	}
}

var memberIDSeed = maphash.MakeSeed()

func hashMemberID(id string) uint32 { return uint32(maphash.String(memberIDSeed, id)) }

func (m *meetingState) removeMember(id string) {
	expectedHash := hashMemberID(id)
	for index, hash := range m.idHashes {
		if hash == expectedHash && m.members[index].ID == id {
			m.members, m.idHashes = slices.Delete(m.members, index, index+1), slices.Delete(m.idHashes, index, index+1)
			return
		}
	}
}

func (m *meetingState) updateMember(member signaling.Member) {
	if index, isPresent := slices.BinarySearchFunc(m.members, member, compareMembers); isPresent {
		m.members[index] = member
		return
	}
	// A new session of a participant replaces the old one under a new index.
	m.removeMember(member.ID)
	index, _ := slices.BinarySearchFunc(m.members, member, compareMembers)
	m.members, m.idHashes = slices.Insert(m.members, index, member), slices.Insert(m.idHashes, index, hashMemberID(member.ID))
}

// applyAssignment fences every transport whose forwarder the assignment omits.
func (e *Engine) applyAssignment(now time.Duration, assignment *signaling.Assignment) {
	if known := e.meeting.assignment; known == nil || assignment.Epoch >= known.Epoch {
		e.meeting.assignment = assignment
	}
	e.emitEvent(now, AssignmentEvent{assignment})
	for _, transport := range e.media.transports {
		if transport.isAnswered() && !e.meeting.isAssigned(transport.forwarder) {
			e.closeTransport(now, transport, errFenced)
		}
	}
}

func (m *meetingState) isAssigned(incarnation uint64) bool {
	return m.assignment != nil && slices.ContainsFunc(m.assignment.Forwarders, func(forwarder signaling.Forwarder) bool {
		return forwarder.Incarnation == incarnation
	})
}

// applyNotifications handles the parts of a message that concern neither a request nor the roster.
func (e *Engine) applyNotifications(now time.Duration, message *signaling.ServerMessage) {
	if message.Speaker != nil {
		e.meeting.speaker = *message.Speaker
		e.emitEvent(now, SpeakerEvent{*message.Speaker})
	}
	if status := message.ViewerStatus; status != nil {
		e.media.viewerStatus = *status
		e.emitEvent(now, ViewerStatusEvent{status})
	}
	if demand := message.LayerDemand; demand != nil {
		e.applyLayerDemand(*demand)
		e.emitEvent(now, LayerDemandEvent{*demand})
	}
	if message.Reservation != nil {
		e.emitEvent(now, ReservationEvent{*message.Reservation})
	}
	if message.Lobby != nil {
		e.emitEvent(now, LobbyEvent{message.Lobby})
	}
	for _, chat := range message.Chat {
		e.emitEvent(now, ChatEvent{chat})
	}
	if message.Rehome != nil {
		e.emitEvent(now, RehomeEvent{*message.Rehome})
		e.applyRehome(now, *message.Rehome)
	}
}
