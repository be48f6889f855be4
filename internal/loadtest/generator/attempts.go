package generator

import (
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// attemptLog records the attempts of a session's requests, and drops the planned acknowledgements.
type attemptLog struct {
	openAttempts []history.Attempt
	// requestedState is the member's state once the latest roster request is applied.
	requestedState     signaling.MemberState
	rosterRequestCount int
	// droppedRequestID is the request whose next acknowledgement is discarded, or 0.
	droppedRequestID uint64
	// droppedAttempt is the latest attempt whose acknowledgement was discarded.
	droppedAttempt history.Attempt
}

func getOperation(request *signaling.ClientMessage) history.Operation {
	switch {
	case request.Join != nil && request.Join.Resume:
		return history.OperationResume
	case request.Join != nil:
		return history.OperationJoin
	case request.Leave != nil:
		return history.OperationLeave
	case request.Change != nil:
		return history.OperationChange
	}
	return history.OperationRehome
}

func (s *session) observeAttemptStart(now time.Duration, started client.AttemptStartedEvent) {
	request, operation := started.Request, getOperation(started.Request)
	if operation <= history.OperationChange && started.Attempt == 1 {
		if s.plan.DropsAcknowledgement(s.rosterRequestCount) {
			s.droppedRequestID = request.RequestID
		}
		s.rosterRequestCount++
	}
	if request.Change != nil && request.Change.Camera != nil {
		s.requestedState.Camera = *request.Change.Camera
	}
	if request.Change != nil && request.Change.Screen != nil {
		s.requestedState.Screen = *request.Change.Screen
	}
	s.openAttempts = append(s.openAttempts, history.Attempt{Operation: operation, RequestID: request.RequestID, Start: now, State: s.requestedState})
}

// takeAttempt removes and returns the open attempt of a request.
func (s *session) takeAttempt(requestID uint64) (attempt history.Attempt, isOpen bool) {
	index := slices.IndexFunc(s.openAttempts, func(attempt history.Attempt) bool { return attempt.RequestID == requestID })
	if index < 0 {
		return attempt, false
	}
	attempt = s.openAttempts[index]
	s.openAttempts = slices.Delete(s.openAttempts, index, index+1)
	return attempt, true
}

func (s *session) observeAttemptEnd(now time.Duration, ended client.AttemptEndedEvent) {
	attempt, isOpen := s.takeAttempt(ended.Request.RequestID)
	if !isOpen {
		// dropAcknowledgement has recorded the attempt, but the answer to an earlier one can still complete it.
		if attempt = s.droppedAttempt; ended.Err != nil {
			return
		}
	}
	attempt.End = now
	if refusal, isRefused := errors.AsType[*signaling.Error](ended.Err); isRefused {
		attempt.Outcome, attempt.Code = history.OutcomeRefused, refusal.Code
	} else if ended.Err == nil {
		attempt.Outcome, attempt.RosterVersion, attempt.MemberIndex = history.OutcomeAcknowledged, ended.RosterVersion, s.engine.GetMemberIndex()
	}
	s.writeRecord(&attempt)
}

// dropAcknowledgement reports whether the plan discards message, and then records the attempt.
func (s *session) dropAcknowledgement(now time.Duration, message *signaling.ServerMessage) bool {
	if message.RequestID != s.droppedRequestID || message.Joined == nil && message.Acknowledgement == nil {
		return false
	}
	s.droppedRequestID = 0
	if attempt, isOpen := s.takeAttempt(message.RequestID); isOpen {
		s.droppedAttempt = attempt
		attempt.End, attempt.Outcome = now, history.OutcomeDropped
		if message.Joined != nil {
			attempt.RosterVersion, attempt.MemberIndex = message.Joined.RosterVersion, message.Joined.MemberIndex
		} else {
			attempt.RosterVersion = message.Acknowledgement.RosterVersion
		}
		s.writeRecord(&attempt)
	}
	return true
}
