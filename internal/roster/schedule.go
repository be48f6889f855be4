package roster

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// scheduleActorID is the Event.ActorID of the actions of a schedule's policy.
const scheduleActorID = "policy/schedule"

// absencePolicies is in the order of increasing restriction.
var absencePolicies = []signaling.AbsencePolicy{"", signaling.AbsenceContinue, signaling.AbsenceMute, signaling.AbsenceEnd}

// schedule is a portal's announcement of a lesson.
type schedule struct {
	startUnixMs int64
	policy      signaling.LessonPolicy
	// digest changes with the start and with the policy.
	digest uint64
	// seenUnixMs is the wall time of this owner's first BeginCommit with this start, or zero.
	// It is at most addedUnixMs for a start that was stored before this owner's first BeginCommit.
	seenUnixMs int64
	// addedUnixMs is when the global leader first stored this start, or zero.
	addedUnixMs int64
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

// SetSchedule reports the meeting's nearest schedule with its neighbors, or nil.
func (r *Roster) SetSchedule(nearest *clusterpb.ScheduledLesson) {
	input := &r.lessonInput
	var schedules []*schedule
	for _, scheduled := range []*clusterpb.ScheduledLesson{nearest.GetPrevious(), nearest, nearest.GetNext()} {
		if scheduled == nil {
			continue
		}
		current := &schedule{startUnixMs: scheduled.StartUnixMs, policy: RestorePolicy(scheduled.Policy), addedUnixMs: scheduled.AddedUnixMs}
		current.digest = computeDigest(current.startUnixMs, current.policy.OpenWithoutTeacher, listPolicyActions(&current.policy))
		if known := input.findSchedule(current.startUnixMs); known != nil {
			current.seenUnixMs = known.seenUnixMs
		} else if input.unixMs == 0 {
			// A takeover must not restart moveTimeoutMs. Later additions do not depend on the global leader's clock.
			current.seenUnixMs = current.addedUnixMs
		}
		schedules = append(schedules, current)
	}
	input.schedules, input.previousStartUnixMs = schedules, nearest.GetPreviousStartUnixMs()
	input.schedule = input.findSchedule(nearest.GetStartUnixMs())
}

func computeDigest(values ...any) uint64 {
	hash := fnv.New64a()
	// A hash's Write never fails.
	_, _ = fmt.Fprint(hash, values...)
	return hash.Sum64()
}

// computeActionDigest returns one element of Lesson.ActionDigests.
func computeActionDigest(moderate signaling.Moderate) string {
	return string(binary.BigEndian.AppendUint64(nil, computeDigest(moderate.Action, "/", moderate.ParticipantID, moderate.Policy)))
}

// hasPolicyOf reports whether s has the policy that lesson has applied last, with its bans in any order.
func (s *schedule) hasPolicyOf(lesson *Lesson) bool {
	remainingDigests := lesson.ActionDigests
	for _, moderate := range listPolicyActions(&s.policy) {
		before, after, isFound := strings.Cut(remainingDigests, computeActionDigest(moderate))
		if !isFound {
			return false
		}
		remainingDigests = before + after
	}
	return remainingDigests == "" && s.needsTeacher() == lesson.NeedsTeacher
}

// needsTeacher reports whether newcomers wait while no teacher is present. s may be nil.
func (s *schedule) needsTeacher() bool { return s != nil && !s.policy.OpenWithoutTeacher }

// hasStarted reports whether the start of s has come. s may be nil.
func (s *schedule) hasStarted(unixMs int64) bool { return s != nil && unixMs >= s.startUnixMs }

// isUnapplied reports whether s differs from the last schedule that lesson has applied, or was applied
// by a release that stored no Lesson.ActionDigests. s may be nil.
func (s *schedule) isUnapplied(lesson *Lesson) bool {
	return s != nil && (s.digest != lesson.ScheduleDigest || lesson.ActionDigests == "" && len(listPolicyActions(&s.policy)) > 0)
}

// getStartPolicy returns the policy that the next join would apply by starting a lesson.
func (d *draft) getStartPolicy() signaling.LessonPolicy {
	if schedule := d.roster.lessonInput.schedule; schedule != nil && d.head.Lesson.ID == 0 {
		return schedule.policy
	}
	return signaling.LessonPolicy{}
}

// applyPolicy adds the restrictions that the last applied policy lacked. It lifts none, and repeats none that a teacher has lifted.
func (d *draft) applyPolicy(s *schedule) {
	lesson := &d.head.Lesson
	var actionDigests []byte
	for _, moderate := range listPolicyActions(&s.policy) {
		digest := computeActionDigest(moderate)
		actionDigests = append(actionDigests, digest...)
		isWeaker := moderate.Policy != "" && slices.Index(absencePolicies, moderate.Policy) < slices.Index(absencePolicies, d.head.Settings.TeacherAbsence)
		if s.digest != lesson.ScheduleDigest && !isWeaker && !strings.Contains(lesson.ActionDigests, digest) {
			// A valid policy is refused only beyond the limit of bans.
			_ = d.applyModeration(&Request{Moderate: &moderate}, scheduleActorID)
		}
	}
	lesson.ScheduleStartUnixMs, lesson.ScheduleDigest, lesson.ActionDigests = s.startUnixMs, s.digest, string(actionDigests)
	lesson.NeedsTeacher = lesson.NeedsTeacher || s.needsTeacher()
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
