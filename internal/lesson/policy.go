package lesson

import (
	"errors"
	"fmt"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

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
	if policy.Recording != (signaling.Recording{}) {
		return errors.New("policy.recording is set; expected policy.record")
	}
	if err := policy.Record.Validate("policy.record"); err != nil {
		return err
	}
	if policy.Record != "" && policy.RecordingDisabled {
		return errors.New("policy.record and policy.recording_disabled are both set; expected at most one")
	}
	switch policy.TeacherAbsence {
	case "", signaling.AbsenceContinue, signaling.AbsenceMute, signaling.AbsenceEnd:
		return nil
	}
	return fmt.Errorf("policy.teacher_absence is %.40q; expected continue, mute or end", policy.TeacherAbsence)
}

// ConvertPolicy returns the stored form of policy.
func ConvertPolicy(policy signaling.LessonPolicy) *clusterpb.LessonPolicy {
	return &clusterpb.LessonPolicy{
		MuteAll: policy.MuteAll, Locked: policy.Locked, Lobby: policy.Lobby, ChatDisabled: policy.ChatDisabled,
		CamerasDisabled: policy.CamerasDisabled, ScreensDisabled: policy.ScreensDisabled, TeacherAbsence: string(policy.TeacherAbsence),
		BannedIds: policy.BannedIDs, OpenWithoutTeacher: policy.OpenWithoutTeacher, Record: string(policy.Record), RecordingDisabled: policy.RecordingDisabled,
		AutomaticCaptions: policy.AutomaticCaptions,
	}
}

// RestorePolicy is the inverse of ConvertPolicy. record may be nil.
func RestorePolicy(record *clusterpb.LessonPolicy) signaling.LessonPolicy {
	return signaling.LessonPolicy{
		Settings: signaling.Settings{
			MuteAll: record.GetMuteAll(), Locked: record.GetLocked(), Lobby: record.GetLobby(), ChatDisabled: record.GetChatDisabled(),
			CamerasDisabled: record.GetCamerasDisabled(), ScreensDisabled: record.GetScreensDisabled(),
			TeacherAbsence: signaling.AbsencePolicy(record.GetTeacherAbsence()), AutomaticCaptions: record.GetAutomaticCaptions(),
		},
		BannedIDs: record.GetBannedIds(), OpenWithoutTeacher: record.GetOpenWithoutTeacher(), Record: signaling.RecordingScope(record.GetRecord()),
		RecordingDisabled: record.GetRecordingDisabled(),
	}
}
