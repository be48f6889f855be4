package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Change requests a change of the member's state and returns the request's ID.
// An AttemptEndedEvent with Final reports the outcome.
func (e *Engine) Change(now time.Duration, change signaling.Change) uint64 {
	return e.membership.submitRosterRequest(now, &signaling.ClientMessage{Change: &change})
}

// Leave requests the member's removal and returns the request's ID. The session closes after the answer.
func (e *Engine) Leave(now time.Duration) uint64 {
	e.sampleQuality(now, now-e.media.quality.unsentStartTime >= minFinalReportDuration)
	return e.membership.submitRosterRequest(now, &signaling.ClientMessage{Leave: &signaling.Empty{}})
}

// Moderate submits a teacher's request and returns its ID.
func (e *Engine) Moderate(now time.Duration, moderate signaling.Moderate) uint64 {
	message := &signaling.ClientMessage{Moderate: &moderate}
	if moderate.Action == signaling.ActionAdmitAll {
		message.LobbyVersion = e.meeting.lobbyVersion
	}
	return e.membership.submitRosterRequest(now, message)
}

// SendChat submits a chat message and returns the request's ID. Messages keep their order, but other requests do not wait for them.
func (e *Engine) SendChat(now time.Duration, text string) uint64 {
	return e.SendAddressedChat(now, signaling.Chat{Text: text})
}

// SendAddressedChat is SendChat for any audience. A message to the member's room is refused if the member has moved before its commit.
func (e *Engine) SendAddressedChat(now time.Duration, chat signaling.Chat) uint64 {
	if chat.To == "" && !chat.AllRooms && chat.Room == nil && e.meeting.memberIndex != 0 {
		chat.Room = new(e.GetRoom())
	}
	return e.membership.submitRosterRequest(now, &signaling.ClientMessage{Chat: &chat})
}

// Vote submits a vote and returns the request's ID.
func (e *Engine) Vote(now time.Duration, vote signaling.Vote) uint64 {
	return e.membership.submitRosterRequest(now, &signaling.ClientMessage{Vote: &vote})
}

func (m *membership) sendMessage(message *signaling.ClientMessage) { m.connection.sendMessage(message) }

func (m *membership) startOffer(now time.Duration) {
	m.requests.offer = &request{id: m.requests.allocateRequestID()}
	m.sendWaitingRequests(now)
}

func (m *membership) cancelOffer(now time.Duration) {
	if m.requests.offer != nil {
		m.requests.finishRequest(now, m.requests.offer, 0, ErrNoAnswer)
	}
}

func (m *membership) submitRosterRequest(now time.Duration, message *signaling.ClientMessage) uint64 {
	message.RequestID = m.requests.allocateRequestID()
	r := &request{id: message.RequestID, message: message}
	if err := checkMessageSize(message); err != nil {
		m.requests.reportOutcome(now, r, 0, err)
	} else if !m.isClosed {
		queue := m.requests.selectQueue(r)
		*queue = append(*queue, r)
		m.sendWaitingRequests(now)
	}
	return message.RequestID
}

func (m *membership) sendWaitingRequests(now time.Duration) {
	r := &m.requests
	if m.connection.isOpen && m.requests.isReadyToSend(now, r.join) {
		m.sendJoin(now)
	}
	if m.connection.isJoined && m.requests.isReadyToSend(now, r.offer) {
		m.requests.startAttempt(now, r.offer, &signaling.ClientMessage{Offer: m.media.buildOffer()})
	}
	// The roster request goes last, because it may end the session.
	m.sendFirstRequest(now, r.captions)
	m.sendFirstRequest(now, r.chat)
	m.sendFirstRequest(now, r.roster)
}

func (m *membership) sendFirstRequest(now time.Duration, queue []*request) {
	r, join := getFirstRequest(queue), m.requests.join
	leavesLobby := r != nil && r.message.Leave != nil && join != nil && join.isInFlight && join.deadline == never
	if (m.connection.isJoined || leavesLobby) && m.requests.isReadyToSend(now, r) {
		message := *r.message
		m.requests.startAttempt(now, r, &message)
	}
}

// shortenRetryInterval applies signaling.ServerMessage.RetryJoinAfterMs.
func (m *membership) shortenRetryInterval(now time.Duration, delayMs uint32) {
	if r := m.requests.join; delayMs != 0 && r != nil && !r.isInFlight {
		r.deadline = min(r.deadline, now+time.Duration(delayMs)*time.Millisecond)
	}
}

