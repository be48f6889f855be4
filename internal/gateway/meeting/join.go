package meeting

import (
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

var (
	// ErrTokenExpired refuses a new session. A session outlives the token that started it.
	ErrTokenExpired = roster.ErrTokenExpired
	// ErrTooManyJoins sheds a join that the gateway cannot serve in time.
	ErrTooManyJoins = &signaling.Error{Code: signaling.CodeOverloaded, Message: "the gateway has too many joins in progress"}

	errRevivedLesson   = &signaling.Error{Code: signaling.CodeUnavailable, Message: "a lesson that a restore of the store has revived must first resume or end"}
	errOtherSession    = &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "a repeated join must have the session_id of the connection's first one"}
	errOutdatedOwner   = &signaling.Error{Code: signaling.CodeUnavailable, Message: "this owner's assignment is older than assignment_epoch; use another gateway"}
	errNewerConnection = &signaling.Error{Code: signaling.CodeSessionReplaced, Message: "the session has a newer connection"}
)

func (m *Meeting) handleJoin(client *Client, message *Message) {
	if message.Join.SessionID != client.origin.SessionID {
		m.sendError(client, message.RequestID, errOtherSession)
		return
	}
	if client.join == nil {
		// A repetition must not postpone the timeout of an unanswered join.
		client.joinTime = m.now
	}
	client.join = message
	if m.roster != nil {
		m.startJoin(client)
	}
}

// findSession returns the session that client names, or nil.
func (m *Meeting) findSession(client *Client) *session {
	return m.sessions.byKey[sessionKey{client.origin.ParticipantID, client.origin.SessionID}]
}

func (m *Meeting) startJoin(client *Client) {
	switch refusal := m.findCapacityRefusal(client); {
	case m.services.ReadAssignment == nil || client.join.Join.Resume || m.findSession(client) != nil && m.reads.readNumbers[client] == 0:
		m.bindJoin(client)
	case refusal != nil && m.needsOnlyCapacity(client):
		// A retryable refusal needs no current schedule, and a read would triple its cost.
		m.refuseJoin(client, refusal)
	default:
		m.holdJoin(client)
	}
}

// bindJoin binds client to the session of its join.
func (m *Meeting) bindJoin(client *Client) {
	join := client.join.Join
	key := sessionKey{client.origin.ParticipantID, client.origin.SessionID}
	s := m.sessions.byKey[key]
	if join.Resume && (s == nil || !s.isCommitted) {
		// This gateway may have lost the meeting, so only the store can confirm the absence.
		if err := m.roster.Submit(m.now, &roster.Request{Origin: client.origin, Tag: resumeCheck{client}}); err != nil {
			m.refuseJoin(client, err)
		}
		return
	}
	if join.Resume && join.AssignmentEpoch > m.assignment.Epoch {
		// A resume needs no commit, so a replaced owner would otherwise answer it. Only the store can confirm the client's claim.
		m.submitOwnershipCheck()
		m.closeClient(client, errOutdatedOwner)
		return
	}
	if s == nil && !m.services.System.ReadWallClock().Before(client.claims.ExpiresAt) {
		m.refuseJoin(client, ErrTokenExpired)
		return
	}
	if s == nil && m.isMisrouted(client) {
		m.redirectClient(client)
		return
	}
	if s == nil {
		s = &session{key: key}
		m.sessions.add(s)
	}
	if err := m.bindClient(s, client); err != nil {
		m.refuseJoin(client, err)
		return
	}
	if join.Resume {
		m.media.Resume(s.index, join.Transports)
		m.broadcast.recoverSpeakers(m.roster.FindParticipant(key.participantID).Room, join.Speaker)
	}
	m.advanceJoin(s)
}

func (m *Meeting) bindClient(s *session, client *Client) *signaling.Error {
	previous := s.client
	if previous != nil && previous.origin.ConnectionSequence > client.origin.ConnectionSequence {
		return errNewerConnection
	}
	if s.isCommitted {
		if err := m.roster.Connect(client.origin); err != nil {
			return err
		}
	}
	if previous != nil && previous != client {
		m.unbindClient(s)
		// An equal sequence is one WebSocket that reached the meeting on two paths. Either may be the live one.
		reason := ErrReconnect
		if previous.origin.ConnectionSequence < client.origin.ConnectionSequence {
			reason = errNewerConnection
		}
		m.closeClient(previous, reason)
	}
	s.client, s.lastClient, client.session = client, client, s
	return nil
}

// advanceJoin does the next step of the join of s's client: admit, commit, acknowledge.
// It is called again after every event that may let the join continue, so a step that a
// failure has undone, such as an admission on a forwarder that died, is repeated.
func (m *Meeting) advanceJoin(s *session) {
	client := s.client
	if client == nil || client.join == nil {
		return
	}
	join := client.join.Join
	isStoringLobbyEntry := s.isSubmitted && s.index == 0
	if isStoringLobbyEntry || !s.isCommitted && !s.isSubmitted && !m.prepareSession(s) {
		return
	}
	var grant *forwarding.Grant
	if join.Offer != nil || !join.Resume {
		var err *signaling.Error
		if grant, err = m.acquireTransport(s, join.Offer, client.join); err != nil {
			m.refuseJoin(client, err)
		}
		if grant == nil {
			return
		}
	}
	switch {
	case s.isCommitted:
		m.acknowledgeJoin(client, grant)
	case !s.isSubmitted:
		m.submitJoin(s, m.describeJoin(s))
	}
}

