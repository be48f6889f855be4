package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/roster"
)

type sessionKey struct{ participantID, sessionID string }

// session is a member, or a participant whose join is in progress. One that is not
// committed exists only while it has a client.
type session struct {
	key sessionKey
	// lastClient has the token of the session, also after a disconnection. It is nil until a client connects to this owner.
	lastClient *Client
	// index is zero until the admission starts. From then on the coordinator has a member with it.
	index       uint32
	isCommitted bool
	// isSubmitted is set while the roster has a join request with this session as its tag.
	isSubmitted bool
	// countedShardNumber is the argument of Observer.BeginJoin.
	countedShardNumber int
	// isCounted is set between Observer.BeginJoin and EndJoin.
	isCounted bool
	// client is nil while the session has no connection.
	client *Client
	// confirmedNoticeID is the last signaling.RecordingNotice that the client has confirmed to this owner.
	confirmedNoticeID uint64
	// qualityKey is nil until the session has a quality summary.
	qualityKey              *eventdb.QualityKey
	nextZoneRedirectionTime time.Duration
}

type sessionTable struct {
	byKey map[sessionKey]*session
	// byIndex omits the sessions without an index.
	byIndex map[uint32]*session
}

func newSessionTable() sessionTable {
	return sessionTable{byKey: map[sessionKey]*session{}, byIndex: map[uint32]*session{}}
}

func (t *sessionTable) add(s *session) {
	t.byKey[s.key] = s
	if s.index != 0 {
		t.byIndex[s.index] = s
	}
}

func (t *sessionTable) findClient(index uint32) *Client {
	if s := t.byIndex[index]; s != nil {
		return s.client
	}
	return nil
}

func getSessionKey(participant *roster.Participant) sessionKey {
	return sessionKey{participant.ID, participant.Session.ID}
}

func describeMember(participant *roster.Participant) forwarding.Member {
	return forwarding.Member{
		Index:      participant.Index,
		SlotLayers: participant.Session.SlotLayers,
		HasMedia:   participant.Session.HasMedia,
		IsTeacher:  participant.Role == signaling.RoleTeacher,
		IsRecorder: participant.Role == signaling.RoleRecorder,
		Sources:    participant.MemberState,
		Room:       participant.Room,
	}
}

// commitSession makes the session table agree with a member's committed record.
func (m *Meeting) commitSession(participant *roster.Participant) *session {
	key := getSessionKey(participant)
	s := m.sessions.byKey[key]
	if s == nil {
		s = &session{key: key}
	}
	if s.index != participant.Index {
		// An attempt that had timed out was applied, with the index that it had reserved.
		m.releaseIndex(s)
		s.index = participant.Index
	}
	if !s.isCommitted {
		s.isCommitted, m.ending.hasUnconfirmedJoin = true, m.ending.hasUnconfirmedJoin || s.client == nil
		m.sessions.add(s)
		m.endJoinCount(s)
		m.removeWaitingJoin(s)
	}
	m.media.CommitMember(describeMember(participant))
	return s
}

// disconnectSession separates s from its client.
func (m *Meeting) disconnectSession(s *session) {
	if !s.isCommitted {
		m.removeSession(s)
		return
	}
	m.roster.Disconnect(m.now, s.client.origin)
	m.media.Disconnect(s.index)
	m.unbindClient(s)
}

func (m *Meeting) removeSession(s *session) {
	if s.isSubmitted {
		m.roster.Cancel(func(request *roster.Request) bool { return request.Tag == s })
	}
	m.releaseIndex(s)
	m.endJoinCount(s)
	m.removeWaitingJoin(s)
	m.unbindClient(s)
	delete(m.sessions.byKey, s.key)
}

func (m *Meeting) unbindClient(s *session) {
	client := s.client
	if client == nil {
		return
	}
	s.client, client.session, client.isJoined, client.offer = nil, nil, false, nil
	if !client.isClosed {
		m.unjoined[client], client.joinTime = struct{}{}, m.now
	}
}

func (m *Meeting) releaseIndex(s *session) {
	m.media.RemoveMember(s.index)
	delete(m.sessions.byIndex, s.index)
	s.index = 0
}

func (m *Meeting) endJoinCount(s *session) {
	if s.isCounted {
		s.isCounted = false
		m.services.Observer.EndJoin(s.countedShardNumber)
	}
}
