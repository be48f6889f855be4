package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// An erasure is an event of the outbox. Its insertion stores a tombstone and deletes the earlier rows, and every
// later insertion omits what the tombstone covers. The result is the same in any order, and after any replay.

const (
	// ActionErase is the audit action of an erasure. Its record keeps the participant ID, so that it can be repeated after a restore.
	ActionErase = "erase_participant"
	// ErasedID replaces a participant ID in the audit logs. It is not a valid ID.
	ErasedID = "(erased)"

	// maxScannedEventCount bounds one step through webhook_events, which has no index by participant.
	maxScannedEventCount  = 100_000
	matchesParticipant    = "(participant_id = $1 OR actor_id = $1)"
	erasureVersionColumns = "participant_id, erased_ms, versions_json"
)

// erasure covers a participant's sessions that began up to untilMs, and the other events up to that time.
type erasure struct {
	participantID string
	untilMs       int64
}

func isErasure(event *events.StoredEvent) bool {
	return event.Kind == events.KindChanged && event.Detail == ActionErase
}

// applyErasures stores and applies the erasures in batch. It returns batch with ErasedID wherever a tombstone covers it, or nil if none does.
func applyErasures(ctx context.Context, transaction *database.Transaction, batch []events.StoredEvent) (anonymized []events.StoredEvent, _ error) {
	if err := storeNewErasures(ctx, transaction, batch); err != nil {
		return nil, err
	}
	minUnixMs := int64(math.MaxInt64)
	for index := range batch {
		minUnixMs = min(minUnixMs, getErasureTime(&batch[index]))
	}
	type tombstone struct {
		erasure
		versionsJSON []byte
	}
	tombstones, err := database.QueryRows(ctx, transaction, func(t *tombstone) []any { return []any{&t.participantID, &t.untilMs, &t.versionsJSON} },
		"SELECT participant_id, erased_ms, coalesce(versions_json, '[]') FROM erasures LEFT JOIN erasure_versions USING (participant_id, erased_ms) WHERE erased_ms >= $1", minUnixMs)
	scopesByID := map[string]events.ErasureScope{}
	for _, stored := range tombstones {
		scope := events.ErasureScope{UntilUnixMs: stored.untilMs}
		err = cmp.Or(err, json.Unmarshal(stored.versionsJSON, &scope.Versions))
		scopesByID[stored.participantID] = scope
	}
	if err != nil || len(tombstones) == 0 {
		return nil, err
	}
	anonymized = slices.Clone(batch)
	for index := range anonymized {
		event := &anonymized[index]
		// omitRepeatedLeaves covers the later leave of an erased session.
		if scope, isErased := scopesByID[event.ParticipantID]; isErased && isCovered(scope, event, getErasureTime(event)) && !isErasure(event) {
			event.ParticipantID, event.Name = ErasedID, ""
		}
		if scope, isErased := scopesByID[event.ActorID]; isErased && isCovered(scope, event, event.UnixMs) {
			event.ActorID = ErasedID
		}
	}
	return anonymized, nil
}

// buildErasureVersionRow returns the values of erasureVersionColumns.
func buildErasureVersionRow(event *events.StoredEvent) []any {
	scope := cmp.Or(event.Erasure, &events.ErasureScope{})
	versionsJSON, _ := json.Marshal(scope.Versions) // It has only integers.
	return []any{event.ParticipantID, max(event.UnixMs, scope.UntilUnixMs), string(versionsJSON)}
}

// storeNewErasures omits the erasures in batch that the database has applied, because each takes a dozen round trips.
func storeNewErasures(ctx context.Context, transaction *database.Transaction, batch []events.StoredEvent) error {
	var rows [][]any
	for index := range batch {
		if isErasure(&batch[index]) {
			rows = append(rows, append(buildErasureVersionRow(&batch[index]), int64(index)))
		}
	}
	indexes, err := database.QueryForRows(ctx, transaction, erasureVersionColumns+", batch_index", rows, func(index *int) []any { return []any{index} },
		"SELECT batch_index FROM input LEFT JOIN erasure_versions AS applied USING ("+erasureVersionColumns+") WHERE applied.erased_ms IS NULL ORDER BY batch_index")
	for _, index := range indexes {
		if err == nil {
			err = storeErasure(ctx, transaction, &batch[index])
		}
	}
	return err
}

