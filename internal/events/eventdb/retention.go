package eventdb

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

const (
	// These bound the time for which one deletion delays insertions.
	maxDeletedLessonCount = 100
	maxDeletedEventCount  = 5000
)

// lessonTables have the columns meeting_id and lesson_id. Their rows expire with the lesson.
var lessonTables = []string{"open_sessions", "ended_sessions", "quality_summaries", "captions"}

// RetentionKind names a setting of the whole cluster. No cluster file has it, because one stale file would delete data.
type RetentionKind string

const (
	// HistoryRetention applies to a lesson after its last join or leave, and to an audit event.
	HistoryRetention RetentionKind = "retention"
	// RecordingRetention applies to a recording after it is finished.
	RecordingRetention RetentionKind = "recording_retention"
)

// ReadRetention returns how long the cluster keeps the data of kind.
func (t *Tables) ReadRetention(ctx context.Context, kind RetentionKind) (time.Duration, error) {
	seconds, err := database.QueryValue[int64](ctx, t.database, "SELECT "+string(kind)+"_seconds FROM history_settings")
	return time.Duration(seconds) * time.Second, err
}

// SetRetention changes the result of ReadRetention in this database alone. A cluster's retention is set by a record with GetAction.
func (t *Tables) SetRetention(ctx context.Context, kind RetentionKind, retention time.Duration) error {
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error { return kind.storeRetention(ctx, transaction, retention) })
}

func (k RetentionKind) storeRetention(ctx context.Context, transaction *database.Transaction, retention time.Duration) error {
	_, err := transaction.ExecContext(ctx, "UPDATE history_settings SET "+string(k)+"_seconds = $1", int64(retention.Seconds()))
	return err
}

// GetAction returns the audit action that sets the retention of kind to the duration after its colon.
func (k RetentionKind) GetAction() string { return "set_" + string(k) }

// RetentionChange describes an audit record with GetAction.
type RetentionChange struct {
	CommitOrder int64
	Retention   time.Duration
}

// ReadRetentionChange returns the newest change of kind in the audit log, or the zero value.
func (t *Tables) ReadRetentionChange(ctx context.Context, kind RetentionKind) (RetentionChange, error) {
	return kind.readLastChange(ctx, t.database)
}

// ReadFleetCommitOrder returns the commit order of the newest record in the fleet's audit log, or 0.
func (t *Tables) ReadFleetCommitOrder(ctx context.Context) (int64, error) {
	return database.QueryValue[int64](ctx, t.database, "SELECT coalesce(max(commit_order), 0) FROM audit_events WHERE meeting_id = $1", events.FleetID)
}

func (k RetentionKind) readLastChange(ctx context.Context, querier database.Querier) (change RetentionChange, err error) {
	prefix := k.GetAction() + ":"
	actions, err := database.QueryRows(ctx, querier, func(action *string) []any { return []any{action, &change.CommitOrder} },
		"SELECT action, commit_order FROM audit_events WHERE meeting_id = $1 AND substr(action, 1, length($2)) = $2 ORDER BY commit_order DESC LIMIT 1", events.FleetID, prefix)
	if err == nil && len(actions) > 0 {
		change.Retention, err = time.ParseDuration(strings.TrimPrefix(actions[0], prefix))
	}
	return change, err
}

// ExtendRetention repeats a change that the database has lost. It has no effect if the retention is
// at least as long, or if known is no longer the result of ReadRetentionChange.
func (t *Tables) ExtendRetention(ctx context.Context, kind RetentionKind, known RetentionChange, retention time.Duration) error {
	// This read needs no space on the disk.
	if current, err := t.ReadRetention(ctx, kind); err != nil || current >= retention.Truncate(time.Second) {
		return err
	}
	return t.runExclusively(ctx, func(transaction *database.Transaction) error {
		if last, err := kind.readLastChange(ctx, transaction); err != nil || last != known {
			return err
		}
		return kind.storeRetention(ctx, transaction, retention)
	})
}

// applyRetentions follows the insertion of inserted into the audit log. A scan inserts the records in any order, so the log's newest one applies.
func applyRetentions(ctx context.Context, transaction *database.Transaction, inserted []events.StoredEvent) error {
	for _, kind := range []RetentionKind{HistoryRetention, RecordingRetention} {
		prefix := kind.GetAction() + ":"
		if !slices.ContainsFunc(inserted, func(event events.StoredEvent) bool {
			return event.RosterKey == events.FleetID && strings.HasPrefix(event.Detail, prefix)
		}) {
			continue
		}
		change, err := kind.readLastChange(ctx, transaction)
		if err == nil && change.Retention != 0 {
			err = kind.storeRetention(ctx, transaction, change.Retention)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DeleteBefore deletes a bounded number of the ended lessons and audit events that were recorded before horizon, and returns that number.
func (t *Tables) DeleteBefore(ctx context.Context, horizon time.Time) (deletedCount int64, err error) {
	err = t.runExclusively(ctx, func(transaction *database.Transaction) error {
		deletedCount, err = deleteRowsBefore(ctx, transaction, horizon)
		return err
	})
	if err != nil {
		return 0, err
	}
	return deletedCount, nil
}

func deleteRowsBefore(ctx context.Context, transaction *database.Transaction, horizon time.Time) (deletedCount int64, _ error) {
	lessons, err := database.QueryRows(ctx, transaction, func(key *lessonKey) []any { return []any{&key.meetingID, &key.lessonID} },
		`SELECT meeting_id, lesson_id FROM lessons WHERE recorded_ms < $1 AND NOT EXISTS (
			SELECT 1 FROM open_sessions WHERE meeting_id = lessons.meeting_id AND lesson_id = lessons.lesson_id) ORDER BY recorded_ms LIMIT $2`, horizon.UnixMilli(), maxDeletedLessonCount)
	var keys [][]any
	for _, lesson := range lessons {
		keys = append(keys, []any{lesson.meetingID, lesson.lessonID})
	}
	for _, table := range append([]string{"lessons"}, lessonTables...) {
		err = cmp.Or(err, transaction.ExecuteForRows(ctx, "meeting_id, lesson_id", keys, "DELETE FROM "+table+" WHERE (meeting_id, lesson_id) IN (SELECT * FROM input)"))
	}
	eventCount, deleteErr := transaction.ExecuteStatement(ctx, "DELETE FROM audit_events WHERE ("+auditKeyColumns+") IN (SELECT "+auditKeyColumns+
		" FROM audit_events WHERE recorded_ms < $1 ORDER BY recorded_ms LIMIT $2)", horizon.UnixMilli(), maxDeletedEventCount)
	return int64(len(lessons)) + eventCount, cmp.Or(err, deleteErr)
}
