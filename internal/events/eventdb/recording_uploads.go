package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/recording"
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

// GetCallTimeout is database.Database.GetCallTimeout.
func (t *Tables) GetCallTimeout() time.Duration { return t.database.GetCallTimeout() }

// ListOwnerIDs returns recording.Description.OwnerIDs for a node without access to the store.
func (t *Tables) ListOwnerIDs(ctx context.Context) ([]string, error) {
	databaseID, err := t.ReadDatabaseID(ctx)
	cursors, listErr := t.ReadCursors(ctx)
	ownerIDs := []string{databaseID}
	for _, cursor := range cursors {
		ownerIDs = append(ownerIDs, cursor.OutboxID)
	}
	slices.Sort(ownerIDs)
	return slices.Compact(ownerIDs), cmp.Or(err, listErr)
}

// Registration is the state of an upload.
type Registration struct {
	*Upload
	Lease UploadLease
}

// RegisterUploads creates the recording of each upload if necessary, adds its participants, and replaces its lease.
// Its number of round trips is constant.
func (t *Tables) RegisterUploads(ctx context.Context, registrations []Registration) error {
	var recordingRows, participantRows, leaseRows [][]any
	for _, r := range registrations {
		recordingRows = append(recordingRows, []any{r.RecordingID, r.MeetingID, r.LessonID, r.StartUnixMs})
		participantRows = appendParticipantRows(participantRows, r.RecordingID, r.ParticipantIDs)
		leaseRows = append(leaseRows, []any{r.RecordingID, int64(r.Session), r.Lease.ProcessID, convertFlag(r.Lease.IsCapturing), r.Lease.Duration.Milliseconds()})
	}
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		// The first error causes the later ones.
		return cmp.Or(
			insertRecordings(ctx, transaction, recordingRows),
			insertRecordingParticipants(ctx, transaction, participantRows),
			transaction.ExecuteForRows(ctx, "recording_id, session, process_id, is_capturing, duration_ms", leaseRows,
				"INSERT INTO recording_uploads SELECT recording_id, session, process_id, is_capturing, "+transaction.FormatUnixMs()+` + duration_ms FROM input WHERE true
				ON CONFLICT (recording_id, session) DO UPDATE SET process_id = excluded.process_id, is_capturing = excluded.is_capturing, expiry_ms = excluded.expiry_ms`),
		)
	})
}

// sortByTexts orders rows by their first two values. One order for all writers avoids deadlocks.
func sortByTexts(rows [][]any) [][]any {
	slices.SortFunc(rows, func(a, b []any) int {
		return cmp.Or(cmp.Compare(a[0].(string), b[0].(string)), cmp.Compare(a[1].(string), b[1].(string)))
	})
	return rows
}

// insertRecordings takes the values of recordingKeyColumns.
func insertRecordings(ctx context.Context, transaction *database.Transaction, rows [][]any) error {
	return transaction.InsertRows(ctx, "recordings", recordingKeyColumns, sortByTexts(rows))
}

func appendParticipantRows(rows [][]any, recordingID string, participantIDs []string) [][]any {
	for _, participantID := range participantIDs {
		rows = append(rows, []any{recordingID, participantID})
	}
	return rows
}

func insertRecordingParticipants(ctx context.Context, transaction *database.Transaction, rows [][]any) error {
	return transaction.InsertRows(ctx, "recording_participants", "recording_id, participant_id", sortByTexts(rows))
}

// AdoptRecording makes a recording due. If the database lacks it, it is added as unpublished, because its publication is unknown.
// So is one of which the database has only updates. FinishRecording applies those again.
func (t *Tables) AdoptRecording(ctx context.Context, recordingID string, description *recording.Description) error {
	var changeRows [][]any
	for _, change := range description.Changes {
		changeRows = append(changeRows, []any{recordingID, int64(change.RosterVersion), change.UnixMs, string(change.Status)})
	}
	return t.runExclusively(ctx, func(transaction *database.Transaction) error {
		_, err := transaction.ExecContext(ctx, `UPDATE recordings SET is_published = 0 WHERE recording_id = $1 AND state = 'pending'
			AND NOT EXISTS (SELECT 1 FROM recording_uploads WHERE recording_id = $1)`, recordingID)
		return cmp.Or(
			err,
			transaction.InsertRows(ctx, "recordings", recordingKeyColumns+", is_published",
				[][]any{{recordingID, description.MeetingID, description.LessonID, description.StartUnixMs, convertFlag(false)}}),
			transaction.InsertRows(ctx, "recording_changes", recordingChangeColumns, changeRows),
			setDueTimes(ctx, transaction, [][]any{{recordingID, int64(0)}}),
		)
	})
}

// RenewUploads makes all leases of a process expire after duration.
func (t *Tables) RenewUploads(ctx context.Context, processID string, duration time.Duration) error {
	_, err := t.database.ExecuteStatement(ctx, "UPDATE recording_uploads SET expiry_ms = "+t.database.FormatUnixMs()+" + $2 WHERE process_id = $1", processID, duration.Milliseconds())
	return err
}

