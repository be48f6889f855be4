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
	// requestedState has the microphone of the join, and the camera and the screen of the latest request.
	requestedState     signaling.MemberState
	rosterRequestCount int
	// droppedRequestID is the request whose next acknowledgement is discarded, or 0.
	droppedRequestID uint64
	// droppedAttempt is the latest attempt whose acknowledgement was discarded.
	droppedAttempt history.Attempt
}

// describeRequest returns the operation and the arguments of request. Each change of the generator has one field.
func (s *session) describeRequest(request *signaling.ClientMessage) history.Attempt {
	switch change := request.Change; {
	case request.Join != nil && request.Join.Resume:
		return history.Attempt{Operation: history.OperationResume}
	case request.Join != nil:
		return history.Attempt{Operation: history.OperationJoin, State: s.requestedState}
	case request.Leave != nil:
		return history.Attempt{Operation: history.OperationLeave}
	case request.Moderate != nil:
		return history.Attempt{Operation: history.OperationModerate, Action: request.Moderate.Action, TargetID: request.Moderate.ParticipantID}
	case request.Chat != nil:
		return history.Attempt{Operation: history.OperationChat, ChatDigest: history.HashChat(s.plan.Participant.GetIdentity(), request.Chat.Text)}
	case change == nil:
		return history.Attempt{Operation: history.OperationRehome}
	case change.Microphone != nil:
		return history.Attempt{Operation: history.OperationMicrophone, IsOn: *change.Microphone}
	case change.Hand != nil:
		return history.Attempt{Operation: history.OperationHand, IsOn: *change.Hand}
	case change.Camera != nil:
		s.requestedState.Camera = *change.Camera
	case change.Screen != nil:
		s.requestedState.Screen = *change.Screen
	}
	return history.Attempt{Operation: history.OperationChange, State: s.requestedState}
}

func (s *session) observeAttemptStart(now time.Duration, started client.AttemptStartedEvent) {
	attempt := s.describeRequest(started.Request)
	attempt.RequestID, attempt.Start = started.Request.RequestID, now
	if attempt.Operation.IsWrite() && started.Attempt == 1 {
		if s.plan.DropsAcknowledgement(s.rosterRequestCount) {
			s.droppedRequestID = attempt.RequestID
		}
		s.rosterRequestCount++
	}
	s.openAttempts = append(s.openAttempts, attempt)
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
	if ended.Final {
		s.churn.finishRequest(ended.Request.RequestID)
	}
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
