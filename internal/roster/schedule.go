package roster

import (
	"fmt"
	"hash/fnv"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

const (
	// scheduleActorID is the Event.ActorID of the actions of a schedule's policy.
	scheduleActorID = "policy/schedule"
	// earlyArrivalMs is how long before a schedule's start a participant counts as arriving for its lesson.
	earlyArrivalMs = int64(15 * time.Minute / time.Millisecond)
	// preparationMs is how long before its schedule's start a teacher can open a lesson.
	preparationMs = int64(time.Hour / time.Millisecond)
)

// schedule is a portal's announcement of a lesson.
type schedule struct {
	startUnixMs int64
	// previousStartUnixMs is the start of the preceding stored schedule, or zero.
	previousStartUnixMs int64
	policy              signaling.LessonPolicy
	// digest changes with the start and with the policy.
	digest uint64
}

// ValidatePolicy returns an error that names the first invalid field of policy.
func ValidatePolicy(policy signaling.LessonPolicy) error {
	if len(policy.BannedIDs) > signaling.MaxPolicyBanCount {
		return fmt.Errorf("policy.banned_ids has %d entries; the limit is %d", len(policy.BannedIDs), signaling.MaxPolicyBanCount)
	}
	for index, participantID := range policy.BannedIDs {
		if err := auth.ValidateID(fmt.Sprintf("policy.banned_ids[%d]", index), participantID); err != nil {
			return err
		}
	}
	if absence := policy.TeacherAbsence; absence != "" && ValidateModeration(&signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: absence}) != nil {
		return fmt.Errorf("policy.teacher_absence is %.40q; expected continue, mute or end", absence)
	}
	return nil
}

// ConvertPolicy returns the stored form of policy.
func ConvertPolicy(policy signaling.LessonPolicy) *clusterpb.LessonPolicy {
	return &clusterpb.LessonPolicy{
		MuteAll: policy.MuteAll, Locked: policy.Locked, Lobby: policy.Lobby, ChatDisabled: policy.ChatDisabled,
		CamerasDisabled: policy.CamerasDisabled, ScreensDisabled: policy.ScreensDisabled, TeacherAbsence: string(policy.TeacherAbsence),
		BannedIds: policy.BannedIDs, OpenWithoutTeacher: policy.OpenWithoutTeacher,
	}
}

// RestorePolicy is the inverse of ConvertPolicy. record may be nil.
func RestorePolicy(record *clusterpb.LessonPolicy) signaling.LessonPolicy {
	return signaling.LessonPolicy{
		Settings: signaling.Settings{
			MuteAll: record.GetMuteAll(), Locked: record.GetLocked(), Lobby: record.GetLobby(), ChatDisabled: record.GetChatDisabled(),
			CamerasDisabled: record.GetCamerasDisabled(), ScreensDisabled: record.GetScreensDisabled(),
			TeacherAbsence: signaling.AbsencePolicy(record.GetTeacherAbsence()),
		},
		BannedIDs: record.GetBannedIds(), OpenWithoutTeacher: record.GetOpenWithoutTeacher(),
	}
}

// SetSchedule reports the meeting's nearest schedule, or nil. It returns true if that has changed.
func (r *Roster) SetSchedule(scheduled *clusterpb.ScheduledLesson) bool {
	previous := r.lessonInput.schedule
	if scheduled == nil {
		r.lessonInput.schedule = nil
		return previous != nil
	}
	current := &schedule{startUnixMs: scheduled.StartUnixMs, previousStartUnixMs: scheduled.PreviousStartUnixMs, policy: RestorePolicy(scheduled.Policy)}
	hash := fnv.New64a()
	// A hash's Write never fails.
	_, _ = fmt.Fprint(hash, current.startUnixMs, current.policy.OpenWithoutTeacher, listPolicyActions(&current.policy))
	current.digest, r.lessonInput.schedule = hash.Sum64(), current
	return previous == nil || previous.digest != current.digest || previous.previousStartUnixMs != current.previousStartUnixMs
}

// needsTeacher reports whether newcomers wait while no teacher is present. s may be nil.
func (s *schedule) needsTeacher() bool { return s != nil && !s.policy.OpenWithoutTeacher }

// isDue reports whether s must change the running lesson: s is an edit of that lesson's
// schedule, or its time has come. studentCount includes the viewers. s may be nil.
func (s *schedule) isDue(lesson *Lesson, studentCount int, unixMs int64) bool {
	if s == nil {
		return false
	}
	hasTimeCome := unixMs >= s.startUnixMs || studentCount == 0 && unixMs >= s.startUnixMs-earlyArrivalMs
	if s.isAfter(lesson) {
		return hasTimeCome
	}
	isOfEarlierLesson := s.startUnixMs < min(lesson.ScheduleStartUnixMs, lesson.ID-earlyArrivalMs)
	return s.digest != lesson.ScheduleDigest && !isOfEarlierLesson && (hasTimeCome || s.startUnixMs == lesson.ScheduleStartUnixMs)
}

// isAfter reports whether s announces a later lesson than the running one. The running lesson's
// own schedule may have been added or moved since its start.
func (s *schedule) isAfter(lesson *Lesson) bool {
	if s.startUnixMs == lesson.ScheduleStartUnixMs {
		return lesson.ID < s.startUnixMs-preparationMs
	}
	isOwnScheduleStored := lesson.ScheduleStartUnixMs != 0 && s.previousStartUnixMs >= lesson.ScheduleStartUnixMs
	return isOwnScheduleStored || lesson.ID < s.startUnixMs-earlyArrivalMs
}

// isNextLessonImminent reports whether a newcomer must wait, because it may have come for the lesson after the running one.
func (d *draft) isNextLessonImminent() bool {
	s := d.roster.lessonInput.schedule
	return d.head.Lesson.ID != 0 && s.needsTeacher() && s.isAfter(&d.head.Lesson) && d.unixMs >= s.startUnixMs-earlyArrivalMs
}

// getStartPolicy returns the policy that the next join would apply by starting a lesson.
func (d *draft) getStartPolicy() signaling.LessonPolicy {
	if schedule := d.roster.lessonInput.schedule; schedule != nil && d.head.Lesson.ID == 0 {
		return schedule.policy
	}
	return signaling.LessonPolicy{}
}

// applyPolicy adds the restrictions of a schedule to the lesson. It lifts none.
func (d *draft) applyPolicy(s *schedule) {
	d.head.Lesson.ScheduleStartUnixMs, d.head.Lesson.ScheduleDigest = s.startUnixMs, s.digest
	for _, moderate := range listPolicyActions(&s.policy) {
		// A valid policy is refused only beyond the limit of bans.
		_ = d.applyModeration(&Request{Moderate: &moderate}, scheduleActorID)
	}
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
	addAction(policy.TeacherAbsence != "", signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: policy.TeacherAbsence})
	for _, participantID := range policy.BannedIDs {
		actions = append(actions, signaling.Moderate{Action: signaling.ActionBan, ParticipantID: participantID})
	}
	return actions
}
