package rosterstore

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func convertCaptions(captions []roster.Caption) (records []*clusterpb.ParticipantRecord_Caption) {
	for _, caption := range captions {
		records = append(records, &clusterpb.ParticipantRecord_Caption{
			Id: caption.ID, SpeakerId: caption.SpeakerID, Name: caption.Name, Text: caption.Text, Automatic: caption.Automatic, Room: uint32(caption.Room),
			StartUnixMs: caption.StartUnixMs, DurationMs: caption.DurationMs, Version: caption.Version, UnixMs: caption.UnixMs, TeacherSpeech: caption.IsTeacherSpeech,
		})
	}
	return records
}

func restoreCaptions(records []*clusterpb.ParticipantRecord_Caption) (captions []roster.Caption) {
	for _, record := range records {
		captions = append(captions, roster.Caption{Version: record.Version, UnixMs: record.UnixMs, IsTeacherSpeech: record.TeacherSpeech, CaptionMessage: signaling.CaptionMessage{
			ID: record.Id, SpeakerID: record.SpeakerId, Name: record.Name, Text: record.Text, Automatic: record.Automatic, Room: uint8(record.Room),
			StartUnixMs: record.StartUnixMs, DurationMs: record.DurationMs,
		}})
	}
	return captions
}
