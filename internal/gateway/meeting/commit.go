package meeting

import (
	"cmp"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// The tag of a roster request says who gets its outcome. A join's tag is its *session.
type (
	// clientRequest tags a leave, a change, a vote, a caption or a teacher's moderation.
	clientRequest struct{ client *Client }
	// resumeCheck tags the confirmation that a resumed session is not in the roster.
	resumeCheck struct{ client *Client }
	// operatorRequest tags a Call.
	operatorRequest struct {
		call    *Call
		replies chan<- *Reply
	}
)

func (m *Meeting) submitRequest(client *Client, message *Message) {
	m.submitToRoster(&roster.Request{
		Origin:          client.origin,
		ID:              message.RequestID,
		Leave:           message.Leave != nil,
		Change:          message.Change,
		Moderate:        message.Moderate,
		Vote:            message.Vote,
		Caption:         message.Caption,
		IsUntranscribed: message.isUntranscribed,
		LobbyVersion:    cmp.Or(message.LobbyVersion, m.roster.GetVersion()),
		Tag:             clientRequest{client},
	}, func(err *signaling.Error) { m.sendError(client, message.RequestID, err) })
}

func (m *Meeting) beginCommit() {
	if priority, isRaised := m.roster.TakeRaisedPriority(); isRaised {
		m.services.Rosters.RaisePriority(m.id, priority)
	}
	wallTime := m.services.System.ReadWallClock()
	if remaining := time.UnixMilli(m.roster.GetRooms().EndUnixMs).Sub(wallTime); remaining > 0 && remaining <= tickInterval {
		m.requestWake(m.now + remaining)
	}
	commit := m.roster.BeginCommit(wallTime)
	if commit == nil {
		return
	}
	if !commit.IsRetry && m.roster.IsEndingRecorderSession() {
		m.sendLastSessionCheck()
	}
	if m.chat.hasUnsent() && commit.EndsSessions() {
		// The API has acknowledged its messages, and a removed member gets nothing further.
		m.broadcast.sendPending()
	}
	startTime := m.now
	m.services.Rosters.Commit(m.id, m.ownerEpoch, commit, func(status roster.CommitStatus, version uint64) {
		m.services.Observer.ObserveCommit(m.services.ReadClock()-startTime, status)
		finish := func() { m.finishCommit(status, version) }
		if status == roster.StatusUnknown || status == roster.StatusNotSubmitted {
			m.postAfter(storeRetryInterval, finish)
		} else {
			m.queueTask(finish)
		}
	})
}

func (m *Meeting) finishCommit(status roster.CommitStatus, version uint64) {
	if status == roster.StatusOwnerChanged {
		m.logger.Info("the store rejected the owner epoch of a meeting")
		m.stop()
		return
	}
	previousCount, previousSettings := m.roster.GetMemberCount(), m.roster.GetSettings()
	previousLessonID, hadBans := m.roster.GetLesson().ID, m.roster.HasBans()
	update := m.roster.FinishCommit(m.now, status, version)
	isLessonChanged := m.roster.GetLesson().ID != previousLessonID
	m.lobby.isChanged = m.lobby.isChanged || update.HasLobbyChange
	m.hasMembers.Store(m.roster.GetMemberCount() > 0)
	if isLessonChanged {
		m.runningID.Store(m.roster.GetLesson().ID)
		m.chat.clearReplay()
		clear(m.broadcast.speakers)
	}
	m.services.Observer.AddMembers(m.roster.GetMemberCount() - previousCount)

	var joining []*session
	expelled := map[*Client]*signaling.Error{}
	for _, change := range update.Changes {
		if previous := change.Previous; previous.IsMember() && !change.Current.HasSession(previous.Session.ID) {
			m.endSession(change, expelled)
		}
		if change.Current.IsMember() {
			joining = append(joining, m.commitSession(change.Current))
		}
	}
	if update.HasModeration && previousCount > 0 {
		m.beginEnforcement(update.MayRestrictMedia)
	}
	m.broadcast.moveSpeakers(update.Changes)
	m.broadcast.flushPoll()
	m.broadcastCaptions(update.Captions)
	// A teacher who ends the meeting gets the acknowledgement before the connection closes.
	m.deliverOutcomes(update.Outcomes)
	for client, reason := range sortClients(expelled) {
		m.closeClient(client, reason)
	}
	for _, s := range joining {
		m.advanceJoin(s)
	}
	if status == roster.StatusApplied {
		m.broadcast.addChanges(update.Changes, m.roster.GetSettings() != previousSettings || m.chat.hasUnsent())
		m.announceBans(update.Changes, isLessonChanged && hadBans)
		m.reviewLobby()
	}
}

// endSession removes the session that change ended, and adds its client to expelled unless it asked to leave.
func (m *Meeting) endSession(change roster.RecordChange, expelled map[*Client]*signaling.Error) {
	reason, err := roster.ReasonReplaced, roster.ReasonReplaced.ToError()
	if ended := change.Current.FindEndedSession(change.Previous.Session.ID); ended != nil {
		reason, err = ended.EndReason, ended.ToError()
	}
	s := m.sessions.byKey[getSessionKey(change.Previous)]
	if s.lastClient == nil && reason == roster.ReasonExpired && change.Previous.IsListed() {
		// The previous owner may have failed between the join's commit and its answer.
		m.ending.hasUnconfirmedJoin = true
	}
	if client := s.client; client != nil && (reason != roster.ReasonLeft || client.join != nil) {
		expelled[client] = err
	}
	m.removeSession(s)
	m.clearCapacityRefusal()
}

func (m *Meeting) deliverOutcomes(outcomes []roster.Outcome) {
	// A client has the roster that an acknowledgement names before it gets the acknowledgement.
	for _, outcome := range outcomes {
		if tag, isClient := outcome.Request.Tag.(clientRequest); isClient && outcome.Err == nil && tag.client.isJoined {
			m.broadcast.receivers = append(m.broadcast.receivers, tag.client)
		}
	}
	m.broadcast.sendToReceivers(nil)
	for _, outcome := range outcomes {
		request := outcome.Request
		switch tag := request.Tag.(type) {
		case *session:
			m.finishJoinRequest(tag, outcome.Err)
		case resumeCheck:
			m.finishResumeCheck(tag.client, outcome.Err)
		case clientRequest:
			if outcome.Err != nil {
				m.sendError(tag.client, request.ID, outcome.Err)
			} else {
				m.sendAcknowledgement(tag.client, outcome)
			}
		case chatRequest:
			if m.chat.finishRequest(tag, outcome); outcome.Err != nil {
				m.sendError(tag.client, request.ID, outcome.Err)
			} else {
				m.broadcast.isPending = true
			}
		case operatorRequest:
			tag.replies <- m.buildReply(tag.call, outcome)
		}
	}
}

func (m *Meeting) sendAcknowledgement(client *Client, outcome roster.Outcome) {
	message := &signaling.ServerMessage{RequestID: outcome.Request.ID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: outcome.Version}}
	if outcome.Request.Vote != nil && client.isJoined {
		message.Poll = m.broadcast.describePoll(m.roster.FindParticipant(client.origin.ParticipantID))
	}
	client.send(message)
}

func (m *Meeting) finishResumeCheck(client *Client, err *signaling.Error) {
	switch {
	case client.isClosed || client.join == nil:
	case err != nil:
		// The roster can still answer a repetition of the ended session's last request.
		client.hasJoined = client.hasJoined || err.LastRequest != nil
		m.refuseResume(client, err)
	default:
		m.startJoin(client)
	}
}
