package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const recordedCaptionColumns = "meeting_id, lesson_id, roster_version, speech_ms, commit_ms"

// captionQueueTimeout is the longest transcription of a page's full queue, which has MAX_PENDING_COUNT utterances (web/page/automatic_captions.js).
const captionQueueTimeout = 4 * captions.TranscriptionTimeout

// addCaption ignores a caption that belongs to no recording.
func (b *recordingBatch) addCaption(event *events.StoredEvent) {
	var caption roster.LoggedCaption
	if json.Unmarshal([]byte(event.Detail), &caption) == nil && caption.IsRecorded {
		b.captionRows = append(b.captionRows, []any{event.GetMeetingID(), event.LessonID, int64(event.RosterVersion), caption.StartUnixMs, event.UnixMs})
	}
}

// scheduleLateCaptions makes each recording due again that has the speech of one of captionRows and ended before that caption's commit.
// The delay covers the transcription of the sender's next utterance.
// A caption that was committed over captionQueueTimeout after the end postpones neither a pending recording nor a recorder's upload.
func scheduleLateCaptions(ctx context.Context, transaction *database.Transaction, captionRows [][]any) error {
	type lateCaption struct {
		recordingID       string
		commitDelayMs     int64
		hasUnindexedMedia bool
	}
	lateCaptions, err := database.QueryForRows(ctx, transaction, recordedCaptionColumns, captionRows,
		func(c *lateCaption) []any { return []any{&c.recordingID, &c.commitDelayMs, &c.hasUnindexedMedia} },
		`SELECT recording_id, commit_ms - change_ms,
			state = 'pending' OR EXISTS (SELECT 1 FROM recording_uploads WHERE recording_id = recordings.recording_id AND session <> 0)
		FROM input JOIN recordings USING (meeting_id, lesson_id) JOIN recording_changes USING (recording_id)
		WHERE state <> 'deleted' AND status = '' AND recording_changes.roster_version < input.roster_version AND start_ms <= speech_ms AND speech_ms < change_ms`)
	if err != nil {
		return err
	}
	isPostponed := map[string]bool{}
	for _, c := range lateCaptions {
		isPostponed[c.recordingID] = isPostponed[c.recordingID] || !c.hasUnindexedMedia || c.commitDelayMs <= captionQueueTimeout.Milliseconds()
	}
	var dueRows, incrementRows [][]any
	for _, recordingID := range slices.Sorted(maps.Keys(isPostponed)) {
		if isPostponed[recordingID] {
			dueRows = append(dueRows, []any{recordingID, captions.TranscriptionTimeout.Milliseconds()})
		} else {
			incrementRows = append(incrementRows, []any{recordingID})
		}
	}
	return cmp.Or(setDueTimes(ctx, transaction, dueRows), incrementDueTimes(ctx, transaction, incrementRows))
}

// incrementDueTimes takes rows of a recording ID. Each due time becomes 1 ms more than the last expiry of the recording's leases.
// That exceeds the DueRecording.lastExpiryUnixMs of a finish in progress, so the recording stays due after it.
func incrementDueTimes(ctx context.Context, transaction *database.Transaction, rows [][]any) error {
	return transaction.ExecuteForRows(ctx, "recording_id", rows, `INSERT INTO recording_uploads
		SELECT recording_id, 0, '', 0, coalesce((SELECT max(expiry_ms) FROM recording_uploads WHERE recording_id = input.recording_id), 0) + 1 FROM input WHERE true
		ON CONFLICT (recording_id, session) DO UPDATE SET expiry_ms = excluded.expiry_ms`)
}
