package meeting

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// lobbyInterval separates the lists that teachers get while many participants arrive.
const lobbyInterval = 200 * time.Millisecond

var errLobbyFull = &signaling.Error{Code: signaling.CodeOverloaded, Message: "the lobby is full"}

// lobbyState has the joins that wait. It is not durable: a waiting client repeats its join
// after a reconnection. The decisions about it are durable, in the roster.
type lobbyState struct {
	// sessions is in order of arrival, and byParticipant indexes it. Each has a client with a join.
	sessions      []*session
	byParticipant map[string]*session
	isChanged     bool
	nextTime      time.Duration
}

func (m *Meeting) enterLobby(s *session) {
	l, client := &m.lobby, s.client
	m.releaseIndex(s)
	m.endJoinCount(s)
	if other := l.byParticipant[s.key.participantID]; other != s {
		if other != nil && client.join.Join.LessonID != 0 && other.client.join.Join.LessonID == 0 {
			// An automatic rejoin does not displace a join that the participant has made since.
			m.refuseJoin(client, roster.ReasonReplaced.ToError())
			return
		}
		if other != nil {
			m.refuseJoin(other.client, roster.ReasonReplaced.ToError())
		}
		if len(l.sessions) >= signaling.MaxMeetingSize {
			m.refuseJoin(client, errLobbyFull)
			return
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

// reviewLobby continues or refuses the joins that no longer have to wait.
func (m *Meeting) reviewLobby() {
	for _, s := range slices.Clone(m.lobby.sessions) {
		if m.roster.CheckJoin(s.client.origin, describeJoin(s)) != roster.ErrWaiting {
			s.client.joinTime = m.now
			m.advanceJoin(s)
		}
	}
}

// denyEntries refuses the waiting joins that a committed moderation excludes. Whoever
// waited for a lesson that was ended must not enter the next one unasked.
func (m *Meeting) denyEntries(moderate *signaling.Moderate) {
	if s := m.lobby.byParticipant[moderate.ParticipantID]; s != nil && moderate.Action == signaling.ActionRemove {
		m.refuseJoin(s.client, roster.ReasonRemoved.ToError())
	}
	for moderate.Action == signaling.ActionEnd && len(m.lobby.sessions) > 0 {
		m.refuseJoin(m.lobby.sessions[len(m.lobby.sessions)-1].client, roster.ReasonMeetingEnded.ToError())
	}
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

func (l *lobbyState) describe() *signaling.Lobby {
	description := &signaling.Lobby{Count: len(l.sessions)}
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
	m.broadcast.sendToTeachers(&signaling.ServerMessage{Lobby: l.describe()})
}

// announceBans sends the list if changes, or the end of a lesson with bans, has altered it.
func (m *Meeting) announceBans(changes []roster.RecordChange, areBansVoid bool) {
	if areBansVoid || slices.ContainsFunc(changes, func(change roster.RecordChange) bool {
		return change.Current.IsBanned != (change.Previous != nil && change.Previous.IsBanned)
	}) {
		m.broadcast.sendToTeachers(&signaling.ServerMessage{Bans: m.roster.ListBans()})
	}
}
