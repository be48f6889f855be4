package scenario

import (
	"math"
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// RosterChurn is the part of Churn that writes to the roster and changes no media.
type RosterChurn struct {
	MicrophoneTogglesPerMinute float64 `key:"microphone_toggles_per_participant_minute"`
	HandTogglesPerMinute       float64 `key:"hand_toggles_per_participant_minute"`
	ChatMessagesPerMinute      float64 `key:"chat_messages_per_participant_minute"`
	// ModerationsPerMinute is the rate at which the host moderates each other member.
	ModerationsPerMinute float64 `key:"moderations_per_participant_minute"`
	// ChangeAfterJoinShare of the sessions also toggle their microphone changeAfterJoinDelay after their start.
	ChangeAfterJoinShare float64 `key:"change_after_join_share,share"`
	// SurgeFactor multiplies the four rates during Surge. It is 0 without a surge.
	SurgeFactor float64       `key:"surge_factor,positive"`
	Surge       DurationRange `key:"surge_s"`
	// SurgeRamp is the first part of Surge, in which the factor rises from 1 in surgeRampStepCount equal steps.
	SurgeRamp time.Duration `key:"surge_ramp_s"`
}

const surgeRampStepCount = 20

// findPhase returns the factor of the four rates at now, and the time until which it applies.
func (c *RosterChurn) findPhase(now time.Duration) (factor float64, end time.Duration) {
	switch elapsed, stepDuration := now-c.Surge.Min, c.SurgeRamp/surgeRampStepCount; {
	case elapsed < 0:
		return 1, c.Surge.Min
	case now >= c.Surge.Max:
		return 1, never
	case elapsed >= stepDuration*surgeRampStepCount:
		return c.SurgeFactor, c.Surge.Max
	default:
		return 1 + (c.SurgeFactor-1)*float64(elapsed/stepDuration)/surgeRampStepCount, c.Surge.Min + elapsed.Truncate(stepDuration) + stepDuration
	}
}

// The metrics of RosterChurn.
var (
	rosterDistributions = []string{"change_acknowledgement", "moderation_acknowledgement", "chat_acknowledgement", "post_surge_acknowledgement"}
	rosterMetrics       = []string{"roster_change_count", "roster_changes_per_s", "roster_commits_per_s", "surge_commits_per_s", "surge_commit_rate_share", "surge_lowest_commit_rate_share", "surge_load_factor"}
)

var changeAfterJoinDelay = DurationRange{2 * time.Second, minSessionDuration}

// moderationActions are equally likely. None ends a session or a camera.
var moderationActions = []signaling.Action{
	signaling.ActionMute, signaling.ActionAllowToSpeak, signaling.ActionResetPermission, signaling.ActionStopAudio, signaling.ActionLowerHand,
}

// RosterActionKind is the type of a RosterAction.
type RosterActionKind uint8

// The kinds, in the order of RosterActionStream.listRates.
const (
	ToggleMicrophone RosterActionKind = iota
	ToggleHand
	SendChat
	ModerateMember
)

// RosterAction is one planned request of RosterChurn.
type RosterAction struct {
	At   time.Duration
	Kind RosterActionKind
	// Moderation and TargetIndex, an index in Meeting.Members, are set for ModerateMember.
	Moderation  signaling.Action
	TargetIndex int
}

// FormatChatText returns the text of a SendChat action. It differs between the actions of one participant.
func (a RosterAction) FormatChatText() string {
	return "Could you repeat the answer to exercise " + strconv.FormatInt(int64(a.At), 10) + "?"
}

// RosterActionStream draws one session's actions on demand, because a school day has 100 million.
// It holds no reference to the plan.
type RosterActionStream struct {
	churn  *RosterChurn
	random stream
	// nextTime is the next event of the Poisson process. afterJoinTime is never if that change is not pending.
	nextTime, afterJoinTime, end time.Duration
	// targetCount is the number of members that the session moderates.
	targetCount int
	// factor is MeetingGroup.RosterChurnFactor.
	factor float64
}

// NewRosterActionStream returns the session's actions from its start.
func (p *Plan) NewRosterActionStream(session *Session) RosterActionStream {
	actions := RosterActionStream{
		churn: &p.Scenario.Churn.RosterChurn, random: session.random.deriveStream("roster", 0), nextTime: session.Start, afterJoinTime: never, end: session.End,
		factor: session.Participant.Meeting.Group.getRosterChurnFactor(),
	}
	if session.Participant.IsHost() {
		actions.targetCount = len(session.Participant.Meeting.Members) - 1
	}
	if actions.random.drawFraction() < actions.churn.ChangeAfterJoinShare {
		actions.afterJoinTime = session.Start + actions.random.drawDuration(changeAfterJoinDelay)
	}
	actions.drawNextTime()
	return actions
}

// DrawAction returns the next action, in ascending order of time. hasAction is false after the last one.
func (s *RosterActionStream) DrawAction() (action RosterAction, hasAction bool) {
	switch action.At = min(s.nextTime, s.afterJoinTime); {
	case action.At >= s.end:
		return RosterAction{}, false
	case action.At == s.afterJoinTime:
		action.Kind, s.afterJoinTime = ToggleMicrophone, never
		return action, true
	}
	rates := s.listRates()
	if action.Kind = RosterActionKind(drawByShare(&s.random, rates[:], getRate)); action.Kind == ModerateMember {
		action.Moderation = moderationActions[s.random.drawIndex(len(moderationActions))]
		action.TargetIndex = 1 + s.random.drawIndex(s.targetCount)
	}
	s.drawNextTime()
	return action, true
}

// listRates returns the actions per minute of each RosterActionKind outside the surge.
func (s *RosterActionStream) listRates() [4]float64 {
	churn := s.churn
	return [...]float64{churn.MicrophoneTogglesPerMinute, churn.HandTogglesPerMinute, churn.ChatMessagesPerMinute, churn.ModerationsPerMinute * float64(s.targetCount)}
}

func getRate(rate *float64) float64 { return *rate }

// drawNextTime advances nextTime by an exponential interval whose rate is piecewise constant.
func (s *RosterActionStream) drawNextTime() {
	rates := s.listRates()
	baseRate := s.factor * sumShares(rates[:], getRate) / float64(time.Minute)
	// remainder is the integral of the rate until the next event.
	remainder := -math.Log(1 - s.random.drawFraction())
	for s.nextTime < s.end {
		factor, phaseEnd := s.churn.findPhase(s.nextTime)
		rate, phaseEnd := baseRate*factor, min(phaseEnd, s.end)
		integral := rate * float64(phaseEnd-s.nextTime)
		if remainder < integral {
			s.nextTime += max(time.Duration(remainder/rate), 1)
			return
		}
		remainder, s.nextTime = remainder-integral, phaseEnd
	}
}

func (v *validator) validateRosterChurn() {
	churn := v.scenario.Churn.RosterChurn
	if v.isPresent("churn.surge_s") != v.isPresent("churn.surge_factor") {
		v.fail("churn", "surge_s and surge_factor require each other")
	}
	if churn.SurgeFactor > 0 && (churn.Surge.Min == churn.Surge.Max || churn.Surge.Max > v.scenario.Duration) {
		v.fail("churn.surge_s", "expected [start, end] with start < end <= duration_s, got [%v, %v]", churn.Surge.Min.Seconds(), churn.Surge.Max.Seconds())
	}
	if churn.SurgeRamp > churn.Surge.Max-churn.Surge.Min {
		v.fail("churn.surge_ramp_s", "expected at most the %v s of surge_s, got %v", (churn.Surge.Max - churn.Surge.Min).Seconds(), churn.SurgeRamp.Seconds())
	}
	rate := max(churn.MicrophoneTogglesPerMinute, churn.HandTogglesPerMinute, churn.ChatMessagesPerMinute, churn.ModerationsPerMinute) * max(churn.SurgeFactor, 1)
	for _, group := range v.scenario.MeetingGroups {
		if groupRate := rate * group.getRosterChurnFactor(); groupRate > maxChurnPerMinute {
			v.fail("churn", "a rate per participant-minute, multiplied by surge_factor and roster_churn_factor, must be at most %d, got %v", maxChurnPerMinute, groupRate)
		}
	}
}

func (g *MeetingGroup) getRosterChurnFactor() float64 {
	if g.RosterChurnFactor == nil {
		return 1
	}
	return *g.RosterChurnFactor
}
