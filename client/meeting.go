package client

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// meetingReplica is the session's replica of what the gateway announces.
type meetingReplica struct {
	*environment
	connection *gatewayConnection
	// members is sorted by Index. Like assignment's epoch, rosterVersion never decreases.
	members []signaling.Member
	// idHashes has the hash of each member's ID, in the same order. A search by ID scans it, because
	// comparing the strings of a large roster costs a cache miss each.
	idHashes      []uint32
	rosterVersion uint64
	lobbyVersion  uint64
	// unconfirmedNotice waits for a snapshot.
	unconfirmedNotice *signaling.RecordingNotice
	settings          signaling.Settings
	rooms             signaling.Rooms
	assignment        *signaling.Assignment
	speaker           signaling.Speaker
	// announcedSpeaker is the gateway's last speaker. It differs from speaker while the forwarder selects a camera.
	announcedSpeaker signaling.Speaker
	chat             chatState
	// captionIDs has those of the latest captions.
	captionIDs []string
	// versions dates the speech of the session's captions.
	versions versionHistory
	// ownerClockOffset is the owner gateway's Unix time minus the engine's time.
	ownerClockOffset time.Duration
	// memberIndex is zero until the join is acknowledged.
	memberIndex uint32
	// lessonID is that of the acknowledged join, and before it that of the last timetable or Config.LessonID.
	lessonID        int64
	isResyncPending bool
	// isMovedByRestore is true from a snapshot of a new cluster generation with another room until repeatLostStops.
	isMovedByRestore bool
}

// GetRoster returns the roster's version and its members, sorted by Index. The
// slice belongs to the engine and is valid until the next HandleMessage.
func (e *Engine) GetRoster() (version uint64, members []signaling.Member) {
	return e.meeting.rosterVersion, e.meeting.members
}

// GetSettings returns the teacher-controlled settings at the roster's version.
func (e *Engine) GetSettings() signaling.Settings { return e.meeting.settings }

// GetRooms returns the breakout rooms at the roster's version.
func (e *Engine) GetRooms() signaling.Rooms { return e.meeting.rooms }

// GetRoom returns the session's own Member.Room.
func (e *Engine) GetRoom() uint8 { return e.meeting.getRoom() }

func (m *meetingReplica) getRoom() uint8 {
	if index, isPresent := m.findMember(signaling.Member{Index: m.memberIndex}); isPresent {
		return m.members[index].Room
	}
	return signaling.MainRoom
}

// GetSpeaker returns the dominant speaker and the one before it.
func (e *Engine) GetSpeaker() signaling.Speaker { return e.meeting.speaker }

// GetMemberIndex returns the session's own Member.Index, or zero before the join is acknowledged.
func (e *Engine) GetMemberIndex() uint32 { return e.meeting.memberIndex }

func compareMembers(left, right signaling.Member) int { return cmp.Compare(left.Index, right.Index) }

func (m *meetingReplica) applyRoster(now time.Duration, message *signaling.ServerMessage) {
	if message.Roster != nil {
		m.applySnapshot(now, message.Roster)
	}
	if message.Delta != nil {
		m.applyDelta(now, message.Delta)
	}
	if message.Lobby != nil {
		m.lobbyVersion = message.Lobby.Version
	}
	if message.Acknowledgement != nil && message.Acknowledgement.RosterVersion > m.rosterVersion {
		// The delta was lost with an earlier acknowledgement, and no later one may reveal the gap.
		m.requestSnapshot()
	}
}

func (m *meetingReplica) applySnapshot(now time.Duration, snapshot *signaling.RosterSnapshot) {
	m.isResyncPending = false
	if snapshot.Version < m.rosterVersion {
		return
	}
	previousVersion, previousRoom := m.rosterVersion, m.getRoom()
	m.rosterVersion, m.members = snapshot.Version, snapshot.Students.AppendMembers(append(m.members[:0], snapshot.Members...))
	m.settings, m.rooms = snapshot.Settings, snapshot.Rooms
	slices.SortFunc(m.members, compareMembers)
	if previousVersion != 0 && previousVersion>>signaling.GenerationShift != snapshot.Version>>signaling.GenerationShift && previousRoom != m.getRoom() {
		m.isMovedByRestore = true
	}
	m.idHashes = m.idHashes[:0]
	for index := range m.members {
		m.idHashes = append(m.idHashes, hashMemberID(m.members[index].ID))
	}
	m.versions.addVersion(now, snapshot.Version)
	m.emitEvent(now, RosterEvent{Version: snapshot.Version})
}