func storeErasure(ctx context.Context, transaction *database.Transaction, event *events.StoredEvent) error {
	scope := cmp.Or(event.Erasure, &events.ErasureScope{})
	stored := erasure{event.ParticipantID, max(event.UnixMs, scope.UntilUnixMs)}
	_, err := transaction.ExecContext(ctx, `INSERT INTO erasures SELECT $1, $2, 1, last_sequence_number FROM webhook_state WHERE true
		ON CONFLICT (participant_id) DO UPDATE SET erased_ms = excluded.erased_ms, is_pending = 1, pending_sequence_number = excluded.pending_sequence_number
		WHERE erasures.erased_ms < excluded.erased_ms`, stored.participantID, stored.untilMs)
	return cmp.Or(err,
		transaction.InsertRows(ctx, "erasure_versions", erasureVersionColumns, [][]any{buildErasureVersionRow(event)}),
		stored.eraseIndexedRows(ctx, transaction, *scope))
}

// getErasureTime returns the time that erasure.untilMs must reach to cover event.
func getErasureTime(event *events.StoredEvent) int64 {
	if event.Kind == roster.EventJoined || event.Kind == roster.EventLeft {
		return event.JoinUnixMs
	}
	return event.UnixMs
}

// eraseIndexedRows omits the webhook's tables. It keeps the rows that follow scope, which a refill can insert before the erasure.
func (e erasure) eraseIndexedRows(ctx context.Context, transaction *database.Transaction, scope events.ErasureScope) error {
	const (
		endedKeyColumns = sessionKeyColumns + ", discriminator"
		hasAuditKey     = " WHERE (" + auditKeyColumns + ") IN (SELECT * FROM input)"
		keyColumns      = "lesson_id, meeting_id, roster_version, event_index"
		hasKey          = " WHERE (" + keyColumns + ") IN (SELECT * FROM input)"
	)
	openKeys, openErr := e.listEarlierKeys(ctx, transaction, scope, sessionKeyColumns, "meeting_id, join_version FROM open_sessions WHERE participant_id = $1 AND joined_ms <= $2")
	endedKeys, endedErr := e.listEarlierKeys(ctx, transaction, scope, endedKeyColumns, "meeting_id, join_version FROM ended_sessions WHERE participant_id = $1 AND joined_ms <= $2")
	targetKeys, targetErr := e.listEarlierKeys(ctx, transaction, scope, auditKeyColumns,
		"roster_key, roster_version FROM audit_events WHERE participant_id = $1 AND event_ms <= $2 AND action <> '"+ActionErase+"'")
	actorKeys, actorErr := e.listEarlierKeys(ctx, transaction, scope, auditKeyColumns, "roster_key, roster_version FROM audit_events WHERE actor_id = $1 AND event_ms <= $2")
	isLaterCaption := func(_ []byte, key []any) (bool, error) {
		return followsErasure(scope, key[1].(string), uint64(key[2].(int64))), nil
	}
	spokenKeys, spokenErr := e.listCoveredKeys(ctx, transaction, isLaterCaption, "SELECT caption_json, "+keyColumns+" FROM captions WHERE participant_id = $1", 4)
	typedKeys, typedErr := e.listCoveredKeys(ctx, transaction, isLaterCaption, "SELECT caption_json, "+keyColumns+" FROM captions WHERE actor_id = $1", 4)
	_, qualityErr := transaction.ExecContext(ctx, deleteQuality, e.participantID, e.untilMs)
	return cmp.Or(openErr, endedErr, targetErr, actorErr, spokenErr, typedErr, qualityErr,
		transaction.DeleteRows(ctx, "open_sessions", sessionKeyColumns, openKeys),
		transaction.DeleteRows(ctx, "ended_sessions", endedKeyColumns, endedKeys),
		transaction.ExecuteForRows(ctx, auditKeyColumns, targetKeys, "UPDATE audit_events SET participant_id = '"+ErasedID+"', name = ''"+hasAuditKey),
		transaction.ExecuteForRows(ctx, auditKeyColumns, actorKeys, "UPDATE audit_events SET actor_id = '"+ErasedID+"'"+hasAuditKey),
		transaction.DeleteRows(ctx, "captions", keyColumns, spokenKeys),
		transaction.ExecuteForRows(ctx, keyColumns, typedKeys, "UPDATE captions SET actor_id = '"+ErasedID+"'"+hasKey))
}

