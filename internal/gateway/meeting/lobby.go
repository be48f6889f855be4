package meeting

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// lobbyInterval separates the lists that teachers get while many participants arrive.
const lobbyInterval = 200 * time.Millisecond

var (
	errLobbyFull       = &signaling.Error{Code: signaling.CodeOverloaded, Message: "the lobby is full"}
	errLobbyIncomplete = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the lobby is reconnecting after a change of the meeting's gateway"}
)

// lobbyState has the waiting joins that have a connection. A client repeats its join after a reconnection,
// and the roster decides it from the stored roster.LobbyEntry.
type lobbyState struct {
	// sessions is in order of arrival, and byParticipant indexes it. Each has a client with a join.
	sessions      []*session
	byParticipant map[string]*session
	isChanged     bool
	nextTime      time.Duration
	// absentIDs has the participants who waited at a previous owner and have not repeated their join here.
	// They count as having left from absenceEndTime on.
	absentIDs      map[string]struct{}
	absenceEndTime time.Duration
}

// expectJoins records the stored waits of a meeting that has been loaded at now. Their clients notice a silent owner within a heartbeat timeout.
func (l *lobbyState) expectJoins(now time.Duration, participantIDs []string) {
	l.absentIDs, l.absenceEndTime = map[string]struct{}{}, now+signaling.HeartbeatTimeout
	for _, participantID := range participantIDs {
		l.absentIDs[participantID] = struct{}{}
	}
}

// checkAdmitAll returns a retryable error if moderate, which may be nil, would omit a join that is still reconnecting.
// Admitting the stored waits instead would include those who left before the teacher's list.
func (l *lobbyState) checkAdmitAll(now time.Duration, moderate *signaling.Moderate) *signaling.Error {
	if moderate != nil && moderate.Action == signaling.ActionAdmitAll && len(l.absentIDs) > 0 && now < l.absenceEndTime {
		return errLobbyIncomplete
	}
	return nil
}

// checkEntry returns the error for a join that must wait and cannot.
func (l *lobbyState) checkEntry(s *session) *signaling.Error {
	switch other := l.byParticipant[s.key.participantID]; {
	case other == nil && len(l.sessions) >= signaling.MaxMeetingSize:
		return errLobbyFull
	case other != nil && s.client.join.Join.LessonID != 0 && other.client.join.Join.LessonID == 0:
		// An automatic rejoin does not displace a join that the participant has made since.
		return roster.ReasonReplaced.ToError()
	}
	return nil
}

// enterLobby requires that checkEntry has returned nil.
func (m *Meeting) enterLobby(s *session) {
	l, client := &m.lobby, s.client
	m.ending.lastUseTime = m.now
	m.releaseIndex(s)
	m.endJoinCount(s)
	delete(l.absentIDs, s.key.participantID)
	if other := l.byParticipant[s.key.participantID]; other != s {
		if other != nil {
			m.refuseJoin(other.client, roster.ReasonReplaced.ToError())
		}
		if l.byParticipant == nil {
			l.byParticipant = map[string]*session{}
		}
		l.sessions, l.byParticipant[s.key.participantID], l.isChanged = append(l.sessions, s), s, true
	}
	waiting := &signaling.Waiting{}
	waiting.GatewayURLs, waiting.GatewayZones = m.services.Cluster.GetGatewayURLs()
	client.send(&signaling.ServerMessage{RequestID: client.join.RequestID, Waiting: waiting})
}

func (l *lobbyState) remove(s *session) {
	if l.byParticipant[s.key.participantID] == s {
		delete(l.byParticipant, s.key.participantID)
		index := slices.Index(l.sessions, s)
		l.sessions, l.isChanged = slices.Delete(l.sessions, index, index+1), true
	}
}

// reviewLobby continues or refuses the joins that no longer have to wait, and restores the entries that the roster has lost.
func (m *Meeting) reviewLobby() {
	wallTime := m.services.System.ReadWallClock()
	for _, s := range slices.Clone(m.lobby.sessions) {
		if m.roster.CheckJoin(wallTime, s.client.origin, describeJoin(s)) != roster.ErrWaiting || !m.roster.HasLobbyEntry(s.client.origin) {
			s.client.joinTime = m.now
			m.advanceJoin(s)
		}
	}
}

// selectAdmittedOnce is selectAdmitted for a member's request. It omits arrivals after message.LobbyVersion or after the first attempt.
func (m *Meeting) selectAdmittedOnce(client *Client, message *Message) []string {
	s := client.session
	if s == nil || client.claims.Role != signaling.RoleTeacher {
		return nil
	}
	if s.admitAllRequestID != message.RequestID {
		s.admitAllRequestID, s.admitAllIDs = message.RequestID, m.lobby.selectAdmitted(message.Moderate)
		lobbyVersion := message.LobbyVersion
		if lobbyVersion == 0 && message.RequestID < s.takeoverRequestID {
			// The teacher has seen only the lobby of a previous owner.
			lobbyVersion = m.loadedVersion
		}
		if lobbyVersion != 0 {
			s.admitAllIDs = slices.DeleteFunc(s.admitAllIDs, func(participantID string) bool {
				participant := m.roster.FindParticipant(participantID)
				return participant == nil || participant.LobbyEntry.Version > lobbyVersion
			})
		}
	}
	return s.admitAllIDs
}

// selectAdmitted returns roster.Request.LobbyIDs for moderate, which may be nil.
func (l *lobbyState) selectAdmitted(moderate *signaling.Moderate) []string {
	if moderate == nil || moderate.Action != signaling.ActionAdmitAll {
		return nil
	}
	participantIDs := make([]string, len(l.sessions))
	for index, s := range l.sessions {
		participantIDs[index] = s.key.participantID
	}
	return participantIDs
}

// describe lists the lobby. rosterVersion is zero for the HTTP API, which has no lobby_version.
func (l *lobbyState) describe(rosterVersion uint64) *signaling.Lobby {
	description := &signaling.Lobby{Count: len(l.sessions), Version: rosterVersion}
	for _, s := range l.sessions[:min(len(l.sessions), signaling.MaxListedLobbyCount)] {
		description.Participants = append(description.Participants, signaling.LobbyParticipant{ID: s.key.participantID, Name: s.client.claims.Name})
	}
	return description
}

func (m *Meeting) flushLobby() {
	l := &m.lobby
	if !l.isChanged {
		return
	}
	if m.now < l.nextTime {
		m.requestWake(l.nextTime)
		return
	}
	l.isChanged, l.nextTime = false, m.now+lobbyInterval
	m.broadcast.sendToTeachers(&signaling.ServerMessage{Lobby: l.describe(m.roster.GetVersion())})
}

// announceBans sends the list if changes, or the end of a lesson with bans, has altered it.
func (m *Meeting) announceBans(changes []roster.RecordChange, areBansVoid bool) {
	if areBansVoid || slices.ContainsFunc(changes, func(change roster.RecordChange) bool {
		return change.Current.IsBanned != (change.Previous != nil && change.Previous.IsBanned)
	}) {
		m.broadcast.sendToTeachers(&signaling.ServerMessage{Bans: m.roster.ListBans()})
	}
}
