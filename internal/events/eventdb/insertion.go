package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	sessionKeyColumns = "meeting_id, joined_ms, participant_id, lesson_id"
	auditKeyColumns   = "meeting_id, commit_order, roster_key, event_index"
	// webhookIDColumn is the index of event_id in a row of Batch.webhookRows.
	webhookIDColumn = 3

	upsertLesson = `INSERT INTO lessons SELECT * FROM input WHERE true ON CONFLICT (meeting_id, lesson_id) DO UPDATE SET
		first_ms = CASE WHEN excluded.first_ms < lessons.first_ms THEN excluded.first_ms ELSE lessons.first_ms END,
		last_ms = CASE WHEN excluded.last_ms > lessons.last_ms THEN excluded.last_ms ELSE lessons.last_ms END,
		recorded_ms = excluded.recorded_ms`
)

type lessonKey struct {
	meetingID string
	lessonID  int64
}

type sessionKey struct {
	lessonKey
	participantID string
	joinedMs      int64
}

func getSessionKey(event *events.StoredEvent) sessionKey {
	return sessionKey{lessonKey{event.GetMeetingID(), event.LessonID}, event.ParticipantID, event.JoinUnixMs}
}

// listValues returns the values of sessionKeyColumns, followed by others.
func (k sessionKey) listValues(others ...any) []any {
	return append([]any{k.meetingID, k.joinedMs, k.participantID, k.lessonID}, others...)
}

type interval struct{ firstMs, lastMs int64 }

// Batch has the row changes of one transaction. They lack the values from the cursor, so one Batch can be built while another is inserted.
type Batch struct {
	events []events.StoredEvent
	// joinVersions has the column join_version of the sessions that begin in it.
	joinVersions map[sessionKey]int64
	// openedRows has the sessions that begin and do not end in it.
	openedRows                           map[sessionKey][]any
	lessons                              map[lessonKey]interval
	endedRows                            map[SessionPosition][]any
	closedKeys, auditRows, retractedKeys [][]any
	captionRows                          [][]any
	recordings                           recordingBatch
	// webhookRows start with a sequence number, which is nil until writeWebhookRows assigns the next one.
	webhookRows [][]any
}

// NewBatch returns the Batch for stored, in which the events of one roster must be in commit order. It can be inserted once.
func NewBatch(stored []events.StoredEvent) (*Batch, error) {
	batch := &Batch{events: stored, joinVersions: map[sessionKey]int64{}, openedRows: map[sessionKey][]any{}, endedRows: map[SessionPosition][]any{}, lessons: map[lessonKey]interval{}}
	for index := range stored {
		if err := batch.addEvent(&stored[index]); err != nil {
			return nil, err
		}
	}
	return batch, nil
}

// CountEvents returns the number of events that NewBatch got.
func (b *Batch) CountEvents() int { return len(b.events) }

// InsertEvents is NewBatch followed by InsertBatches.
func (t *Tables) InsertEvents(ctx context.Context, cursor *Cursor, stored []events.StoredEvent) error {
	batch, err := NewBatch(stored)
	if err != nil {
		return err
	}
	_, err = t.InsertBatches(ctx, []Insertion{{Cursor: cursor, Batch: batch}})
	return err
}

// Insertion is a Batch with the cursor of its outbox after it.
type Insertion struct {
	Cursor *Cursor
	Batch  *Batch
	// PeakUnixMs is the store's peak time, to which a slow clock can return at once.
	PeakUnixMs int64
}

// InsertBatches commits the batches and cursors of different outboxes together, in as many round trips as one of them needs. The retention counts
// from the latest Cursor.Inserted.UnixMs or PeakUnixMs. Inserting events again, up to the newest, changes nothing. Of several batches, each can be inserted again.
// It returns database.Transaction.GetBulkDuration.
func (t *Tables) InsertBatches(ctx context.Context, insertions []Insertion) (bulkDuration time.Duration, _ error) {
	var cursors []*Cursor
	var stored []events.StoredEvent
	var recordedMs int64
	outboxIDs := map[sessionKey]string{}
	for _, insertion := range insertions {
		cursors, stored = append(cursors, insertion.Cursor), append(stored, insertion.Batch.events...)
		recordedMs = max(recordedMs, insertion.Cursor.Inserted.UnixMs, insertion.PeakUnixMs)
		for key := range insertion.Batch.openedRows {
			outboxIDs[key] = insertion.Cursor.OutboxID
		}
	}
	err := t.commitWithCursors(ctx, cursors, func(transaction *database.Transaction) error {
		anonymized, err := applyErasures(ctx, transaction, stored)
		if err != nil {
			return err
		}
		batch, remaining := insertions[0].Batch, stored
		if anonymized != nil {
			remaining = anonymized
		}
		remaining, err = omitRepeatedLeaves(ctx, transaction, remaining, slices.ContainsFunc(cursors, (*Cursor).mayLackJoins))
		if err == nil {
			remaining, err = omitSupersededResults(ctx, transaction, remaining)
		}
		if err == nil && (len(insertions) > 1 || anonymized != nil || len(remaining) < len(stored)) {
			batch, err = NewBatch(remaining)
		}
		if err != nil {
			return err
		}
		err = batch.writeRows(ctx, transaction, outboxIDs, recordedMs)
		bulkDuration = transaction.GetBulkDuration()
		return err
	})
	return bulkDuration, err
}