// repeatOverdueJoin follows each message. A lost acknowledgement then delays the first picture by
// about one heartbeat instead of signaling.JoinAnswerTimeout, which still ends the connection.
// From renewalTime on, a repetition would replace the connection and lose its answer.
func (m *membership) repeatOverdueJoin(now time.Duration) {
	r := m.requests.join
	if r == nil || !r.isInFlight || r.deadline == never || r.message.Join.Resume || now >= m.requests.renewalTime ||
		now < r.startTime+m.connection.roundTripTime+signaling.JoinRepeatDelay<<min(r.repeatCount, 8) {
		return
	}
	deadline := r.deadline
	r.repeatCount++
	if m.requests.failAttempt(now, r, ErrNoAnswer, 0); m.connection.isOpen && !r.isInFlight {
		if m.sendJoin(now); r.isInFlight {
			r.deadline = deadline
		}
	}
}

// handleAnswer ends the attempt that message answers, if any. It reports whether that was a successful join.
func (m *membership) handleAnswer(now time.Duration, message *signaling.ServerMessage) bool {
	if message.RequestID == 0 {
		return false
	}
	for _, r := range m.requests.listActiveRequests() {
		switch {
		case r == nil || r.id != message.RequestID:
		case !r.isInFlight:
			if message.Joined != nil {
				// The gateway refused a join and accepted its repetition. The member is in the roster, so the retry must not wait.
				r.deadline = now
			}
		case message.Error != nil:
			m.handleRefusal(now, r, message.Error)
		default:
			return m.handleSuccess(now, r, message)
		}
	}
	return false
}

func (m *membership) handleSuccess(now time.Duration, r *request, message *signaling.ServerMessage) bool {
	switch sent := r.message; {
	case sent.Join != nil && message.Joined != nil:
		m.completeJoin(now, sent.Join, message.Joined)
		if sent.Join.Offer != nil {
			m.media.applyAnswer(now, sent.Join.Offer, message.Answer)
		}
		if !m.isClosed {
			m.requests.finishRequest(now, r, message.Joined.RosterVersion, nil)
		}
		return true
	case sent.Join != nil && message.Waiting != nil:
		r.deadline, m.joinDeadline, m.hasWaited = never, never, true
		m.connection.recordGateways(message.Waiting.GatewayURLs, message.Waiting.GatewayZones)
		m.emitEvent(now, WaitingEvent{})
	case sent.Offer != nil && message.Answer != nil:
		m.requests.finishRequest(now, r, 0, nil)
		m.media.applyAnswer(now, sent.Offer, message.Answer)
	case sent.Join == nil && sent.Offer == nil && message.Acknowledgement != nil:
		if sent.Change != nil {
			m.stops.recordChange(sent.Change, message.Acknowledgement.RosterVersion)
		}
		m.requests.finishRequest(now, r, message.Acknowledgement.RosterVersion, nil)
		if sent.Leave != nil {
			m.closeSession(now, nil)
		}
	}
	return false
}

func (m *membership) handleRefusal(now time.Duration, r *request, refusal *signaling.Error) {
	sent := r.message
	if refusal.RetryAfterMs > 0 {
		if sent.Join != nil {
			m.lastError = refusal
		}
		m.requests.failAttempt(now, r, refusal, getRetryDelay(refusal))
		if sent.Join != nil && m.isGatewayCutOff(now, refusal) {
			// The owner may instead be lost with its zone.
			m.connection.avoidOwnerZone()
			m.connection.unavailableCount++
			m.replaceConnection(now, refusal)
		}
		return
	}
	isSessionOver := refusal.Code == signaling.CodeSessionEnded || refusal.Code == signaling.CodeSessionReplaced || refusal.LastRequest != nil
	isLeaving := len(m.requests.roster) > 0 && m.requests.roster[0].message.Leave != nil
	// The end of the session says nothing about an earlier attempt.
	if !isSessionOver || !r.isUncertain || sent.Join != nil || sent.Offer != nil {
		m.requests.finishRequest(now, r, 0, refusal)
	}
	m.requests.applyLastRequest(now, refusal)
	switch {
	case isLeaving && refusal.Code == signaling.CodeSessionEnded:
		// The leave was applied and its acknowledgement was lost.
		m.closeSession(now, nil)
	case isSessionOver || sent.Join != nil || sent.Offer != nil || sent.Leave != nil:
		m.closeSession(now, refusal)
	}
}

func (m *membership) runRequestTimers(now time.Duration) {
	m.runOverdueJoinTimer(now)
	for _, r := range m.requests.listActiveRequests() {
		switch {
		case r == nil || !r.isInFlight || !m.pollDeadline(now, r.deadline):
		case r == m.requests.join:
			m.replaceConnection(now, errJoinUnanswered)
		default:
			m.requests.failAttempt(now, r, ErrNoAnswer, 0)
		}
	}
	m.sendWaitingRequests(now)
}
