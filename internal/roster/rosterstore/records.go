package rosterstore

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

func convertHead(head *roster.Head, generation uint64) *clusterpb.RosterHeadRecord {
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

		CamerasDisabled:   head.Settings.CamerasDisabled,
		ScreensDisabled:   head.Settings.ScreensDisabled,
		AutomaticCaptions: head.Settings.AutomaticCaptions,
		LessonNumber:      head.LessonNumber,
		ClosedLessonId:    head.ClosedLessonID,
		LessonId:          head.Lesson.ID,
		Generation:        generation,
		Stops:             convertStops(head.Stops),
		TeacherAbsent:     head.Lesson.IsTeacherAbsent,
		Continuation:      uint32(head.Continuation),
		EmptySinceUnixMs:  head.EmptySinceUnixMs,
		UnusedSinceUnixMs: head.UnusedSinceUnixMs,

		CancelledSinceUnixMs: head.CancelledSinceUnixMs,
		AdmitAllVersion:      head.AdmitAllVersion,
		CloseUnixMs:          head.CloseUnixMs,
		LostLessonId:         head.Lesson.LostID,
		Revived:              head.Lesson.IsRevived,
		NeedsTeacher:         head.Lesson.NeedsTeacher,
		ActionDigests:        []byte(head.Lesson.ActionDigests),
		RoomCount:            uint32(head.Rooms.Count),
		RoomsSelfSelect:      head.Rooms.SelfSelect,
		RoomsEndUnixMs:       head.Rooms.EndUnixMs,

		RecordingStatus:      string(head.Settings.Recording.Status),
		RecordingScope:       string(head.Settings.Recording.Scope),
		RecordingStartUnixMs: head.Settings.Recording.StartUnixMs,
		RecordingDisabled:    head.Lesson.IsRecordingDisabled,

		TeacherPeriod:         convertRecordedPeriod(head.TeacherPeriods[0]),
		StudentPeriod:         convertRecordedPeriod(head.StudentPeriods[0]),
		EarlierTeacherPeriods: convertRecordedPeriods(head.TeacherPeriods[1:]),
		EarlierStudentPeriods: convertRecordedPeriods(head.StudentPeriods[1:]),

		HasUnenforcedRestriction: head.HasUnenforcedRestriction,
	}
}

// decodeHead also returns the cluster generation that wrote the record.
func decodeHead(value []byte, version uint64) (roster.Head, uint64, error) {
	record := &clusterpb.RosterHeadRecord{}
	err := store.DecodeRecord(value, record)
	return roster.Head{
		IndexLimit:        record.IndexLimit,
		LastHandOrder:     record.LastHandOrder,
		IsEnded:           record.Ended,
		PrunedVersion:     record.PrunedVersion,
		Version:           version,
		LessonNumber:      record.LessonNumber,
		ClosedLessonID:    record.ClosedLessonId,
		Stops:             restoreStops(record.Stops),
		Continuation:      roster.Continuation(record.Continuation),
		EmptySinceUnixMs:  record.EmptySinceUnixMs,
		UnusedSinceUnixMs: record.UnusedSinceUnixMs,

		CancelledSinceUnixMs: record.CancelledSinceUnixMs,
		AdmitAllVersion:      record.AdmitAllVersion,
		CloseUnixMs:          record.CloseUnixMs,
		Rooms:                signaling.Rooms{Count: uint8(record.RoomCount), SelfSelect: record.RoomsSelfSelect, EndUnixMs: record.RoomsEndUnixMs},
		TeacherPeriods:       restoreRecordedPeriods(record.TeacherPeriod, record.EarlierTeacherPeriods),
		StudentPeriods:       restoreRecordedPeriods(record.StudentPeriod, record.EarlierStudentPeriods),

		HasUnenforcedRestriction: record.HasUnenforcedRestriction,
		Lesson: roster.Lesson{
			ID:              record.LessonId,
			LostID:          record.LostLessonId,
			IsRevived:       record.Revived,
			IsTeacherAbsent: record.TeacherAbsent,
			NeedsTeacher:    record.NeedsTeacher,
			ActionDigests:   string(record.ActionDigests),

			IsRecordingDisabled: record.RecordingDisabled,
		},
		Settings: signaling.Settings{
			MuteAll:           record.MuteAll,
			Locked:            record.Locked,
			Lobby:             record.Lobby,
			ChatDisabled:      record.ChatDisabled,
			CamerasDisabled:   record.CamerasDisabled,
			ScreensDisabled:   record.ScreensDisabled,
			AutomaticCaptions: record.AutomaticCaptions,
			TeacherAbsence:    signaling.AbsencePolicy(record.TeacherAbsence),
			Recording: signaling.Recording{
				Status: signaling.RecordingStatus(record.RecordingStatus), Scope: signaling.RecordingScope(record.RecordingScope), StartUnixMs: record.RecordingStartUnixMs,
			},
		},
	}, record.Generation, err
}