// appendColumn appends value to each of rows.
func appendColumn(rows [][]any, value any) [][]any {
	for index := range rows {
		rows[index] = append(rows[index], value)
	}
	return rows
}

func (b *Batch) addEvent(event *events.StoredEvent) error {
	switch {
	case event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_WEBHOOK_IMPORT:
	case event.Kind == roster.EventRecording:
		return b.recordings.addChange(event)
	case event.Kind == KindRecordingCommand:
		return b.recordings.addCommand(event)
	case event.Kind == roster.EventCaption:
		if event.ParticipantID != ErasedID {
			b.captionRows = append(b.captionRows, buildCaptionRow(event))
			b.recordings.addCaption(event)
		}
		return nil
	case event.Kind == roster.EventJoined || event.Kind == roster.EventLeft:
		b.addSessionEvent(event)
	default:
		b.addAuditEvent(event)
	}
	if event.Kind == events.KindChanged || event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_LOG_IMPORT || event.ParticipantID == ErasedID || event.ActorID == ErasedID {
		return nil
	}
	described := events.DescribeEvent(event)
	encoded, err := json.Marshal(described)
	row := []any{nil, event.UnixMs, int64(event.RosterVersion), described.ID, database.SanitizeText(event.ParticipantID), event.ActorID, string(encoded)}
	if event.DeliveredCount > 0 {
		// The webhook's cursor starts at 0.
		row[0] = 1 - event.DeliveredCount
	}
	b.webhookRows = append(b.webhookRows, row)
	return err
}

func (b *Batch) addSessionEvent(event *events.StoredEvent) {
	// The two times may come from the clocks of two gateways.
	key, name, lastMs := getSessionKey(event), database.SanitizeText(event.Name), max(event.UnixMs, event.JoinUnixMs)
	lesson, isKnown := b.lessons[key.lessonKey]
	if !isKnown {
		lesson = interval{key.joinedMs, lastMs}
	}
	b.lessons[key.lessonKey] = interval{min(lesson.firstMs, key.joinedMs), max(lesson.lastMs, lastMs)}
	if event.ParticipantID == ErasedID {
		return
	}
	if event.Kind == roster.EventJoined {
		b.openedRows[key] = key.listValues(name, string(event.Role), int64(event.RosterVersion))
		if event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT {
			b.joinVersions[key] = int64(event.RosterVersion)
		}
		return
	}
	// A session that ends again after a restore of the store keeps its first end, because both have one key.
	var discriminator int64
	if event.UnixMs == event.JoinUnixMs {
		discriminator = math.MinInt64 + store.GetRevision(event.RosterVersion)<<20 + int64(event.Index)
	}
	delete(b.openedRows, key)
	b.closedKeys = append(b.closedKeys, key.listValues())
	if position := (SessionPosition{key.meetingID, key.joinedMs, key.participantID, key.lessonID, discriminator}); b.endedRows[position] == nil {
		b.endedRows[position] = key.listValues(discriminator, name, string(event.Role), lastMs, event.Detail)
	}
}

func (b *Batch) addAuditEvent(event *events.StoredEvent) {
	commitOrder := int64(event.RosterVersion)
	if event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_LOG_IMPORT {
		// Some have no generation. All are from one line of revisions, and precede every other event.
		commitOrder = store.GetRevision(event.RosterVersion)
	}
	key := []any{event.GetMeetingID(), commitOrder, event.RosterKey, int64(event.Index)}
	row := append(key, int64(event.RosterVersion), event.LessonID, event.UnixMs,
		string(event.Kind), event.Detail, event.ParticipantID, event.Name, string(event.Role), event.ActorID, event.TokenID)
	// A change is recorded before all of its validation.
	for index, value := range row {
		if text, isText := value.(string); isText {
			row[index] = database.SanitizeText(text)
		}
	}
	if event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_RETRACTION {
		b.retractedKeys = append(b.retractedKeys, row[:len(key)])
	} else {
		b.auditRows = append(b.auditRows, row)
	}
}

