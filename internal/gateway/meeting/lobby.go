package meeting

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// lobbyInterval separates the lists that teachers get while many participants arrive.
const lobbyInterval = 200 * time.Millisecond

// lobbyState has the connections whose joins wait. The roster has the lobby itself, and makes every decision about it.
type lobbyState struct {
	// sessions is in order of arrival, and byParticipant indexes it. Each has a client with a join.
	sessions      []*session
	byParticipant map[string]*session
	// isChanged means that the teachers lack the current list, which they get at nextTime.
	isChanged bool
	nextTime  time.Duration
}

// addWaitingJoin answers a join that the committed lobby has.
func (m *Meeting) addWaitingJoin(s *session) {
	l, client := &m.lobby, s.client
	m.ending.lastUseTime, client.hasWaited, client.isRoutedToOpenLesson = m.now, true, false
	m.releaseIndex(s)
	m.endJoinCount(s)
	if other := l.byParticipant[s.key.participantID]; other != s {
		if other != nil {
			m.refuseJoin(other.client, roster.ReasonReplaced.ToError())
		}
		if l.byParticipant == nil {
			l.byParticipant = map[string]*session{}
		}
		l.sessions, l.byParticipant[s.key.participantID] = append(l.sessions, s), s
	}
	m.roster.ConnectWaiting(s.key.participantID)
	waiting := &signaling.Waiting{}
	waiting.GatewayURLs, waiting.GatewayZones = m.services.Cluster.GetGatewayURLs()
	client.send(&signaling.ServerMessage{RequestID: client.join.RequestID, Waiting: waiting, Timetable: m.findFirstTimetable(client)})
}

func (m *Meeting) removeWaitingJoin(s *session) {
	if l := &m.lobby; l.byParticipant[s.key.participantID] == s {
		delete(l.byParticipant, s.key.participantID)
		index := slices.Index(l.sessions, s)
		l.sessions = slices.Delete(l.sessions, index, index+1)
		m.roster.DisconnectWaiting(m.now, s.key.participantID)
	}
}

// leaveLobby withdraws client's join and submits its leave. If that join is being committed, the leave ends its session.
func (m *Meeting) leaveLobby(client *Client, leave *Message) {
	if client.join = nil; client.session != nil {
		m.disconnectSession(client.session)
	}
	m.submitRequest(client, leave)
}

// submitDeparture ends the stored wait of a join that will not be repeated here.
func (m *Meeting) submitDeparture(client *Client) {
	if m.roster != nil && m.roster.IsWaiting(client.origin) {
		// If the queue is full, the member timeout ends the wait.
		_ = m.roster.Submit(m.now, &roster.Request{Origin: client.origin, LeavesLobby: true})
	}
}

// reviewLobby continues or refuses the joins that no longer have to wait, and restores the entries that the roster has lost.
func (m *Meeting) reviewLobby() {
	wallTime := m.services.System.ReadWallClock()
	for _, s := range slices.Clone(m.lobby.sessions) {
		if s.client == nil {
			continue
		}
		switch err := m.roster.CheckJoin(wallTime, s.client.origin, m.describeJoin(s)); {
		case err == nil && m.services.ReadAssignment != nil:
			s.client.joinTime = m.now
			m.holdJoin(s.client)
		case err != roster.ErrWaiting || !m.roster.IsWaiting(s.client.origin):
			s.client.joinTime = m.now
			m.advanceJoin(s)
		}
	}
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
	m.broadcast.sendToTeachers(&signaling.ServerMessage{Lobby: m.roster.GetLobby()})
}

// announceBans sends the list if changes, or the end of a lesson with bans, has altered it.
func (m *Meeting) announceBans(changes []roster.RecordChange, areBansVoid bool) {
	if areBansVoid || slices.ContainsFunc(changes, func(change roster.RecordChange) bool { return change.Current.IsBanned() != change.Previous.IsBanned() }) {
		m.broadcast.sendToTeachers(&signaling.ServerMessage{Bans: m.roster.ListBans()})
	}
}
