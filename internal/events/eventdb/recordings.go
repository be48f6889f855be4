package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
)

// RecordingState is the stage of a stored recording.
type RecordingState string

// The recording states.
const (
	// RecordingCapturing means that a recorder has lately confirmed that it captures.
	RecordingCapturing RecordingState = "recording"
	// RecordingPending covers a pause, the wait for a recorder and the last uploads.
	RecordingPending RecordingState = "pending"
	RecordingReady   RecordingState = "ready"
	// RecordingFailed means that the recording has ended without any media.
	RecordingFailed RecordingState = "failed"
)

// Recording describes a recording. Its duration and counts are zero until it is ready.
type Recording struct {
	ID         string         `json:"id"`
	MeetingID  string         `json:"meeting_id"`
	LessonID   int64          `json:"lesson_id"`
	StartTime  time.Time      `json:"start_time"`
	State      RecordingState `json:"state"`
	DurationMs int64          `json:"duration_ms"`
	ByteCount  int64          `json:"size_bytes"`
	// GapCount counts the gaps that failures have caused.
	GapCount int `json:"gap_count"`
	// IsPublished is false while no link plays the recording.
	IsPublished bool              `json:"published"`
	Metadata    map[string]string `json:"metadata"`
	IndexName   string            `json:"-"`
}

// RecordingPosition orders recordings.
type RecordingPosition struct {
	MeetingID   string
	StartUnixMs int64
	ID          string
}

// GetPosition returns the position of r in the result of ListRecordings.
func (r *Recording) GetPosition() RecordingPosition {
	return RecordingPosition{r.MeetingID, r.StartTime.UnixMilli(), r.ID}
}

// convertFlag returns the stored form of a boolean, which both engines import from each other.
func convertFlag(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}

// ListRecordings returns up to limit recordings after a position, which may be nil. filter.ParticipantID selects those with that participant's media.
func (t *Tables) ListRecordings(ctx context.Context, filter Filter, after *RecordingPosition, limit int) ([]Recording, error) {
	var arguments queryArguments
	condition := filter.formatCondition(&arguments, "start_ms") + " AND (" + strings.Join(filter.listPrefixConditions(&arguments, ""), " OR ") + ")"
	if filter.ParticipantID != "" {
		condition += arguments.bindValues(" AND recording_id IN (SELECT recording_id FROM recording_participants WHERE participant_id = %s)", filter.ParticipantID)
	}
	if after != nil {
		condition += arguments.bindValues(" AND (meeting_id, start_ms, recording_id) > (%s, %s, %s)", after.MeetingID, after.StartUnixMs, after.ID)
	}
	condition += arguments.bindValues(" ORDER BY meeting_id, start_ms, recording_id LIMIT %s", limit)
	return t.queryRecordings(ctx, t.database, condition, arguments...)
}

// FindRecording returns the recording with recordingID, or nil.
func (t *Tables) FindRecording(ctx context.Context, recordingID string) (*Recording, error) {
	return t.findRecording(ctx, t.database, recordingID)
}

func (t *Tables) findRecording(ctx context.Context, querier database.Querier, recordingID string) (*Recording, error) {
	recordings, err := t.queryRecordings(ctx, querier, "recording_id = $1", recordingID)
	if err != nil || len(recordings) == 0 {
		return nil, err
	}
	return &recordings[0], nil
}

func (t *Tables) queryRecordings(ctx context.Context, querier database.Querier, condition string, arguments ...any) ([]Recording, error) {
	type row struct {
		Recording
		startUnixMs  int64
		metadataJSON []byte
		isCapturing  bool
	}
	rows, err := database.QueryRows(ctx, querier, func(r *row) []any {
		return []any{&r.ID, &r.MeetingID, &r.LessonID, &r.startUnixMs, &r.State, &r.DurationMs, &r.ByteCount, &r.GapCount, &r.IndexName, &r.IsPublished, &r.metadataJSON, &r.isCapturing}
	}, `SELECT recording_id, meeting_id, lesson_id, start_ms, state, duration_ms, byte_count, gap_count, index_name, is_published = 1, metadata_json,
		EXISTS (SELECT 1 FROM recording_uploads WHERE recording_id = recordings.recording_id AND is_capturing = 1 AND expiry_ms > `+t.database.FormatUnixMs()+`)
		FROM recordings WHERE state <> 'deleted' AND `+condition, arguments...)
	recordings := make([]Recording, len(rows))
	for index, r := range rows {
		if r.isCapturing {
			r.State = RecordingCapturing
		}
		r.StartTime, err = time.UnixMilli(r.startUnixMs).UTC(), cmp.Or(err, json.Unmarshal(r.metadataJSON, &r.Metadata))
		recordings[index] = r.Recording
	}
	return recordings, err
}

// UpdateRecording stores the changes of edit to IsPublished and Metadata. It returns nil for an unknown recording.
func (t *Tables) UpdateRecording(ctx context.Context, recordingID string, edit func(*Recording) error) (recording *Recording, _ error) {
	err := t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		// This locks the row.
		_, err := transaction.ExecContext(ctx, "UPDATE recordings SET state = state WHERE recording_id = $1", recordingID)
		if err == nil {
			recording, err = t.findRecording(ctx, transaction, recordingID)
		}
		if recording == nil {
			return err
		}
		if err := edit(recording); err != nil {
			return err
		}
		metadataJSON, encodeErr := json.Marshal(recording.Metadata)
		_, err = transaction.ExecContext(ctx, "UPDATE recordings SET is_published = $2, metadata_json = $3 WHERE recording_id = $1", recordingID, convertFlag(recording.IsPublished), string(metadataJSON))
		return errors.Join(encodeErr, err)
	})
	return recording, err
}

// DeleteRecording hides a recording at once, and makes ListDueRecordings return it for the deletion of its objects.
func (t *Tables) DeleteRecording(ctx context.Context, recordingID string) error {
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		for _, statement := range []string{
			"UPDATE recordings SET state = 'deleted', metadata_json = '{}' WHERE recording_id = $1",
			"DELETE FROM recording_participants WHERE recording_id = $1",
			"INSERT INTO recording_uploads VALUES ($1, 0, '', 0, 0) ON CONFLICT DO NOTHING",
		} {
			if _, err := transaction.ExecContext(ctx, statement, recordingID); err != nil {
				return err
			}
		}
		return nil
	})
}

// ListExpiredRecordings returns the IDs of up to limit recordings that were finished before horizon.
func (t *Tables) ListExpiredRecordings(ctx context.Context, horizon time.Time, limit int) ([]string, error) {
	return database.QueryRows(ctx, t.database, func(recordingID *string) []any { return []any{recordingID} },
		"SELECT recording_id FROM recordings WHERE state <> 'deleted' AND recorded_ms > 0 AND recorded_ms < $1 LIMIT $2", horizon.UnixMilli(), limit)
}