// DueRecording is a recording whose objects or status have changed, and whose leases have all expired.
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
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		return setDueTimes(ctx, transaction, [][]any{{recordingID, delay.Milliseconds()}})
	})
}

// setDueTimes takes rows of a recording ID and a delay in milliseconds.
func setDueTimes(ctx context.Context, transaction *database.Transaction, rows [][]any) error {
	return transaction.ExecuteForRows(ctx, "recording_id, delay_ms", rows, "INSERT INTO recording_uploads SELECT recording_id, 0, '', 0, "+transaction.FormatUnixMs()+
		" + delay_ms FROM input WHERE true ON CONFLICT (recording_id, session) DO UPDATE SET expiry_ms = excluded.expiry_ms")
}

// FinishDeletion follows the deletion of a recording's objects.
func (t *Tables) FinishDeletion(ctx context.Context, due *DueRecording) error {
	return t.runExclusively(ctx, func(transaction *database.Transaction) error {
		_, participantsErr := transaction.ExecContext(ctx, "DELETE FROM recording_participants WHERE recording_id = $1", due.ID)
		_, changesErr := transaction.ExecContext(ctx, "DELETE FROM recording_changes WHERE recording_id = $1", due.ID)
		_, updatesErr := transaction.ExecContext(ctx, "DELETE FROM recording_updates WHERE meeting_id = $1 AND lesson_id = $2 AND recording_id = $3", due.MeetingID, due.LessonID, due.ID)
		return cmp.Or(participantsErr, changesErr, updatesErr, deleteExpiredLeases(ctx, transaction, due))
	})
}

func deleteExpiredLeases(ctx context.Context, transaction *database.Transaction, due *DueRecording) error {
	_, err := transaction.ExecContext(ctx, "DELETE FROM recording_uploads WHERE recording_id = $1 AND expiry_ms <= $2", due.ID, due.lastExpiryUnixMs)
	return err
}

// FinishRecording stores the State, DurationMs, ByteCount, GapCount and IndexName of result, and adds participantIDs, unless the
// recording is deleted or an erasure covers it. It then stays due, so that its objects are deleted. A new state or index is queued for the webhook.
func (t *Tables) FinishRecording(ctx context.Context, due *DueRecording, result *Recording, participantIDs []string, clusterTime time.Time) error {
	return t.runExclusively(ctx, func(transaction *database.Transaction) error {
		// This locks the row.
		previous, err := database.QueryRows(ctx, transaction, func(r *Recording) []any { return []any{&r.State, &r.IndexName} },
			"UPDATE recordings SET state = state WHERE recording_id = $1 AND state <> 'deleted' RETURNING state, index_name", due.ID)
		if err != nil || len(previous) == 0 {
			return err
		}
		if err := insertRecordingParticipants(ctx, transaction, appendParticipantRows(nil, due.ID, participantIDs)); err != nil {
			return err
		}
		if isErased, err := deleteErasedRecordings(ctx, transaction, "recording_id = $1", due.ID); err != nil || isErased {
			return err
		}
		// An update of the whole lesson may have preceded the recording's row.
		err = cmp.Or(applyRecordingUpdates(ctx, transaction, lessonKey{due.MeetingID, due.LessonID}, titleUpdateVersion), deleteExpiredLeases(ctx, transaction, due))
		if err != nil || previous[0].State == result.State && previous[0].IndexName == result.IndexName {
			return err
		}
		_, err = transaction.ExecContext(ctx, "UPDATE recordings SET state = $2, duration_ms = $3, byte_count = $4, gap_count = $5, index_name = $6, recorded_ms = $7 WHERE recording_id = $1",
			due.ID, string(result.State), result.DurationMs, result.ByteCount, result.GapCount, result.IndexName, clusterTime.UnixMilli())
		if err != nil {
			return err
		}
		return queueRecordingEvent(ctx, transaction, due, result, clusterTime)
	})
}

// queueRecordingEvent derives the event's ID from result, so that it is the same if a failover of the database repeats the event.
func queueRecordingEvent(ctx context.Context, transaction *database.Transaction, due *DueRecording, result *Recording, clusterTime time.Time) error {
	event := events.Event{
		ID: fmt.Sprintf("%s/%s/%d", due.MeetingID, due.ID, crc32.ChecksumIEEE([]byte(result.IndexName))), Kind: roster.EventKind("recording_" + result.State),
		Time: time.Now().UTC().Truncate(time.Millisecond), MeetingID: due.MeetingID, LessonID: due.LessonID, RecordingID: due.ID,
	}
	encoded, err := json.Marshal(event)
	if err != nil {
		return err
	}
	queued := Batch{webhookRows: [][]any{{nil, event.Time.UnixMilli(), int64(0), event.ID, "", "", string(encoded)}}}
	return queued.writeWebhookRows(ctx, transaction, clusterTime.UnixMilli())
}