func convertChat(batch *roster.ChatBatch) *clusterpb.ChatRecord {
	record := &clusterpb.ChatRecord{PreviousVersion: batch.PreviousVersion, FollowsGap: batch.FollowsGap}
	for _, message := range batch.Messages {
		record.Messages = append(record.Messages, &clusterpb.ChatRecord_Message{
			Id: message.ID, ParticipantId: message.ParticipantID, Name: message.Name, Text: message.Text, UnixMs: message.UnixMs,
			To: message.To, ToName: message.ToName, AllRooms: message.AllRooms, Room: uint32(message.Room),
		})
	}
	return record
}

func decodeChat(encodedID string, value []byte, version uint64) (*roster.ChatBatch, error) {
	record := &clusterpb.ChatRecord{}
	batchID, err := strconv.ParseUint(encodedID, 16, 64)
	if err = errors.Join(err, store.DecodeRecord(value, record)); err != nil {
		return nil, err
	}
	batch := &roster.ChatBatch{ID: batchID, Version: version, PreviousVersion: record.PreviousVersion, FollowsGap: record.FollowsGap}
	for _, message := range record.Messages {
		batch.Messages = append(batch.Messages, signaling.ChatMessage{
			ID: message.Id, ParticipantID: message.ParticipantId, Name: message.Name, Text: message.Text, UnixMs: message.UnixMs,
			To: message.To, ToName: message.ToName, AllRooms: message.AllRooms, Room: uint8(message.Room),
		})
	}
	return batch, nil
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
		AskedToSpeak: participant.AskedToSpeak,
		Spotlighted:  participant.Spotlighted,
		Captioner:    participant.Captioner,
		Room:         uint32(participant.Room),
		Admitted:     participant.IsAdmitted,
		LessonNumber: participant.LessonNumber,
		Stops:        convertStops(participant.Stops),

		ScreenAudioOnly: participant.ScreenAudioOnly,

		LobbySessionId: participant.LobbyEntry.SessionID,
		LobbyVersion:   participant.LobbyEntry.Version,
		LobbyRejoin:    participant.LobbyEntry.IsRejoin,

		JoinFenceUnixMs:    participant.JoinFence.UnixMs,
		JoinFenceIsRemoval: participant.JoinFence.IsRemoval,
	}
	for _, wait := range participant.LobbyEntry.Waits {
		record.Waits = append(record.Waits, &clusterpb.ParticipantRecord_Wait{StartVersion: wait.StartVersion, EndVersion: wait.EndVersion})
	}
	for _, move := range participant.RoomMoves {
		record.RoomMoves = append(record.RoomMoves, &clusterpb.ParticipantRecord_RoomMove{Version: move.Version, Room: uint32(move.Room), UnixMs: move.UnixMs})
	}
	for kind, restriction := range participant.Restrictions {
		if restriction.ImposedBy != 0 {
			record.Restrictions = append(record.Restrictions, &clusterpb.ParticipantRecord_Restriction{
				Kind: uint32(kind), ImposedBy: uint32(restriction.ImposedBy), LiftedByTeacher: restriction.IsLiftedByTeacher,
			})
		}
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
			ID:           participantID,
			Index:        record.Index,
			Name:         record.Name,
			Role:         signaling.Role(record.Role),
			MemberState:  signaling.MemberState{Microphone: record.Microphone, Camera: record.Camera, Screen: record.Screen},
			Permission:   signaling.Permission(record.Permission),
			HandOrder:    record.HandOrder,
			AskedToSpeak: record.AskedToSpeak,
			Spotlighted:  record.Spotlighted,
			Captioner:    record.Captioner,
			Room:         uint8(record.Room),

			ScreenAudioOnly: record.ScreenAudioOnly,
		},
		Session:      restoreSession(record.Session),
		IsAdmitted:   record.Admitted,
		Stops:        restoreStops(record.Stops),
		LessonNumber: record.LessonNumber,

		LobbyEntry: roster.LobbyEntry{SessionID: record.LobbySessionId, Version: record.LobbyVersion, IsRejoin: record.LobbyRejoin},
		JoinFence:  roster.JoinFence{UnixMs: record.JoinFenceUnixMs, IsRemoval: record.JoinFenceIsRemoval},
	}
	for _, wait := range record.Waits {
		participant.LobbyEntry.Waits = append(participant.LobbyEntry.Waits, roster.Wait{StartVersion: wait.StartVersion, EndVersion: wait.EndVersion})
	}
	for _, move := range record.RoomMoves {
		participant.RoomMoves = append(participant.RoomMoves, roster.RoomMove{Version: move.Version, Room: uint8(move.Room), UnixMs: move.UnixMs})
	}
	for _, restriction := range record.Restrictions {
		if restriction.Kind >= uint32(roster.RestrictionKindCount) {
			return nil, fmt.Errorf("restriction kind is %d; expected less than %d", restriction.Kind, roster.RestrictionKindCount)
		}
		participant.Restrictions[restriction.Kind] = roster.Restriction{ImposedBy: roster.Authority(restriction.ImposedBy), IsLiftedByTeacher: restriction.LiftedByTeacher}
	}
	for _, ended := range record.EndedSessions {
		participant.EndedSessions = append(participant.EndedSessions, restoreSession(ended))
	}
	participant.SetVersion(version)
	return participant, nil
}

