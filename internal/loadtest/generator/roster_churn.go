package generator

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// rosterChurn is a session's progress in scenario.RosterChurn.
type rosterChurn struct {
	actions scenario.RosterActionStream
	// pendingChangeID and pendingChatID are the requests of the last actions while they have no final answer, else 0.
	pendingChangeID, pendingChatID uint64
}

func (s *session) startRosterChurn() {
	s.churn.actions = s.loop.plan.NewRosterActionStream(s.plan)
	s.scheduleRosterAction()
}

func (s *session) scheduleRosterAction() {
	if action, hasAction := s.churn.actions.DrawAction(); hasAction {
		s.scheduleTask(action.At, func(now time.Duration) {
			if s.isJoined && !s.isLeaving {
				s.submitRosterAction(now, action)
			}
			s.scheduleRosterAction()
		})
	}
}

// submitRosterAction omits an action while its predecessor is pending, so that no client's queue outlasts an overload.
func (s *session) submitRosterAction(now time.Duration, action scenario.RosterAction) {
	switch churn := &s.churn; {
	case action.Kind == scenario.SendChat:
		if churn.pendingChatID == 0 {
			churn.pendingChatID = s.engine.SendChat(now, action.FormatChatText())
		}
	case churn.pendingChangeID != 0:
	case action.Kind == scenario.ModerateMember:
		target := s.plan.Participant.Meeting.Members[action.TargetIndex]
		if target.HasOpenMicrophone {
			// The score expects this member's audio.
			action.Moderation = signaling.ActionLowerHand
		}
		if target.FindSession(action.At) != nil {
			churn.pendingChangeID = s.engine.Moderate(now, signaling.Moderate{Action: action.Moderation, ParticipantID: target.GetIdentity()})
		}
	case action.Kind == scenario.ToggleHand || s.plan.Participant.HasOpenMicrophone:
		churn.pendingChangeID = s.engine.Change(now, signaling.Change{Hand: new(s.ownEntry.HandOrder == 0)})
	default:
		churn.pendingChangeID = s.engine.Change(now, signaling.Change{Microphone: new(!s.ownEntry.Microphone)})
	}
}

// finishRequest follows the final answer to any request of the session.
func (c *rosterChurn) finishRequest(requestID uint64) {
	switch requestID {
	case c.pendingChangeID:
		c.pendingChangeID = 0
	case c.pendingChatID:
		c.pendingChatID = 0
	}
}