func (m *Meeting) submitJoin(s *session, join *roster.Join) {
	err := m.roster.Submit(m.now, &roster.Request{Origin: s.client.origin, ID: s.client.join.RequestID, Join: join, Tag: s})
	if s.isSubmitted = err == nil; err != nil {
		m.refuseJoin(s.client, err)
	}
}

// prepareSession reports whether the new session s may be admitted, and gives it an index.
// Otherwise its join is refused or waits in the lobby.
func (m *Meeting) prepareSession(s *session) bool {
	if newest := m.newestClients[s.key.participantID]; newest != nil && newest.origin.SessionID != s.key.sessionID {
		// This join may be a delayed one whose client has gone. A live client reconnects, and is then the newest.
		m.closeClient(s.client, ErrReconnect)
		return false
	}
	description := m.describeJoin(s)
	wallTime := m.services.System.ReadWallClock()
	err := m.roster.CheckJoin(wallTime, s.client.origin, description)
	if m.roster.CloseRevivedLesson(description) || m.roster.DeferRevivedJoin(wallTime, s.key.participantID, description, err) {
		err = errRevivedLesson
	}
	if err == roster.ErrWaiting && m.isAwaitingImport() && !m.roster.IsWaiting(s.client.origin) {
		// Only the import restores the policy, which may refuse this join.
		err = errAwaitingImport
	}
	if description.IsLobbyOnly = err == roster.ErrWaiting; description.IsLobbyOnly {
		if err = nil; m.roster.IsWaiting(s.client.origin) && m.roster.FindParticipant(s.key.participantID).Name == description.Member.Name {
			m.addWaitingJoin(s)
			return false
		}
	}
	m.removeWaitingJoin(s)
	if err == nil && s.index == 0 && !description.IsLobbyOnly {
		err = m.findCapacityRefusal(s.client)
	}
	if err == nil && !s.isCounted {
		s.countedShardNumber = m.services.Cluster.SelectShard(m.id)
		if s.isCounted = m.services.Observer.BeginJoin(s.countedShardNumber, m.roster.GetMemberCount() > 0); !s.isCounted {
			err = ErrTooManyJoins
		}
	}
	if err != nil {
		m.refuseJoin(s.client, err)
		return false
	}
	if description.IsLobbyOnly {
		m.releaseIndex(s)
		m.submitJoin(s, description)
		return false
	}
	if s.index == 0 {
		s.index = m.roster.ReserveIndex()
		m.sessions.add(s)
		m.media.AddMember(forwarding.Member{Index: s.index, SlotLayers: description.SlotLayers, HasMedia: description.HasMedia, IsRecorder: s.client.claims.Role == signaling.RoleRecorder})
	}
	return true
}

func (m *Meeting) describeJoin(s *session) *roster.Join {
	claims, join, unixMs := &s.client.claims, s.client.join.Join, m.services.System.ReadWallClock().UnixMilli()
	description := &roster.Join{
		Member:       signaling.Member{Index: s.index, Name: claims.Name, Role: claims.Role, MemberState: join.State},
		SlotLayers:   join.SlotLayers,
		HasMedia:     join.Offer != nil,
		NeedsTeacher: claims.Lobby,
		SkipsLobby:   claims.SkipsLobby,
		// A client can name any lesson, but its token is only for the open one.
		NeedsAdmission:  claims.LessonID == 0 && !s.client.isRoutedToOpenLesson && !m.isOpen(),
		IsEarly:         unixMs < m.timetable.announced.Lesson.StartUnixMs,
		TokenLessonID:   claims.LessonID,
		ExpiresAt:       claims.ExpiresAt,
		LessonID:        join.LessonID,
		RosterVersion:   join.RosterVersion,
		Room:            join.Room,
		PredatesRestore: join.RosterVersion != 0 && store.GetGeneration(join.RosterVersion) < store.GetGeneration(m.ownerEpoch),
		RequestUnixMs:   unixMs - (m.services.ReadClock() - s.client.source.OpenTime).Milliseconds() - join.AgeMs,
		HasAge:          join.AgeMs != 0,
		Token:           describeToken(claims),
	}
	if lessons := m.lessons.Load().all; GetNamedLessonID(claims, join) == 0 && signaling.IsRenewed(join.SessionID) {
		skewMs := m.readTimetableUnixMs() - unixMs
		if earlierID := lesson.Resolve(lessons, description.RequestUnixMs+skewMs); description.HasAge && earlierID != lesson.Resolve(lessons, unixMs+skewMs) {
			// An unanswered attempt may have entered the lesson that was open then.
			description.LessonID = earlierID
		}
	}
	return description
}

