package eventdb

import (
	"cmp"
	"context"
	"strings"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

const (
	deleteRejected = "DELETE FROM rejected_events WHERE event_id = $1"
	// fromUnmatchedDiscards selects the discards that have not found their event, which a refill may insert after them.
	fromUnmatchedDiscards = " FROM history_commands WHERE record_count = 0 AND action LIKE '" + actionDiscard + ":%'"
)

// RejectedEvent is an event that the webhook's receiver has refused in a request of its own.
type RejectedEvent struct {
	ID, JSON string
	// StatusCode is that of the last rejection. AttemptCount restarts at 0 with NewResendCommand.
	StatusCode, AttemptCount int
}

// SetAside copies the first event of the backlog to the rejected events, and moves the webhook's cursor past it.
func (t *Tables) SetAside(ctx context.Context, event QueuedEvent, statusCode int) error {
	_, err := t.database.ExecuteStatement(ctx, `INSERT INTO rejected_events
		SELECT event_id, recorded_ms, 1, $2, participant_id, actor_id, event_json FROM webhook_events WHERE event_id = $1 AND sequence_number = $3 ON CONFLICT DO NOTHING`,
		event.ID, statusCode, event.SequenceNumber)
	if err != nil {
		return err
	}
	return t.ConfirmDelivery(ctx, []QueuedEvent{event})
}

func (t *Tables) queryRejected(ctx context.Context, clauses string, arguments ...any) ([]RejectedEvent, error) {
	return database.QueryRows(ctx, t.database, func(e *RejectedEvent) []any { return []any{&e.ID, &e.JSON, &e.StatusCode, &e.AttemptCount} },
		"SELECT event_id, event_json, status_code, attempt_count FROM rejected_events "+clauses, arguments...)
}

// ListRejected returns up to limit rejected events after afterID, in order of their IDs.
func (t *Tables) ListRejected(ctx context.Context, afterID string, limit int) ([]RejectedEvent, error) {
	return t.queryRejected(ctx, "WHERE event_id > $1 ORDER BY event_id LIMIT $2", afterID, limit)
}

// ReadNextRejected returns the rejected event with the fewest attempts, and the number of all rejected events.
func (t *Tables) ReadNextRejected(ctx context.Context) (next RejectedEvent, rejectedCount int64, err error) {
	first, err := t.queryRejected(ctx, "ORDER BY attempt_count, event_id LIMIT 1")
	if len(first) == 0 {
		return next, 0, err
	}
	rejectedCount, err = database.QueryValue[int64](ctx, t.database, "SELECT count(*) FROM rejected_events")
	return first[0], rejectedCount, err
}

// RecordRejection counts a further refusal of a rejected event.
func (t *Tables) RecordRejection(ctx context.Context, eventID string, statusCode int) error {
	_, err := t.database.ExecuteStatement(ctx, "UPDATE rejected_events SET attempt_count = attempt_count + 1, status_code = $2 WHERE event_id = $1", eventID, statusCode)
	return err
}

// DeleteRejected forgets a rejected event, and returns 0 if there is none with eventID.
func (t *Tables) DeleteRejected(ctx context.Context, eventID string) (deletedCount int64, err error) {
	return t.database.ExecuteStatement(ctx, deleteRejected, eventID)
}

// IsRejected reports whether the event with eventID is set aside.
func (t *Tables) IsRejected(ctx context.Context, eventID string) (bool, error) {
	found, err := t.queryRejected(ctx, "WHERE event_id = $1", database.SanitizeText(eventID))
	return len(found) > 0, err
}

func resendEvents(ctx context.Context, transaction *database.Transaction, target string) (eventCount int64, _ error) {
	return transaction.ExecuteStatement(ctx, "UPDATE rejected_events SET attempt_count = 0 WHERE event_id = $1 OR $1 = '"+allEventsTarget+"'", target)
}

// discardEvent deletes an event from the rejected ones and from the backlog, and returns 1 if either had it.
func discardEvent(ctx context.Context, transaction *database.Transaction, eventID string) (eventCount int64, _ error) {
	// The backlog is first, because SetAside copies from it.
	backlogCount, backlogErr := transaction.ExecuteStatement(ctx, `DELETE FROM webhook_events WHERE roster_version = $1 AND event_id = $2
		AND sequence_number > (SELECT delivered_sequence_number FROM webhook_state)`, int64(events.ParseEventVersion(eventID)), eventID)
	rejectedCount, err := transaction.ExecuteStatement(ctx, deleteRejected, eventID)
	return max(backlogCount, rejectedCount), cmp.Or(backlogErr, err)
}

// applyUnmatchedDiscards follows the insertion of webhookRows, which are those of a Batch.
func applyUnmatchedDiscards(ctx context.Context, transaction *database.Transaction, webhookRows [][]any) error {
	actions, err := database.QueryRows(ctx, transaction, func(action *string) []any { return []any{action} }, "SELECT action"+fromUnmatchedDiscards)
	isDiscarded := map[any]bool{}
	for _, action := range actions {
		isDiscarded[strings.TrimPrefix(action, actionDiscard+":")] = true
	}
	for _, row := range webhookRows {
		if eventID := row[webhookIDColumn]; err == nil && isDiscarded[eventID] {
			_, err = discardEvent(ctx, transaction, eventID.(string))
			_, updateErr := transaction.ExecContext(ctx, "UPDATE history_commands SET record_count = 1 WHERE action = $1", actionDiscard+":"+eventID.(string))
			err = cmp.Or(err, updateErr)
		}
	}
	return err
}