// listEarlierKeys returns keyColumns of the rows that do not follow scope. selection has their roster key, their version and the rest of the query.
func (e erasure) listEarlierKeys(ctx context.Context, transaction *database.Transaction, scope events.ErasureScope, keyColumns, selection string) (keys [][]any, _ error) {
	type row struct {
		key       []any
		rosterKey string
		version   int64
	}
	rows, err := database.QueryRows(ctx, transaction, func(r *row) []any {
		r.key = make([]any, strings.Count(keyColumns, ",")+1)
		return append(listPointers(r.key), &r.rosterKey, &r.version)
	}, "SELECT "+keyColumns+", "+selection, e.participantID, e.untilMs)
	for _, r := range rows {
		if !followsErasure(scope, r.rosterKey, uint64(r.version)) {
			keys = append(keys, r.key)
		}
	}
	return keys, err
}

func listPointers(values []any) (pointers []any) {
	for index := range values {
		pointers = append(pointers, &values[index])
	}
	return pointers
}

const deleteQuality = "DELETE FROM quality_summaries WHERE participant_id = $1 AND created_ms <= $2"

// listCoveredKeys runs query, which selects the JSON of an events.Event or of a caption and keyColumnCount further columns.
// It returns those of the rows that e.untilMs covers and isLater does not match.
func (e erasure) listCoveredKeys(ctx context.Context, transaction *database.Transaction, isLater func(encoded []byte, key []any) (bool, error),
	query string, keyColumnCount int, arguments ...any) (keys [][]any, _ error) {
	type row struct {
		encoded []byte
		key     []any
	}
	rows, err := database.QueryRows(ctx, transaction, func(r *row) []any {
		r.key = make([]any, keyColumnCount)
		return append([]any{&r.encoded}, listPointers(r.key)...)
	}, query, append([]any{e.participantID}, arguments...)...)
	for _, r := range rows {
		// A row without a readable time is erased too.
		if parseErasureTime(r.encoded) > e.untilMs {
			continue
		}
		if isKept, err := isLater(r.encoded, r.key); err != nil {
			return nil, err
		} else if !isKept {
			keys = append(keys, r.key)
		}
	}
	return keys, err
}

// eraseQueuedEvents makes one step down from lastNumber in the webhook's queue, and returns the number for the next step, or nil after the last one.
func (t *Tables) eraseQueuedEvents(ctx context.Context, e erasure, scope events.ErasureScope, lastNumber int64) (nextNumber *int64, _ error) {
	err := t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		keys, err := e.listCoveredKeys(ctx, transaction, matchLaterEvents(ctx, transaction, scope), "SELECT event_json, sequence_number FROM webhook_events WHERE "+matchesParticipant+
			" AND sequence_number > $2 AND sequence_number <= $3", 1, lastNumber-maxScannedEventCount, lastNumber)
		if err = cmp.Or(err, transaction.DeleteRows(ctx, "webhook_events", "sequence_number", keys)); err == nil {
			nextNumber, err = database.QueryValue[*int64](ctx, transaction, "SELECT max(sequence_number) FROM webhook_events WHERE sequence_number <= $1", lastNumber-maxScannedEventCount)
		}
		return err
	})
	if err != nil || nextNumber != nil {
		return nextNumber, err
	}
	// A write to one of these tables needs a webhook event or a session, and may have read that row before its deletion.
	if err := cmp.Or(t.database.WaitForWriters(ctx, "rejected_events"), t.database.WaitForWriters(ctx, "quality_summaries")); err != nil {
		return nil, err
	}
	return nil, t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		keys, err := e.listCoveredKeys(ctx, transaction, matchLaterEvents(ctx, transaction, scope), "SELECT event_json, event_id FROM rejected_events WHERE "+matchesParticipant, 1)
		_, qualityErr := transaction.ExecContext(ctx, deleteQuality, e.participantID, e.untilMs)
		return cmp.Or(err, qualityErr, transaction.DeleteRows(ctx, "rejected_events", "event_id", keys))
	})
}

