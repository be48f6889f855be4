package eventdb

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const recordedCaptionColumns = "meeting_id, lesson_id, roster_version, speech_ms"

// addCaption ignores a caption that belongs to no recording.
func (b *recordingBatch) addCaption(event *events.StoredEvent) {
	var caption roster.LoggedCaption
	if json.Unmarshal([]byte(event.Detail), &caption) == nil && caption.IsRecorded {
		b.captionRows = append(b.captionRows, []any{event.GetMeetingID(), event.LessonID, int64(event.RosterVersion), caption.StartUnixMs})
	}
}

// scheduleLateCaptions makes each recording due again that has the speech of one of captionRows and ended before that caption's commit.
// The delay covers the transcription of the sender's next utterance.
func scheduleLateCaptions(ctx context.Context, transaction *database.Transaction, captionRows [][]any) error {
	recordingIDs, err := database.QueryForRows(ctx, transaction, recordedCaptionColumns, captionRows, func(recordingID *string) []any { return []any{recordingID} },
		`SELECT recording_id FROM input JOIN recordings USING (meeting_id, lesson_id) JOIN recording_changes USING (recording_id)
		WHERE state <> 'deleted' AND status = '' AND recording_changes.roster_version < input.roster_version AND start_ms <= speech_ms AND speech_ms < change_ms`)
	if err != nil {
		return err
	}
	slices.Sort(recordingIDs)
	var dueRows [][]any
	for _, recordingID := range slices.Compact(recordingIDs) {
		dueRows = append(dueRows, []any{recordingID, captions.TranscriptionTimeout.Milliseconds()})
	}
	return setDueTimes(ctx, transaction, dueRows)
}