func convertStops(stops roster.StopVersions) *clusterpb.StopVersionsRecord {
	if stops == (roster.StopVersions{}) {
		return nil
	}
	return &clusterpb.StopVersionsRecord{Microphone: stops.Microphone, Camera: stops.Camera, Screen: stops.Screen, Hand: stops.Hand, Session: stops.Session}
}

func restoreStops(record *clusterpb.StopVersionsRecord) roster.StopVersions {
	return roster.StopVersions{Microphone: record.GetMicrophone(), Camera: record.GetCamera(), Screen: record.GetScreen(), Hand: record.GetHand(), Session: record.GetSession()}
}

func convertClockOffset(offset roster.ClockOffset) *clusterpb.ClockOffsetRecord {
	if offset == (roster.ClockOffset{}) {
		return nil
	}
	return &clusterpb.ClockOffsetRecord{LeaderName: offset.LeaderName, OffsetMs: offset.OffsetMs}
}

func restoreClockOffset(record *clusterpb.ClockOffsetRecord) roster.ClockOffset {
	return roster.ClockOffset{LeaderName: record.GetLeaderName(), OffsetMs: record.GetOffsetMs()}
}

func convertRecordedPeriod(period roster.RecordedPeriod) *clusterpb.RecordedPeriodRecord {
	if period == (roster.RecordedPeriod{}) {
		return nil
	}
	return &clusterpb.RecordedPeriodRecord{
		StartVersion: period.StartVersion, EndVersion: period.EndVersion, StartUnixMs: period.StartUnixMs, EndUnixMs: period.EndUnixMs,
		HasStoredNotices: period.HasStoredNotices, StartClock: convertClockOffset(period.StartClock), EndClock: convertClockOffset(period.EndClock),
	}
}

func convertRecordedPeriods(periods []roster.RecordedPeriod) (records []*clusterpb.RecordedPeriodRecord) {
	for _, period := range periods {
		if record := convertRecordedPeriod(period); record != nil {
			records = append(records, record)
		}
	}
	return records
}