func (m *meetingReplica) applyDelta(now time.Duration, delta *signaling.RosterDelta) {
	if delta.Version <= m.rosterVersion {
		return
	}
	if delta.FromVersion != m.rosterVersion {
		m.requestSnapshot()
		return
	}
	delta = m.expandDelta(delta)
	removedIDs := slices.Clone(delta.Removed)
	for _, member := range delta.Updated {
		// A new session of a participant replaces the old one under a new index.
		if _, isPresent := m.findMember(member); !isPresent {
			removedIDs = append(removedIDs, member.ID)
		}
	}
	m.removeMembers(removedIDs)
	for _, member := range delta.Updated {
		m.updateMember(member)
	}
	if delta.Settings != nil {
		m.settings, m.rooms = *delta.Settings, delta.Rooms
	}
	m.rosterVersion = delta.Version
	m.versions.addVersion(now, delta.Version)
	m.emitEvent(now, RosterEvent{Version: delta.Version, Delta: delta})
}

// expandDelta returns a delta in which Updated also has the members of Students and Hands.
func (m *meetingReplica) expandDelta(delta *signaling.RosterDelta) *signaling.RosterDelta {
	if len(delta.Hands) == 0 && delta.Students == nil {
		return delta
	}
	expanded := *delta
	expanded.Hands, expanded.Students, expanded.Updated = nil, nil, delta.Students.AppendMembers(slices.Clone(delta.Updated))
	for _, hand := range delta.Hands {
		if index, isPresent := m.findMember(signaling.Member{Index: hand[0]}); isPresent {
			member := m.members[index]
			member.HandOrder = hand[1]
			expanded.Updated = append(expanded.Updated, member)
		}
	}
	return &expanded
}

func (m *meetingReplica) requestSnapshot() {
	if !m.isResyncPending {
		m.isResyncPending = true
		m.connection.sendMessage(&signaling.ClientMessage{Resync: &signaling.Empty{}})
	}
}

var memberIDSeed = maphash.MakeSeed()

func hashMemberID(id string) uint32 { return uint32(maphash.String(memberIDSeed, id)) }

// removeMembers scans the roster once, however many ids a delta has.
func (m *meetingReplica) removeMembers(ids []string) {
	var isCandidate [1 << 14]bool
	for _, id := range ids {
		isCandidate[hashMemberID(id)%uint32(len(isCandidate))] = true
	}
	for index := len(m.idHashes) - 1; index >= 0; index-- {
		if isCandidate[m.idHashes[index]%uint32(len(isCandidate))] && slices.Contains(ids, m.members[index].ID) {
			m.members, m.idHashes = slices.Delete(m.members, index, index+1), slices.Delete(m.idHashes, index, index+1)
		}
	}
}

func (m *meetingReplica) findMember(member signaling.Member) (index int, isPresent bool) {
	if count := len(m.members); count == 0 || m.members[count-1].Index < member.Index {
		return count, false
	}
	return slices.BinarySearchFunc(m.members, member, compareMembers)
}

func (m *meetingReplica) updateMember(member signaling.Member) {
	index, isPresent := m.findMember(member)
	if isPresent {
		m.members[index] = member
		return
	}
	if count := len(m.members); count == cap(m.members) {
		// With a fixed growth, all engines of one process and meeting would copy their rosters at the same delta.
		m.members = append(make([]signaling.Member, 0, count+count/4+1+rand.N(count/2+1)), m.members...)
	}
	m.members, m.idHashes = slices.Insert(m.members, index, member), slices.Insert(m.idHashes, index, hashMemberID(member.ID))
}

func (m *meetingReplica) applyAssignment(now time.Duration, assignment *signaling.Assignment) {
	if known := m.assignment; known == nil || assignment.Epoch >= known.Epoch {
		m.assignment = assignment
	}
	m.emitEvent(now, AssignmentEvent{assignment})
}

func (m *meetingReplica) isAssigned(incarnation uint64) bool {
	return m.findForwarder(incarnation).Incarnation != 0
}

// findForwarder returns the zero value if the assignment omits incarnation.
func (m *meetingReplica) findForwarder(incarnation uint64) signaling.Forwarder {
	if m.assignment != nil {
		for _, forwarder := range m.assignment.Forwarders {
			if forwarder.Incarnation == incarnation {
				return forwarder
			}
		}
	}
	return signaling.Forwarder{}
}