// writeEndedRows must precede the deletion from open_sessions, which has the join_version of a session that an earlier batch has opened.
func (b *Batch) writeEndedRows(ctx context.Context, transaction *database.Transaction) error {
	const columns = sessionKeyColumns + ", discriminator, name, role, left_ms, end_reason"
	var versionedRows, unversionedRows [][]any
	for position, row := range b.endedRows {
		if version, isKnown := b.joinVersions[sessionKey{lessonKey{position.MeetingID, position.LessonID}, position.ParticipantID, position.JoinUnixMs}]; isKnown {
			versionedRows = append(versionedRows, append(row, version))
		} else {
			unversionedRows = append(unversionedRows, row)
		}
	}
	return cmp.Or(
		transaction.InsertRows(ctx, "ended_sessions", columns+", join_version", versionedRows),
		transaction.ExecuteForRows(ctx, columns, unversionedRows, "INSERT INTO ended_sessions ("+columns+", join_version) "+
			"SELECT *, coalesce((SELECT join_version FROM open_sessions"+matchesInput+"), 0) FROM input WHERE true ON CONFLICT DO NOTHING"))
}

func (b *Batch) writeRows(ctx context.Context, transaction *database.Transaction, outboxIDs map[sessionKey]string, recordedMs int64) error {
	var lessonRows, openedRows [][]any
	for key, row := range b.openedRows {
		openedRows = append(openedRows, append(row, outboxIDs[key], b.joinVersions[key]))
	}
	// Rounding it up keeps most updates of a lesson from changing an indexed column.
	lessonRecordedMs := time.UnixMilli(recordedMs - 1).Truncate(time.Minute).Add(time.Minute).UnixMilli()
	for key, lesson := range b.lessons {
		lessonRows = append(lessonRows, []any{key.meetingID, key.lessonID, lesson.firstMs, lesson.lastMs, lessonRecordedMs})
	}
	// The first error causes the later ones.
	return cmp.Or(
		b.writeEndedRows(ctx, transaction),
		transaction.DeleteRows(ctx, "open_sessions", sessionKeyColumns, b.closedKeys),
		transaction.InsertRows(ctx, "open_sessions", sessionKeyColumns+", name, role, roster_version, outbox_id, join_version", openedRows),
		transaction.ExecuteForRows(ctx, "meeting_id, lesson_id, first_ms, last_ms, recorded_ms", lessonRows, upsertLesson),
		transaction.InsertRows(ctx, "audit_events", auditKeyColumns+
			", roster_version, lesson_id, event_ms, kind, action, participant_id, name, role, actor_id, token_id, recorded_ms", appendColumn(b.auditRows, recordedMs)),
		transaction.DeleteRows(ctx, "audit_events", auditKeyColumns, b.retractedKeys),
		applyRetentions(ctx, transaction, b.events),
		insertCommands(ctx, transaction, b.events),
		transaction.InsertRows(ctx, "captions", captionColumns, b.captionRows),
		b.recordings.writeRows(ctx, transaction),
		b.writeWebhookRows(ctx, transaction, recordedMs),
	)
}

func (b *Batch) writeWebhookRows(ctx context.Context, transaction *database.Transaction, recordedMs int64) error {
	if len(b.webhookRows) == 0 {
		return nil
	}
	newRows := slices.DeleteFunc(slices.Clone(b.webhookRows), func(row []any) bool { return row[0] != nil })
	var lastNumber int64
	var hasUnmatchedDiscard bool
	err := transaction.QueryRowContext(ctx, "UPDATE webhook_state SET last_sequence_number = last_sequence_number + $1 RETURNING last_sequence_number, EXISTS (SELECT 1"+
		fromUnmatchedDiscards+")", len(newRows)).Scan(&lastNumber, &hasUnmatchedDiscard)
	if err != nil {
		return err
	}
	for index, row := range newRows {
		row[0] = lastNumber - int64(len(newRows)-1-index)
	}
	err = transaction.InsertRows(ctx, "webhook_events", "sequence_number, event_ms, roster_version, event_id, participant_id, actor_id, event_json, recorded_ms",
		appendColumn(b.webhookRows, recordedMs))
	if err != nil || !hasUnmatchedDiscard {
		return err
	}
	return applyUnmatchedDiscards(ctx, transaction, b.webhookRows)
}