// ContinueErasures does a bounded part of the work that the insertions of erasures have left, and reports whether there was any.
func (t *Tables) ContinueErasures(ctx context.Context) (hadWork bool, _ error) {
	var lastNumber int64
	var versionsJSON []byte
	pending, err := database.QueryRows(ctx, t.database, func(e *erasure) []any { return []any{&e.participantID, &e.untilMs, &lastNumber, &versionsJSON} },
		"SELECT participant_id, erased_ms, pending_sequence_number, coalesce(versions_json, '[]') FROM erasures "+
			"LEFT JOIN erasure_versions USING (participant_id, erased_ms) WHERE is_pending = 1 ORDER BY participant_id LIMIT 1")
	if len(pending) == 0 {
		return false, err
	}
	var scope events.ErasureScope
	if err := json.Unmarshal(versionsJSON, &scope.Versions); err != nil {
		return true, err
	}
	nextNumber, err := t.eraseQueuedEvents(ctx, pending[0], scope, lastNumber)
	if err == nil {
		_, err = t.database.ExecuteStatement(ctx, "UPDATE erasures SET is_pending = $3, pending_sequence_number = $4 WHERE participant_id = $1 AND erased_ms = $2",
			pending[0].participantID, pending[0].untilMs, convertFlag(nextNumber != nil), *cmp.Or(nextNumber, new(int64)))
	}
	return true, err
}

// CompleteErasures does all the work of ContinueErasures. Until then, the webhook's tables can have erased events.
func (t *Tables) CompleteErasures(ctx context.Context) (err error) {
	for hadWork := true; hadWork && err == nil; {
		hadWork, err = t.ContinueErasures(ctx)
	}
	return err
}

// CountParticipantRows returns the number of rows that EraseParticipant would change.
func (t *Tables) CountParticipantRows(ctx context.Context, participantID string) (int64, error) {
	query := "SELECT (SELECT count(*) FROM audit_events WHERE " + matchesParticipant + " AND action <> '" + ActionErase + "')"
	for _, table := range []string{"open_sessions", "ended_sessions", "quality_summaries"} {
		query += " + (SELECT count(*) FROM " + table + " WHERE participant_id = $1)"
	}
	for _, table := range []string{"captions", "webhook_events", "rejected_events"} {
		query += " + (SELECT count(*) FROM " + table + " WHERE " + matchesParticipant + ")"
	}
	return database.QueryValue[int64](ctx, t.database, query, participantID)
}

// EraseParticipant completes an inserted erasure at once. It also covers the stored rows to which a fast clock has given a later time.
// Like a refill, it keeps the rows whose versions follow the erasure. After an error, a repetition completes it.
func (t *Tables) EraseParticipant(ctx context.Context, participantID string) error {
	everything := erasure{participantID, math.MaxInt64}
	var scope events.ErasureScope
	var lastNumber *int64
	// An insertion that has found an open session must commit first. Later ones omit that session's leave.
	err := t.runExclusively(ctx, func(transaction *database.Transaction) error {
		versionsJSON, err := database.QueryValue[string](ctx, transaction,
			"SELECT versions_json FROM erasures JOIN erasure_versions USING (participant_id, erased_ms) WHERE participant_id = $1", participantID)
		if err = cmp.Or(err, json.Unmarshal([]byte(cmp.Or(versionsJSON, "[]")), &scope.Versions)); err != nil {
			return err
		}
		lastNumber, err = database.QueryValue[*int64](ctx, transaction, "SELECT coalesce(max(sequence_number), 0) FROM webhook_events")
		return cmp.Or(err, everything.eraseIndexedRows(ctx, transaction, scope))
	})
	for err == nil && lastNumber != nil {
		lastNumber, err = t.eraseQueuedEvents(ctx, everything, scope, *lastNumber)
	}
	if err != nil {
		return err
	}
	return t.database.OverwriteDeletedRows(ctx)
}

// StoreErasure applies an erasure whose record is in the outbox, ahead of that record's insertion. unixMs and scope must be those of the record.
func (t *Tables) StoreErasure(ctx context.Context, participantID string, unixMs int64, scope *events.ErasureScope) error {
	event := &events.StoredEvent{Event: roster.Event{ParticipantID: participantID, UnixMs: unixMs}, Erasure: scope}
	return t.runExclusively(ctx, func(transaction *database.Transaction) error { return storeErasure(ctx, transaction, event) })
}
