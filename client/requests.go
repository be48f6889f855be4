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
	// uncertainJoinLifetime is how long a join that may have been applied is repeated under its IDs.
	// Later the member can have expired and its meeting been deleted, and a repetition would apply twice.
	uncertainJoinLifetime = 10 * time.Second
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
	// isUncertain means that an attempt that has ended may have been applied.
	isUncertain bool
	// startTime is when the last attempt was sent. repeatCount counts the calls of repeatOverdueJoin that sent one.
	startTime   time.Duration
	repeatCount int
}

// requestTracker has three independent requests, so that re-homing never waits for the store.
type requestTracker struct {
	*environment
	connection *gatewayConnection
	// renewalTime is when a session that is not a member yet takes a new ID, or never.
	renewalTime time.Duration
	lastID      uint64
	join        *request
	// offer opens the newest transport.
	offer *request
	// roster has the acknowledged kinds of request in order of submission. Only its first one is sent.
	roster []*request
	// uncertainID is the roster request whose outcome was unknown when the session closed, or zero.
	uncertainID uint64
}

func (q *requestTracker) allocateRequestID() uint64 {
	q.lastID++
	return q.lastID
}

// listActiveRequests returns the requests that may be in flight. Entries may be nil.
func (q *requestTracker) listActiveRequests() [3]*request {
	active := [3]*request{q.join, q.offer}
	if len(q.roster) > 0 {
		active[2] = q.roster[0]
	}
	return active
}

func (q *requestTracker) isReadyToSend(now time.Duration, r *request) bool {
	return r != nil && !r.isInFlight && q.pollDeadline(now, r.deadline)
}

func (q *requestTracker) startAttempt(now time.Duration, r *request, message *signaling.ClientMessage) {
	message.RequestID = r.id
	r.message, r.isInFlight, r.deadline = message, true, now+answerTimeout+q.connection.getRetransmissionAllowance()
	if message.Join != nil {
		r.deadline = q.getJoinDeadline(now)
	}
	r.startTime = now
	r.attemptCount++
	q.scheduleTimer(r.deadline)
	q.host.SendMessage(q.connection.id, message)
	q.emitEvent(now, AttemptStartedEvent{Request: message, Attempt: r.attemptCount})
}

// getJoinDeadline returns the answer timeout of a join that leaves at sendTime.
func (q *requestTracker) getJoinDeadline(sendTime time.Duration) time.Duration {
	return max(sendTime+joinAnswerTimeout+q.connection.getRetransmissionAllowance(), q.connection.deadline)
}

// extendDeadlines follows a fragment. An answer may be in its message or behind it.
func (q *requestTracker) extendDeadlines() {
	for _, r := range q.listActiveRequests() {
		if r != nil && r.isInFlight {
			r.deadline = max(r.deadline, q.connection.deadline)
		}
	}
}

// failAttempt ends the attempt in flight, and permits the next one after delay.
func (q *requestTracker) failAttempt(now time.Duration, r *request, cause error, delay time.Duration) {
	if refusal, isRefusal := errors.AsType[*signaling.Error](cause); !isRefusal || refusal.Code == signaling.CodeOutcomeUnknown {
		r.isUncertain = true
		if r.message.Join != nil && !r.message.Join.Resume {
			q.renewalTime = min(q.renewalTime, now+uncertainJoinLifetime)
		}
	}
	r.isInFlight, r.deadline = false, now+delay
	q.scheduleTimer(r.deadline)
	q.emitEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, Err: cause})
}

// finishRequest removes a request and reports its final outcome.
func (q *requestTracker) finishRequest(now time.Duration, r *request, rosterVersion uint64, cause error) {
	switch r {
	case q.join:
		q.join = nil
	case q.offer:
		q.offer = nil
	default:
		q.roster = slices.Delete(q.roster, 0, 1)
	}
	if r.isInFlight {
		q.emitEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, RosterVersion: rosterVersion, Err: cause, Final: true})
	}
}

// interruptAttempts ends the attempts of a lost connection.
func (q *requestTracker) interruptAttempts(now time.Duration) {
	for _, r := range q.listActiveRequests() {
		if r != nil && r.isInFlight && !q.isClosed {
			q.failAttempt(now, r, ErrNoAnswer, 0)
		}
	}
}

// abandonAttempts ends the attempts of a closed session.
func (q *requestTracker) abandonAttempts(now time.Duration) {
	active := q.listActiveRequests()
	if len(q.roster) > 0 && (q.roster[0].isInFlight || q.roster[0].isUncertain) {
		q.uncertainID = q.roster[0].id
	}
	q.join, q.offer, q.roster = nil, nil, nil
	for _, r := range active {
		if r != nil && r.isInFlight {
			q.observer.ObserveEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, Err: ErrClosed, Final: true})
		}
	}
}
