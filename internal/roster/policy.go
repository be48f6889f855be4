package roster

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// scheduleActorID is the Event.ActorID of the actions of a schedule's policy.
const scheduleActorID = "policy/schedule"

// absencePolicies is in the order of increasing restriction.
var absencePolicies = []signaling.AbsencePolicy{"", signaling.AbsenceContinue, signaling.AbsenceMute, signaling.AbsenceEnd}

// schedule is the scheduled lesson of a roster. It is zero for a meeting's unscheduled use.
type schedule struct {
	lessonID      int64
	policy        signaling.LessonPolicy
	actionDigests string
	status        lesson.Status
	title         string
}

// SetSchedule reports the ID of the roster's scheduled lesson, which never changes, and its current policy and status.
func (r *Roster) SetSchedule(lessonID int64, policy signaling.LessonPolicy, status lesson.Status) {
	r.schedule = schedule{lessonID, policy, DigestPolicy(&policy), status, r.schedule.title}
}

// SetTitle reports the title of the roster's scheduled lesson.
func (r *Roster) SetTitle(title string) { r.schedule.title = title }

// DigestPolicy returns the concatenated digests of the actions of policy. They are part of the store's format.
func DigestPolicy(policy *signaling.LessonPolicy) string {
	var digests strings.Builder
	for _, moderate := range listPolicyActions(policy) {
		digests.WriteString(digestAction(moderate))
	}
	return digests.String()
}

func digestAction(moderate signaling.Moderate) string {
	hash := fnv.New64a()
	// A hash's Write never fails.
	_, _ = fmt.Fprint(hash, moderate.Action, "/", moderate.ParticipantID, moderate.Policy, moderate.Scope)
	return string(hash.Sum(nil))
}

// needsTeacher reports whether newcomers wait while no teacher is present.
func (s *schedule) needsTeacher() bool { return s.lessonID != 0 && !s.policy.OpenWithoutTeacher }

// isUnapplied reports whether lesson runs and has not applied the policy of s.
func (s *schedule) isUnapplied(lesson *Lesson) bool {
	// An import may restore a removed schedule, whose policy must then not apply again.
	return s.lessonID != 0 && lesson.ID != 0 && !s.status.IsRemoved &&
		(s.actionDigests != lesson.ActionDigests || s.needsTeacher() && !lesson.NeedsTeacher || s.policy.RecordingDisabled && !lesson.IsRecordingDisabled)
}

// getStartPolicy returns the policy that the next join would apply by starting a lesson. Only Locked, Lobby and Record omit what the API has lifted.
func (d *draft) getStartPolicy() signaling.LessonPolicy {
	policy, next := d.roster.schedule.policy, &d.head.Lesson
	if next.ID != 0 {
		return signaling.LessonPolicy{}
	}
	policy.Locked = policy.Locked && !next.hasAction(signaling.Moderate{Action: signaling.ActionLock})
	policy.Lobby = policy.Lobby && !next.hasAction(signaling.Moderate{Action: signaling.ActionEnableLobby})
	if next.hasAction(signaling.Moderate{Action: signaling.ActionStartRecording, Scope: policy.Record}) {
		policy.Record = ""
	}
	return policy
}

// hasAction reports whether ActionDigests has moderate, which the policy then does not apply again.
func (l *Lesson) hasAction(moderate signaling.Moderate) bool {
	return l.ActionDigests != "" && strings.Contains(l.ActionDigests, digestAction(moderate))
}

// applyPolicy adds the restrictions that the last applied policy lacked. It lifts none, and repeats none that a teacher has lifted.
func (d *draft) applyPolicy() {
	s, lesson := &d.roster.schedule, &d.head.Lesson
	if s.policy.RecordingDisabled {
		d.disableRecording()
	}
	for _, moderate := range listPolicyActions(&s.policy) {
		isWeaker := moderate.Policy != "" && slices.Index(absencePolicies, moderate.Policy) < slices.Index(absencePolicies, d.head.Settings.TeacherAbsence)
		if !isWeaker && !lesson.hasAction(moderate) {
			// A valid policy is refused only beyond the limit of bans, or under Lesson.IsRecordingDisabled.
			_ = d.applyModeration(&Request{Moderate: &moderate}, scheduleActorID)
		}
	}
	lesson.ActionDigests, lesson.NeedsTeacher = s.actionDigests, lesson.NeedsTeacher || s.needsTeacher()
}

func listPolicyActions(policy *signaling.LessonPolicy) []signaling.Moderate {
	var actions []signaling.Moderate
	addAction := func(isSet bool, moderate signaling.Moderate) {
		if isSet {
			actions = append(actions, moderate)
		}
	}
	addAction(policy.MuteAll, signaling.Moderate{Action: signaling.ActionMuteAll})
	addAction(policy.Locked, signaling.Moderate{Action: signaling.ActionLock})
	addAction(policy.Lobby, signaling.Moderate{Action: signaling.ActionEnableLobby})
	addAction(policy.ChatDisabled, signaling.Moderate{Action: signaling.ActionDisableChat})
	addAction(policy.CamerasDisabled, signaling.Moderate{Action: signaling.ActionDisableCameras})
	addAction(policy.ScreensDisabled, signaling.Moderate{Action: signaling.ActionDisableScreens})
	addAction(policy.AutomaticCaptions, signaling.Moderate{Action: signaling.ActionEnableAutomaticCaptions})
	addAction(policy.TeacherAbsence != "", signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: policy.TeacherAbsence})
	addAction(policy.Record != "", signaling.Moderate{Action: signaling.ActionStartRecording, Scope: policy.Record})
	for _, participantID := range policy.BannedIDs {
		actions = append(actions, signaling.Moderate{Action: signaling.ActionBan, ParticipantID: participantID})
	}
	return actions
}
