package client

import (
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// answerTimeout repeats a request on a connection that still has heartbeats. It exceeds a slow commit.
	answerTimeout = 2 * time.Second
	// joinAnswerTimeout also covers placement and admission.
	joinAnswerTimeout = 4 * time.Second
	// joinRepeatDelay is the age at which a join is repeated on a connection that delivers other
	// messages. It doubles with each repetition, so that a slow store does not multiply the joins.
	joinRepeatDelay = 500 * time.Millisecond
)

// request is a message that is repeated under one ID until its answer is final.
type request struct {
	id uint64
	// message is the last attempt, or for an unsent roster request the first one.
	message      *signaling.ClientMessage
	attemptCount int
	// deadline is the answer timeout while isInFlight, and otherwise the earliest time of the next attempt.
	deadline   time.Duration
	isInFlight bool
	// startTime is when the last attempt was sent. repeatCount counts the calls of repeatOverdueJoin that sent one.
	startTime   time.Duration
	repeatCount int
}

// requestState has three independent requests, so that re-homing never waits for the store.
type requestState struct {
	lastID uint64
	join   *request
	// offer opens the newest transport.
	offer *request
	// roster has the acknowledged kinds of request in order of submission. Only its first one is sent.
	roster []*request
}

// Change requests a change of the member's state and returns the request's ID.
// An AttemptEndedEvent with Final reports the outcome.
func (e *Engine) Change(now time.Duration, change signaling.Change) uint64 {
	return e.submitRosterRequest(now, &signaling.ClientMessage{Change: &change})
}

// Leave requests the member's removal and returns the request's ID. The session closes after the answer.
func (e *Engine) Leave(now time.Duration) uint64 {
	return e.submitRosterRequest(now, &signaling.ClientMessage{Leave: &signaling.Empty{}})
}

// Moderate submits a teacher's request and returns its ID.
func (e *Engine) Moderate(now time.Duration, moderate signaling.Moderate) uint64 {
	return e.submitRosterRequest(now, &signaling.ClientMessage{Moderate: &moderate})
}

// SendChat submits a chat message and returns the request's ID.
func (e *Engine) SendChat(now time.Duration, text string) uint64 {
	return e.submitRosterRequest(now, &signaling.ClientMessage{Chat: &signaling.Chat{Text: text}})
}

func (e *Engine) submitRosterRequest(now time.Duration, message *signaling.ClientMessage) uint64 {
	message.RequestID = e.allocateRequestID()
	if !e.isClosed {
		e.requests.roster = append(e.requests.roster, &request{id: message.RequestID, message: message})
		e.sendWaitingRequests(now)
	}
	return message.RequestID
}

func (e *Engine) allocateRequestID() uint64 {
	e.requests.lastID++
	return e.requests.lastID
}

// listActiveRequests returns the requests that may be in flight. Entries may be nil.
func (r *requestState) listActiveRequests() [3]*request {
	active := [3]*request{r.join, r.offer}
	if len(r.roster) > 0 {
		active[2] = r.roster[0]
	}
	return active
}

func (e *Engine) isReadyToSend(now time.Duration, r *request) bool {
	return r != nil && !r.isInFlight && e.pollDeadline(now, r.deadline)
}

func (e *Engine) sendWaitingRequests(now time.Duration) {
	r := &e.requests
	if e.connection.isOpen && e.isReadyToSend(now, r.join) {
		e.sendJoin(now)
	}
	if e.connection.isJoined && e.isReadyToSend(now, r.offer) {
		e.startAttempt(now, r.offer, &signaling.ClientMessage{Offer: e.buildOffer()})
	}
	if e.connection.isJoined && len(r.roster) > 0 && e.isReadyToSend(now, r.roster[0]) {
		message := *r.roster[0].message
		e.startAttempt(now, r.roster[0], &message)
	}
}

func (e *Engine) startAttempt(now time.Duration, r *request, message *signaling.ClientMessage) {
	message.RequestID = r.id
	r.message, r.isInFlight, r.deadline = message, true, now+answerTimeout+e.connection.getRetransmissionAllowance()
	if message.Join != nil {
		r.deadline = e.getJoinDeadline(now)
	}
	r.startTime = now
	r.attemptCount++
	e.scheduleTimer(r.deadline)
	e.host.SendMessage(e.connection.id, message)
	e.emitEvent(now, AttemptStartedEvent{Request: message, Attempt: r.attemptCount})
}

// getJoinDeadline returns the answer timeout of a join that leaves at sendTime.
func (e *Engine) getJoinDeadline(sendTime time.Duration) time.Duration {
	return max(sendTime+joinAnswerTimeout+e.connection.getRetransmissionAllowance(), e.connection.deadline)
}

// repeatOverdueJoin follows each message. A lost acknowledgement then delays the first picture by
// about one heartbeat instead of joinAnswerTimeout, which still ends the connection.
func (e *Engine) repeatOverdueJoin(now time.Duration) {
	r := e.requests.join
	if r == nil || !r.isInFlight || r.deadline == never || r.message.Join.Resume ||
		now < r.startTime+e.connection.roundTripTime+joinRepeatDelay<<min(r.repeatCount, 8) {
		return
	}
	deadline := r.deadline
	r.repeatCount++
	if e.failAttempt(now, r, ErrNoAnswer, 0); e.connection.isOpen && !r.isInFlight {
		if e.sendJoin(now); r.isInFlight {
			r.deadline = deadline
		}
	}
}

