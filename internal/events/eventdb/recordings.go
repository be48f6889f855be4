package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
)

// RecordingState is the stage of a stored recording.
type RecordingState string

// The recording states.
const (
	// RecordingCapturing means that a recorder has lately confirmed that it captures, and that the recording has not ended.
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
	// AttendeeCount counts the participants in the attendance of the recording's lesson.
	AttendeeCount int `json:"-"`
}

// IsFinished reports whether the recording has ended and has been indexed.
func (r *Recording) IsFinished() bool { return r.State == RecordingReady || r.State == RecordingFailed }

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
	return queryRecordings(ctx, t.database, condition, arguments...)
}

// FindRecording returns the recording with recordingID, or nil.
func (t *Tables) FindRecording(ctx context.Context, recordingID string) (*Recording, error) {
	recordings, err := queryRecordings(ctx, t.database, "recording_id = $1", recordingID)
	if err != nil || len(recordings) == 0 {
		return nil, err
	}
	return &recordings[0], nil
}

// timedQuerier is a database.Database or a database.Transaction.
type timedQuerier interface {
	database.Querier
	FormatUnixMs() string
}

func queryRecordings(ctx context.Context, querier timedQuerier, condition string, arguments ...any) ([]Recording, error) {
	type row struct {
		Recording
		startUnixMs  int64
		metadataJSON []byte
		isCapturing  bool
	}
	rows, err := database.QueryRows(ctx, querier, func(r *row) []any {
		return []any{&r.ID, &r.MeetingID, &r.LessonID, &r.startUnixMs, &r.State, &r.DurationMs, &r.ByteCount, &r.GapCount, &r.IndexName, &r.IsPublished, &r.metadataJSON, &r.isCapturing, &r.AttendeeCount}
	}, `SELECT recording_id, meeting_id, lesson_id, start_ms, state, duration_ms, byte_count, gap_count, index_name, is_published = 1, metadata_json,
		EXISTS (SELECT 1 FROM recording_uploads WHERE recording_id = recordings.recording_id AND is_capturing = 1 AND expiry_ms > `+querier.FormatUnixMs()+`)
			AND NOT EXISTS (SELECT 1 FROM recording_changes WHERE recording_id = recordings.recording_id AND status = ''),
		coalesce((SELECT `+participantCountColumn+` FROM lessons AS lesson WHERE meeting_id = recordings.meeting_id AND lesson_id = recordings.lesson_id), 0)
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

// ListUnfinishedRecordings returns the unfinished recordings of the lessons that a participant has attended. Their participants may be unknown yet.
func (t *Tables) ListUnfinishedRecordings(ctx context.Context, participantID string) ([]Recording, error) {
	return queryRecordings(ctx, t.database, `recording_id IN (SELECT recording_id FROM recording_uploads) AND (meeting_id, lesson_id) IN (
		SELECT meeting_id, lesson_id FROM open_sessions WHERE participant_id = $1 UNION SELECT meeting_id, lesson_id FROM ended_sessions WHERE participant_id = $1)
		ORDER BY meeting_id, start_ms`, participantID)
}

// RecordingUpdate changes the fields that are set.
type RecordingUpdate struct {
	IsPublished *bool `json:"published"`
	// Metadata is merged with the stored entries. An empty value deletes its key.
	Metadata map[string]string `json:"metadata"`
}

// ApplyTo changes IsPublished and the entries of Metadata in target.
func (u RecordingUpdate) ApplyTo(target *Recording) {
	if u.IsPublished != nil {
		target.IsPublished = *u.IsPublished
	}
	maps.Copy(target.Metadata, u.Metadata)
	maps.DeleteFunc(target.Metadata, func(_, value string) bool { return value == "" })
}

// DeleteRecording hides an expired recording at once, and makes ListDueRecordings return it for the deletion of its objects.
// Any other deletion is a RecordingCommand, because nothing would repeat it after a failover of the database.
func (t *Tables) DeleteRecording(ctx context.Context, recordingID string) error {
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		return markRecordingDeleted(ctx, transaction, recordingID)
	})
}

func markRecordingDeleted(ctx context.Context, transaction *database.Transaction, recordingID string) error {
	for _, statement := range []string{
		"UPDATE recordings SET state = 'deleted', metadata_json = '{}' WHERE recording_id = $1",
		"DELETE FROM recording_participants WHERE recording_id = $1",
		"INSERT INTO recording_uploads VALUES ($1, 0, '', 0, 0) ON CONFLICT (recording_id, session) DO UPDATE SET expiry_ms = 0",
	} {
		if _, err := transaction.ExecContext(ctx, statement, recordingID); err != nil {
			return err
		}
	}
	return nil
}

// RegisterRecordingDirectory implements storage.DirectoryRegistry.
func (t *Tables) RegisterRecordingDirectory(ctx context.Context, path string, createMarker func() error) error {
	path = database.SanitizeText(path)
	isRegistered, err := database.QueryValue[bool](ctx, t.database, "SELECT EXISTS (SELECT 1 FROM recording_directories WHERE path = $1)", path)
	if err != nil || isRegistered {
		return err
	}
	if err = createMarker(); err == nil {
		_, err = t.database.ExecuteStatement(ctx, "INSERT INTO recording_directories VALUES ($1) ON CONFLICT DO NOTHING", path)
	}
	return err
}

// ListExpiredRecordings returns the IDs of up to limit recordings that were finished before horizon.
func (t *Tables) ListExpiredRecordings(ctx context.Context, horizon time.Time, limit int) ([]string, error) {
	return database.QueryRows(ctx, t.database, func(recordingID *string) []any { return []any{recordingID} },
		"SELECT recording_id FROM recordings WHERE state <> 'deleted' AND recorded_ms > 0 AND recorded_ms < $1 LIMIT $2", horizon.UnixMilli(), limit)
}
