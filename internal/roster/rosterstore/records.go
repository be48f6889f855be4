package rosterstore

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

func convertHead(head *roster.Head) *clusterpb.RosterHeadRecord {
	return &clusterpb.RosterHeadRecord{
		IndexLimit:     head.IndexLimit,
		LastHandOrder:  head.LastHandOrder,
		Ended:          head.IsEnded,
		PrunedVersion:  head.PrunedVersion,
		MuteAll:        head.Settings.MuteAll,
		Locked:         head.Settings.Locked,
		Lobby:          head.Settings.Lobby,
		ChatDisabled:   head.Settings.ChatDisabled,
		TeacherAbsence: string(head.Settings.TeacherAbsence),

		CamerasDisabled:     head.Settings.CamerasDisabled,
		ScreensDisabled:     head.Settings.ScreensDisabled,
		LessonNumber:        head.LessonNumber,
		ClosedLessonId:      head.ClosedLessonID,
		LessonId:            head.Lesson.ID,
		ScheduleStartUnixMs: head.Lesson.ScheduleStartUnixMs,
		ScheduleDigest:      head.Lesson.ScheduleDigest,
		HasChat:             head.Lesson.HasChat,
	}
}

func decodeHead(value []byte, version uint64) (roster.Head, error) {
	record := &clusterpb.RosterHeadRecord{}
	err := store.DecodeRecord(value, record)
	return roster.Head{
		IndexLimit:     record.IndexLimit,
		LastHandOrder:  record.LastHandOrder,
		IsEnded:        record.Ended,
		PrunedVersion:  record.PrunedVersion,
		Version:        version,
		LessonNumber:   record.LessonNumber,
		ClosedLessonID: record.ClosedLessonId,
		Lesson:         roster.Lesson{ID: record.LessonId, ScheduleStartUnixMs: record.ScheduleStartUnixMs, ScheduleDigest: record.ScheduleDigest, HasChat: record.HasChat},
		Settings: signaling.Settings{
			MuteAll:         record.MuteAll,
			Locked:          record.Locked,
			Lobby:           record.Lobby,
			ChatDisabled:    record.ChatDisabled,
			CamerasDisabled: record.CamerasDisabled,
			ScreensDisabled: record.ScreensDisabled,
			TeacherAbsence:  signaling.AbsencePolicy(record.TeacherAbsence),
		},
	}, err
}

func convertParticipant(participant *roster.Participant) *clusterpb.ParticipantRecord {
	record := &clusterpb.ParticipantRecord{
		Index:        participant.Index,
		Name:         participant.Name,
		Role:         string(participant.Role),
		Microphone:   participant.Microphone,
		Camera:       participant.Camera,
		Screen:       participant.Screen,
		Permission:   string(participant.Permission),
		HandOrder:    participant.HandOrder,
		Admitted:     participant.IsAdmitted,
		Banned:       participant.IsBanned,
		LessonNumber: participant.LessonNumber,
	}
	if participant.IsMember() {
		record.Session = convertSession(&participant.Session)
	}
	for index := range participant.EndedSessions {
		record.EndedSessions = append(record.EndedSessions, convertSession(&participant.EndedSessions[index]))
	}
	return record
}

func decodeParticipant(participantID string, value []byte, version uint64) (*roster.Participant, error) {
	record := &clusterpb.ParticipantRecord{}
	if err := store.DecodeRecord(value, record); err != nil {
		return nil, err
	}
	participant := &roster.Participant{
		Member: signaling.Member{
			ID:          participantID,
			Index:       record.Index,
			Name:        record.Name,
			Role:        signaling.Role(record.Role),
			MemberState: signaling.MemberState{Microphone: record.Microphone, Camera: record.Camera, Screen: record.Screen},
			Permission:  signaling.Permission(record.Permission),
			HandOrder:   record.HandOrder,
		},
		Session:      restoreSession(record.Session),
		IsAdmitted:   record.Admitted,
		IsBanned:     record.Banned,
		LessonNumber: record.LessonNumber,
	}
	for _, ended := range record.EndedSessions {
		participant.EndedSessions = append(participant.EndedSessions, restoreSession(ended))
	}
	participant.SetVersion(version)
	return participant, nil
}

func convertSession(session *roster.Session) *clusterpb.ParticipantRecord_Session {
	return &clusterpb.ParticipantRecord_Session{
		Id:                 session.ID,
		ConnectionSequence: session.ConnectionSequence,
		JoinVersion:        session.JoinVersion,
		JoinUnixMs:         session.JoinUnixMs,
		LastRequestId:      session.LastRequestID,
		LastRequestVersion: session.LastRequestVersion,
		SlotLayers:         session.SlotLayers,
		HasMedia:           session.HasMedia,
		EndReason:          string(session.EndReason),
	}
}

func restoreSession(record *clusterpb.ParticipantRecord_Session) roster.Session {
	return roster.Session{
		ID:                 record.GetId(),
		ConnectionSequence: record.GetConnectionSequence(),
		JoinVersion:        record.GetJoinVersion(),
		JoinUnixMs:         record.GetJoinUnixMs(),
		LastRequestID:      record.GetLastRequestId(),
		LastRequestVersion: record.GetLastRequestVersion(),
		SlotLayers:         record.GetSlotLayers(),
		HasMedia:           record.GetHasMedia(),
		EndReason:          roster.EndReason(record.GetEndReason()),
	}
}