// failAttempt ends the attempt in flight, and permits the next one after delay.
func (e *Engine) failAttempt(now time.Duration, r *request, cause error, delay time.Duration) {
	if refusal, isRefusal := errors.AsType[*signaling.Error](cause); r.message.Join != nil && !r.message.Join.Resume &&
		(!isRefusal || refusal.Code == signaling.CodeOutcomeUnknown) {
		e.connection.renewalTime = min(e.connection.renewalTime, now+uncertainJoinLifetime)
	}
	r.isInFlight, r.deadline = false, now+delay
	e.scheduleTimer(r.deadline)
	e.emitEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, Err: cause})
}

// finishRequest removes a request and reports its final outcome.
func (e *Engine) finishRequest(now time.Duration, r *request, rosterVersion uint64, cause error) {
	switch r {
	case e.requests.join:
		e.requests.join = nil
	case e.requests.offer:
		e.requests.offer = nil
	default:
		e.requests.roster = slices.Delete(e.requests.roster, 0, 1)
	}
	if r.isInFlight {
		e.emitEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, RosterVersion: rosterVersion, Err: cause, Final: true})
	}
}

// handleAnswer ends the attempt that message answers, if any. It reports whether that was a successful join.
func (e *Engine) handleAnswer(now time.Duration, message *signaling.ServerMessage) bool {
	if message.RequestID == 0 {
		return false
	}
	for _, r := range e.requests.listActiveRequests() {
		switch {
		case r == nil || r.id != message.RequestID || !r.isInFlight:
		case message.Error != nil:
			e.handleRefusal(now, r, message.Error)
		default:
			return e.handleSuccess(now, r, message)
		}
	}
	return false
}

func (e *Engine) handleSuccess(now time.Duration, r *request, message *signaling.ServerMessage) bool {
	switch sent := r.message; {
	case sent.Join != nil && message.Joined != nil:
		e.completeJoin(sent.Join, message.Joined)
		if sent.Join.Offer != nil {
			e.applyAnswer(now, sent.Join.Offer, message.Answer)
		}
		if !e.isClosed {
			e.finishRequest(now, r, message.Joined.RosterVersion, nil)
		}
		return true
	case sent.Join != nil && message.Waiting != nil:
		r.deadline, e.connection.joinDeadline, e.connection.failureCount = never, never, 0
		e.emitEvent(now, WaitingEvent{})
	case sent.Offer != nil && message.Answer != nil:
		e.finishRequest(now, r, 0, nil)
		e.applyAnswer(now, sent.Offer, message.Answer)
	case sent.Join == nil && sent.Offer == nil && message.Acknowledgement != nil:
		e.finishRequest(now, r, message.Acknowledgement.RosterVersion, nil)
		if sent.Leave != nil {
			e.closeSession(now, nil)
		}
	}
	return false
}

func (e *Engine) handleRefusal(now time.Duration, r *request, refusal *signaling.Error) {
	sent := r.message
	if refusal.RetryAfterMs > 0 {
		if sent.Join != nil {
			e.connection.lastError = refusal
		}
		e.failAttempt(now, r, refusal, getRetryDelay(refusal))
		if sent.Join != nil && e.isGatewayCutOff(now, refusal) {
			e.replaceConnection(now, refusal, 0)
		}
		return
	}
	e.finishRequest(now, r, 0, refusal)
	isSessionOver := refusal.Code == signaling.CodeSessionEnded || refusal.Code == signaling.CodeSessionReplaced
	isLeaving := sent.Leave != nil || len(e.requests.roster) > 0 && e.requests.roster[0].message.Leave != nil
	switch {
	case isLeaving && refusal.Code == signaling.CodeSessionEnded:
		// The leave was applied and its acknowledgement was lost.
		e.closeSession(now, nil)
	case isSessionOver || sent.Join != nil || sent.Offer != nil || sent.Leave != nil:
		e.closeSession(now, refusal)
	}
}

var errJoinUnanswered = errors.New("client: the gateway did not answer the join in time")

func (e *Engine) runRequestTimers(now time.Duration) {
	for _, r := range e.requests.listActiveRequests() {
		switch {
		case r == nil || !r.isInFlight || !e.pollDeadline(now, r.deadline):
		case r == e.requests.join:
			e.replaceConnection(now, errJoinUnanswered, 0)
		default:
			e.failAttempt(now, r, ErrNoAnswer, 0)
		}
	}
	e.sendWaitingRequests(now)
}

// interruptRequests ends the attempts of a lost connection.
func (e *Engine) interruptRequests(now time.Duration) {
	for _, r := range e.requests.listActiveRequests() {
		if r != nil && r.isInFlight && !e.isClosed {
			e.failAttempt(now, r, ErrNoAnswer, 0)
		}
	}
}

// abandonRequests ends the attempts of a closed session.
func (e *Engine) abandonRequests(now time.Duration) {
	active := e.requests.listActiveRequests()
	e.requests = requestState{lastID: e.requests.lastID}
	for _, r := range active {
		if r != nil && r.isInFlight {
			e.observer.ObserveEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, Err: ErrClosed, Final: true})
		}
	}
}
