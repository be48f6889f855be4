package client

import (
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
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

// requestTracker has five independent requests, so that re-homing never waits for the store, nor muting for the chat, nor the chat for a transcription.
type requestTracker struct {
	*environment
	connection *gatewayConnection
	// renewalTime is when a session that is not a member yet takes a new ID, or never.
	renewalTime time.Duration
	lastID      uint64
	join        *request
	// offer opens the newest transport.
	offer *request
	// roster, chat and captions have the acknowledged kinds of request in order of submission. Only the first one of each is sent.
	roster, chat, captions []*request
	// uncertainIDs has the queued requests whose outcomes were unknown when the session closed.
	uncertainIDs []uint64
}

func (q *requestTracker) selectQueue(r *request) *[]*request {
	switch {
	case r.message.Caption != nil:
		return &q.captions
	case r.message.Chat != nil || r.message.Vote != nil:
		return &q.chat
	}
	return &q.roster
}

func getFirstRequest(queue []*request) *request {
	if len(queue) == 0 {
		return nil
	}
	return queue[0]
}

func (q *requestTracker) allocateRequestID() uint64 {
	q.lastID++
	return q.lastID
}

// listActiveRequests returns the requests that may be in flight. Entries may be nil.
func (q *requestTracker) listActiveRequests() [5]*request {
	return [5]*request{q.join, q.offer, getFirstRequest(q.captions), getFirstRequest(q.chat), getFirstRequest(q.roster)}
}

func (q *requestTracker) isReadyToSend(now time.Duration, r *request) bool {
	return r != nil && !r.isInFlight && q.pollDeadline(now, r.deadline)
}

func (q *requestTracker) startAttempt(now time.Duration, r *request, message *signaling.ClientMessage) {
	message.RequestID = r.id
	r.message, r.isInFlight, r.deadline = message, true, now+signaling.AnswerTimeout+q.connection.getRetransmissionAllowance()
	if message.Join != nil {
		r.deadline = q.getJoinDeadline(now)
	} else if message.Caption != nil && len(message.Caption.Audio) > 0 {
		r.deadline += signaling.TranscriptionAnswerTimeout - signaling.AnswerTimeout
	}
	r.startTime = now
	r.attemptCount++
	q.scheduleTimer(r.deadline)
	q.host.SendMessage(q.connection.id, message)
	q.emitEvent(now, AttemptStartedEvent{Request: message, Attempt: r.attemptCount})
}

// getJoinDeadline returns the answer timeout of a join that leaves at sendTime.
func (q *requestTracker) getJoinDeadline(sendTime time.Duration) time.Duration {
	return max(sendTime+signaling.JoinAnswerTimeout+q.connection.getRetransmissionAllowance(), q.connection.deadline)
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
			// A paused process notices the failure late. A join that waits in the lobby is known to be unapplied until then.
			uncertainSince := r.startTime
			if r.deadline == never {
				uncertainSince = now
			}
			q.renewalTime = min(q.renewalTime, uncertainSince+signaling.UncertainJoinLifetime)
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
		queue := q.selectQueue(r)
		*queue = slices.Delete(*queue, 0, 1)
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
	for _, queue := range [][]*request{q.captions, q.chat, q.roster} {
		if r := getFirstRequest(queue); r != nil && (r.isInFlight || r.isUncertain) {
			q.uncertainIDs = append(q.uncertainIDs, r.id)
		}
	}
	q.join, q.offer, q.roster, q.chat, q.captions = nil, nil, nil, nil, nil
	for _, r := range active {
		if r != nil && r.isInFlight {
			q.observer.ObserveEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, Err: ErrClosed, Final: true})
		}
	}
}
