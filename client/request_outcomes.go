package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// checkMessageSize refuses a request for which the gateway would close each connection that repeats it.
func checkMessageSize(message *signaling.ClientMessage) error {
	if encoded, _ := json.Marshal(message); len(encoded) > signaling.MaxClientMessageBytes {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("the request has %d bytes; the limit is %d", len(encoded), signaling.MaxClientMessageBytes)}
	}
	return nil
}

// reportOutcome ends a request that is in no queue with an attempt that needs no transmission.
func (q *requestTracker) reportOutcome(now time.Duration, r *request, rosterVersion uint64, cause error) {
	if !r.isInFlight {
		r.attemptCount++
		q.emitEvent(now, AttemptStartedEvent{Request: r.message, Attempt: r.attemptCount})
	}
	q.emitEvent(now, AttemptEndedEvent{Request: r.message, Attempt: r.attemptCount, RosterVersion: rosterVersion, Err: cause, Final: true})
}

// applyLastRequest takes the outcome of an unanswered roster request from the error that ends the session.
func (q *requestTracker) applyLastRequest(now time.Duration, refusal *signaling.Error) {
	last := refusal.LastRequest
	if last == nil || len(q.roster) == 0 || q.roster[0].attemptCount == 0 {
		return
	}
	r := q.roster[0]
	if q.roster = q.roster[1:]; r.id == last.RequestID {
		q.reportOutcome(now, r, last.RosterVersion, nil)
	} else {
		q.reportOutcome(now, r, 0, refusal)
	}
}

// getAbandonedError returns the result of a request that was unanswered when the session closed with cause, which may be nil.
func (q *requestTracker) getAbandonedError(requestID uint64, cause error) error {
	switch {
	case !slices.Contains(q.uncertainIDs, requestID):
		return cmp.Or(cause, ErrClosed)
	case cause == nil:
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ErrClosed)
	}
	// A wrapped *signaling.Error would read as the refusal of this request.
	return fmt.Errorf("%w: %w: %s", ErrOutcomeUnknown, ErrClosed, cause.Error())
}