func restoreRecordedPeriods(latest *clusterpb.RecordedPeriodRecord, earlier []*clusterpb.RecordedPeriodRecord) (periods roster.RecordedPeriods) {
	periods[0] = restoreRecordedPeriod(latest)
	for index := range min(len(earlier), len(periods)-1) {
		periods[index+1] = restoreRecordedPeriod(earlier[index])
	}
	return periods
}

func restoreRecordedPeriod(record *clusterpb.RecordedPeriodRecord) roster.RecordedPeriod {
	return roster.RecordedPeriod{
		StartVersion: record.GetStartVersion(), EndVersion: record.GetEndVersion(), StartUnixMs: record.GetStartUnixMs(), EndUnixMs: record.GetEndUnixMs(),
		HasStoredNotices: record.GetHasStoredNotices(), StartClock: restoreClockOffset(record.GetStartClock()), EndClock: restoreClockOffset(record.GetEndClock()),
	}
}

func convertSession(session *roster.Session) *clusterpb.ParticipantRecord_Session {
	return &clusterpb.ParticipantRecord_Session{
		Id:                 session.ID,
		ConnectionSequence: session.ConnectionSequence,
		JoinVersion:        session.JoinVersion,
		JoinUnixMs:         session.JoinUnixMs,
		JoinLeadMs:         session.JoinLeadMs,
		LastRequestId:      session.LastRequestID,
		LastRequestVersion: session.LastRequestVersion,
		SlotLayers:         session.SlotLayers,
		HasMedia:           session.HasMedia,
		EndReason:          string(session.EndReason),
		LessonId:           session.LessonID,
		TokenId:            session.Token.ID,
		TokenIssueUnixMs:   session.Token.IssueUnixMs,
		TokenIssuerId:      session.Token.IssuerID,

		TokenRequiresUnregisteredSchool: session.Token.RequiresUnregisteredSchool,

		RefusedRequestId:     session.Refusal.RequestID,
		RefusalCode:          string(session.Refusal.Code),
		RefusalMessage:       session.Refusal.Message,
		RefusedChatRequestId: session.RefusedChatRequestID,
		DeletedChatRequestId: session.DeletedChatRequestID,
		ChatRefusal:          uint32(session.ChatRefusal),
		LastCaptionRequestId: session.LastCaptionRequestID,
		LastCaptionVersion:   session.LastCaptionVersion,
		DeletedChatVersion:   session.DeletedChatVersion,
		CaptionOutcome:       uint32(session.CaptionOutcome),
	}
}

func restoreSession(record *clusterpb.ParticipantRecord_Session) roster.Session {
	return roster.Session{
		ID:                 record.GetId(),
		ConnectionSequence: record.GetConnectionSequence(),
		JoinVersion:        record.GetJoinVersion(),
		JoinUnixMs:         record.GetJoinUnixMs(),
		JoinLeadMs:         record.GetJoinLeadMs(),
		LastRequestID:      record.GetLastRequestId(),
		LastRequestVersion: record.GetLastRequestVersion(),
		SlotLayers:         record.GetSlotLayers(),
		HasMedia:           record.GetHasMedia(),
		EndReason:          roster.EndReason(record.GetEndReason()),
		LessonID:           record.GetLessonId(),
		Token: roster.Token{
			ID: record.GetTokenId(), IssueUnixMs: record.GetTokenIssueUnixMs(), IssuerID: record.GetTokenIssuerId(),
			RequiresUnregisteredSchool: record.GetTokenRequiresUnregisteredSchool(),
		},

		Refusal:              roster.Refusal{RequestID: record.GetRefusedRequestId(), Code: signaling.ErrorCode(record.GetRefusalCode()), Message: record.GetRefusalMessage()},
		RefusedChatRequestID: record.GetRefusedChatRequestId(),
		DeletedChatRequestID: record.GetDeletedChatRequestId(),
		ChatRefusal:          roster.ChatRefusal(record.GetChatRefusal()),
		LastCaptionRequestID: record.GetLastCaptionRequestId(),
		LastCaptionVersion:   record.GetLastCaptionVersion(),
		DeletedChatVersion:   record.GetDeletedChatVersion(),
		CaptionOutcome:       roster.CaptionOutcome(record.GetCaptionOutcome()),
	}
}