// finishJoinRequest handles the roster's outcome for a join. A commit that added the
// session has been applied to the session table before.
func (m *Meeting) finishJoinRequest(s *session, err *signaling.Error) {
	s.isSubmitted = false
	switch {
	case s.isCommitted || s.client == nil:
	case err == nil || err == roster.ErrWaiting:
		m.advanceJoin(s)
	default:
		m.refuseJoin(s.client, err)
	}
}

func (m *Meeting) acknowledgeJoin(client *Client, grant *forwarding.Grant) {
	s, request := client.session, client.join
	join := request.Join
	if err := m.roster.Connect(client.origin); err != nil {
		m.refuseJoin(client, err)
		return
	}
	participant := m.roster.FindParticipant(s.key.participantID)
	reply := &signaling.ServerMessage{
		RequestID:  request.RequestID,
		Assignment: describeAssignment(m.assignment),
		Speaker:    m.broadcast.getSpeaker(participant.Room),
		Poll:       m.broadcast.describePoll(participant),
		Captions:   m.listMissedCaptions(client),
		Timetable:  m.findFirstTimetable(client),
		UnixMs:     m.services.System.ReadWallClock().UnixMilli(),
		Joined: &signaling.Joined{
			RosterVersion: participant.Session.JoinVersion,
			ParticipantID: participant.ID,
			MemberIndex:   s.index,
			LessonID:      m.roster.GetLesson().ID,
			Gateway:       client.source.GatewayName,
			OwnerGateway:  m.services.GatewayName,
			CanRecord:     m.services.Recorders != nil,
			CanTranscribe: m.services.Transcriber != nil,
			TURN:          m.services.TURN.IssueCredentials(client.claims.MeetingID, participant.ID, m.assignment.GetZone(), m.services.System.ReadWallClock()),
		},
	}
	reply.Joined.GatewayURLs, reply.Joined.GatewayZones = m.services.Cluster.GetGatewayURLs()
	if grant != nil {
		reply.Answer = m.activateTransport(s, join.Offer, request, grant)
	}
	if join.Offer == nil {
		reply.Joined.Forwarder = m.media.FindReservation(s.index)
	}
	if join.Subscribe != nil {
		m.media.Subscribe(s.index, join.Subscribe)
	}
	if participant.Role == signaling.RoleTeacher {
		reply.Lobby, reply.Bans = m.roster.GetLobby(), m.roster.ListBans()
		if m.isEnforcing {
			reply.Enforcement = &signaling.Enforcement{Pending: true}
		}
	}
	// A version from before the session belongs to another meeting with the same ID.
	client.sentVersion, client.encoding = 0, rosterEncoding{join.CompactHands, join.CompactStudents}
	if join.Resume && join.RosterVersion >= participant.Session.JoinVersion {
		client.sentVersion = join.RosterVersion
	}
	client.join, client.isJoined, client.hasJoined = nil, true, true
	client.pacedJoin.RecordAdmission()
	if delete(m.unjoined, client); !join.Resume {
		client.acknowledgementTime = m.now
	}
	client.confirmsRecording = join.ConfirmsRecording
	reply.Disconnections = m.getDisconnections()
	m.addJoinNotice(client, participant, reply)
	client.send(m.broadcast.addFirstRoster(client, reply))
	m.chat.replay(client, join.ChatPosition)
	m.media.Connect(s.index)
	if client.claims.Role != signaling.RoleRecorder {
		m.services.Observer.ObserveJoin(m.now-client.joinTime, join.Resume)
	}
}

// MarkSameGateway returns the refusal of a join with signaling.Error.SameGateway, if its code would make the client leave its gateway.
func MarkSameGateway(refusal *signaling.Error) *signaling.Error {
	marked := *refusal
	marked.SameGateway = refusal.Code == signaling.CodeUnavailable || refusal.Code == signaling.CodeOutcomeUnknown
	return &marked
}

// refuseJoin answers client's join with err. The connection stays open for a retry.
func (m *Meeting) refuseJoin(client *Client, err *signaling.Error) {
	request, s := client.join, client.session
	// Every other retryable code promises that the join was not applied.
	if s != nil && (s.isCommitted || s.isSubmitted) && !request.Join.Resume && retryIntervalsMs[err.Code] != 0 {
		err = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: err.Message, RetryAfterMs: addRetryInterval(m.services.System, err).RetryAfterMs}
	}
	if retryIntervalsMs[err.Code] == 0 && err.Code != signaling.CodeSessionReplaced {
		m.submitDeparture(client)
	}
	delete(m.reads.readNumbers, client)
	client.join, client.joinTime, client.firstJoinDeadline, client.isRoutedToOpenLesson = nil, m.now, 0, false
	err = client.pacedJoin.PaceRefusal(m.services.RetryPacer, client.connection, m.services.System, client.claims.Role, request.Join, err)
	if m.services.IsZonePartitioned == nil || !m.services.IsZonePartitioned() {
		// Every gateway would relay the join to this owner.
		err = MarkSameGateway(err)
	}
	m.sendError(client, request.RequestID, err)
	if s != nil && !client.isJoined {
		m.disconnectSession(s)
	}
}
