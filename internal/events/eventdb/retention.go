package eventdb

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
)

const (
	// ActionErase is the audit action of an erasure. Its record keeps the participant ID, so that it can be repeated after a restore.
	ActionErase = "erase_participant"
	// ErasedID replaces a participant ID in the audit logs. It is not a valid ID.
	ErasedID = "(erased)"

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

// SetRetention changes the result of ReadRetention.
func (t *Tables) SetRetention(ctx context.Context, kind RetentionKind, retention time.Duration) error {
	_, err := t.database.ExecuteStatement(ctx, "UPDATE history_settings SET "+string(kind)+"_seconds = $1", int64(retention.Seconds()))
	return err
}

// DeleteBefore deletes a bounded number of the ended lessons and audit events that were recorded before horizon, and returns that number.
func (t *Tables) DeleteBefore(ctx context.Context, horizon time.Time) (deletedCount int64, err error) {
	err = t.runExclusively(ctx, func(transaction *database.Transaction) error {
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
		deletedCount = int64(len(lessons)) + eventCount
		return cmp.Or(err, deleteErr)
	})
	if err != nil {
		return 0, err
	}
	return deletedCount, nil
}

// EraseParticipant deletes a participant's sessions, captions and webhook events, and removes the ID and name from the audit logs.
// It returns the number of changed rows. After an error, a repetition completes it.
func (t *Tables) EraseParticipant(ctx context.Context, participantID string) (rowCount int64, _ error) {
	const deleteEvents, deleteRows = "DELETE FROM %s WHERE participant_id = $1 OR actor_id = $1", "DELETE FROM %s WHERE participant_id = $1"
	// An insertion that has found an open session must commit first. Later ones omit that session's leave.
	err := t.runExclusively(ctx, func(transaction *database.Transaction) (err error) {
		rowCount, err = transaction.ExecuteStatement(ctx, fmt.Sprintf(deleteRows, "open_sessions"), participantID)
		return err
	})
	executeStatement := func(statement string) {
		if err == nil {
			var changedCount int64
			changedCount, err = t.database.ExecuteStatement(ctx, statement, participantID)
			rowCount += changedCount
		}
	}
	executeStatement("UPDATE audit_events SET participant_id = '" + ErasedID + "', name = '' WHERE participant_id = $1 AND action <> '" + ActionErase + "'")
	executeStatement("UPDATE audit_events SET actor_id = '" + ErasedID + "' WHERE actor_id = $1")
	executeStatement(fmt.Sprintf(deleteRows, "captions"))
	executeStatement("UPDATE captions SET actor_id = '" + ErasedID + "' WHERE actor_id = $1")
	// A write to derivedTable needs a row in sourceTable, and may have read that row before its deletion.
	for _, deletion := range []struct{ template, sourceTable, derivedTable string }{
		{deleteEvents, "webhook_events", "rejected_events"},
		{deleteRows, "ended_sessions", "quality_summaries"},
	} {
		executeStatement(fmt.Sprintf(deletion.template, deletion.sourceTable))
		if err == nil {
			err = t.database.WaitForWriters(ctx, deletion.derivedTable)
		}
		executeStatement(fmt.Sprintf(deletion.template, deletion.derivedTable))
	}
	return rowCount, err
}
