package eventdb

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// Upload describes the objects of one session of a recorder.
type Upload struct {
	RecordingID    string   `json:"recording_id"`
	MeetingID      string   `json:"meeting_id"`
	LessonID       int64    `json:"lesson_id"`
	StartUnixMs    int64    `json:"start_unix_ms"`
	Session        uint64   `json:"session"`
	ParticipantIDs []string `json:"participant_ids"`
}

// UploadLease keeps a recording from being finished.
type UploadLease struct {
	// ProcessID selects the lease for RenewUploads. It is empty after the last object.
	ProcessID   string
	Duration    time.Duration
	IsCapturing bool
}

// RegisterUpload creates the recording of upload if necessary, adds its participants, and replaces its lease.
func (t *Tables) RegisterUpload(ctx context.Context, upload *Upload, lease UploadLease) error {
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) (err error) {
		executeStatement := func(statement string, arguments ...any) {
			if err == nil {
				_, err = transaction.ExecContext(ctx, statement, append([]any{upload.RecordingID}, arguments...)...)
			}
		}
		executeStatement("INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms) VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
			upload.MeetingID, upload.LessonID, upload.StartUnixMs)
		for _, participantID := range upload.ParticipantIDs {
			executeStatement("INSERT INTO recording_participants VALUES ($1, $2) ON CONFLICT DO NOTHING", participantID)
		}
		executeStatement("INSERT INTO recording_uploads VALUES ($1, $2, $3, $4, "+t.database.FormatUnixMs()+` + $5) ON CONFLICT (recording_id, session)
			DO UPDATE SET process_id = excluded.process_id, is_capturing = excluded.is_capturing, expiry_ms = excluded.expiry_ms`,
			int64(upload.Session), lease.ProcessID, convertFlag(lease.IsCapturing), lease.Duration.Milliseconds())
		return err
	})
}

// RenewUploads makes all leases of a process expire after duration.
func (t *Tables) RenewUploads(ctx context.Context, processID string, duration time.Duration) error {
	_, err := t.database.ExecuteStatement(ctx, "UPDATE recording_uploads SET expiry_ms = "+t.database.FormatUnixMs()+" + $2 WHERE process_id = $1", processID, duration.Milliseconds())
	return err
}

// DueRecording is a recording whose objects have changed, and whose leases have all expired.
type DueRecording struct {
	ID, MeetingID         string
	LessonID, StartUnixMs int64
	IsDeleted             bool
	// lastExpiryUnixMs separates the listed leases from those that are registered or renewed afterwards.
	lastExpiryUnixMs int64
}

// ListDueRecordings returns up to limit recordings, starting with the one that has been due longest.
func (t *Tables) ListDueRecordings(ctx context.Context, limit int) ([]DueRecording, error) {
	return database.QueryRows(ctx, t.database, func(r *DueRecording) []any {
		return []any{&r.ID, &r.MeetingID, &r.LessonID, &r.StartUnixMs, &r.IsDeleted, &r.lastExpiryUnixMs}
	}, `SELECT recording_id, meeting_id, lesson_id, start_ms, state = 'deleted', last_expiry_ms
		FROM (SELECT recording_id, max(expiry_ms) AS last_expiry_ms FROM recording_uploads GROUP BY recording_id) AS uploads JOIN recordings USING (recording_id)
		WHERE last_expiry_ms < `+t.database.FormatUnixMs()+" ORDER BY last_expiry_ms LIMIT $1", limit)
}

// PostponeRecording makes a recording due again after delay.
func (t *Tables) PostponeRecording(ctx context.Context, recordingID string, delay time.Duration) error {
	_, err := t.database.ExecuteStatement(ctx, "INSERT INTO recording_uploads VALUES ($1, 0, '', 0, "+t.database.FormatUnixMs()+
		" + $2) ON CONFLICT (recording_id, session) DO UPDATE SET expiry_ms = excluded.expiry_ms", recordingID, delay.Milliseconds())
	return err
}

// FinishRecording stores the State, DurationMs, ByteCount, GapCount and IndexName of result, unless the recording is deleted.
// A change of the state is queued for the webhook.
func (t *Tables) FinishRecording(ctx context.Context, due *DueRecording, result *Recording, clusterTime time.Time) error {
	return t.runExclusively(ctx, func(transaction *database.Transaction) error {
		previousState, err := database.QueryValue[RecordingState](ctx, transaction, "UPDATE recordings SET state = state WHERE recording_id = $1 RETURNING state", due.ID)
		if err != nil || previousState == "deleted" && !due.IsDeleted {
			// The recording stays due, so that its objects are deleted.
			return err
		}
		if _, err := transaction.ExecContext(ctx, "DELETE FROM recording_uploads WHERE recording_id = $1 AND expiry_ms <= $2", due.ID, due.lastExpiryUnixMs); err != nil {
			return err
		}
		if due.IsDeleted {
			_, err := transaction.ExecContext(ctx, "DELETE FROM recording_participants WHERE recording_id = $1", due.ID)
			return err
		}
		_, err = transaction.ExecContext(ctx, "UPDATE recordings SET state = $2, duration_ms = $3, byte_count = $4, gap_count = $5, index_name = $6, recorded_ms = $7 WHERE recording_id = $1",
			due.ID, string(result.State), result.DurationMs, result.ByteCount, result.GapCount, result.IndexName, clusterTime.UnixMilli())
		if err != nil || previousState == result.State {
			return err
		}
		return queueRecordingEvent(ctx, transaction, due, result.State, clusterTime)
	})
}

func queueRecordingEvent(ctx context.Context, transaction *database.Transaction, due *DueRecording, state RecordingState, clusterTime time.Time) error {
	event := events.Event{
		ID: fmt.Sprintf("%s/%s/%d", due.MeetingID, due.ID, due.lastExpiryUnixMs), Kind: roster.EventKind("recording_" + state),
		Time: time.Now().UTC().Truncate(time.Millisecond), MeetingID: due.MeetingID, LessonID: due.LessonID, RecordingID: due.ID,
	}
	encoded, err := json.Marshal(event)
	if err != nil {
		return err
	}
	queued := Batch{webhookRows: [][]any{{nil, event.Time.UnixMilli(), int64(0), event.ID, "", "", string(encoded)}}}
	return queued.writeWebhookRows(ctx, transaction, clusterTime.UnixMilli())
}
