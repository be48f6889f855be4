package eventdb

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
)

const (
	// replayRetention is how long an event stays in the queue if it is delivered, or if the cluster has no webhook.
	replayRetention = 3 * 24 * time.Hour
	// senderTimeout is how long no gateway with a webhook must have run for the cluster to have none. An undelivered event stays at least that long.
	senderTimeout = 14 * 24 * time.Hour
	// replayLeadTime covers the difference between the clocks of the cluster and of the replay's caller.
	replayLeadTime = time.Minute
)

// QueuedEvent is an event of the webhook's queue.
type QueuedEvent struct {
	// SequenceNumber increases in the order of insertion, and may skip values.
	SequenceNumber int64
	RecordedUnixMs int64
	// EventUnixMs is from the clock of a gateway.
	EventUnixMs int64
	ID          string
	// JSON encodes an events.Event.
	JSON string
}

// QueueState is the position of the webhook in its queue.
type QueueState struct {
	LastSequenceNumber, DeliveredSequenceNumber int64
	expiredUnixMs, senderSeenUnixMs             int64
}

// HasSender reports whether a gateway with a webhook has run lately.
func (s QueueState) HasSender(clusterTime time.Time) bool {
	return s.senderSeenUnixMs > clusterTime.Add(-senderTimeout).UnixMilli()
}

// ReadQueueState returns the present QueueState.
func (t *Tables) ReadQueueState(ctx context.Context) (QueueState, error) {
	return readQueueState(ctx, t.database)
}

func readQueueState(ctx context.Context, querier database.Querier) (QueueState, error) {
	states, err := database.QueryRows(ctx, querier, func(s *QueueState) []any {
		return []any{&s.LastSequenceNumber, &s.DeliveredSequenceNumber, &s.expiredUnixMs, &s.senderSeenUnixMs}
	}, "SELECT last_sequence_number, delivered_sequence_number, expired_ms, sender_seen_ms FROM webhook_state")
	if len(states) != 1 {
		return QueueState{}, cmp.Or(err, fmt.Errorf("table webhook_state has %d rows; expected 1", len(states)))
	}
	return states[0], nil
}

// RecordSender notes that a gateway with a webhook runs at clusterTime.
func (t *Tables) RecordSender(ctx context.Context, clusterTime time.Time) error {
	_, err := t.database.ExecuteStatement(ctx, "UPDATE webhook_state SET sender_seen_ms = $1", clusterTime.UnixMilli())
	return err
}

// ListBacklog returns up to limit undelivered events after afterSequenceNumber.
func (t *Tables) ListBacklog(ctx context.Context, afterSequenceNumber int64, limit int) ([]QueuedEvent, error) {
	return database.QueryRows(ctx, t.database, func(e *QueuedEvent) []any {
		return []any{&e.SequenceNumber, &e.RecordedUnixMs, &e.EventUnixMs, &e.ID, &e.JSON}
	},
		`SELECT sequence_number, recorded_ms, event_ms, event_id, event_json FROM webhook_events WHERE sequence_number > (
			SELECT CASE WHEN delivered_sequence_number > $1 THEN delivered_sequence_number ELSE $1 END FROM webhook_state) ORDER BY sequence_number LIMIT $2`, afterSequenceNumber, limit)
}

// FindQueuedEvent returns the last event of the queue up to sequenceNumber, or the zero value.
func (t *Tables) FindQueuedEvent(ctx context.Context, sequenceNumber int64) (event QueuedEvent, err error) {
	_, err = database.QueryRows(ctx, t.database, func(*struct{}) []any {
		return []any{&event.SequenceNumber, &event.RecordedUnixMs, &event.EventUnixMs, &event.ID, &event.JSON}
	},
		"SELECT sequence_number, recorded_ms, event_ms, event_id, event_json FROM webhook_events WHERE sequence_number <= $1 ORDER BY sequence_number DESC LIMIT 1", sequenceNumber)
	return event, err
}

// CountBacklog returns the number of undelivered events, without the rejected ones.
func (t *Tables) CountBacklog(ctx context.Context) (uint64, error) {
	state, err := t.ReadQueueState(ctx)
	if err != nil {
		return 0, err
	}
	return t.countBacklogOf(ctx, state)
}

func (t *Tables) countBacklogOf(ctx context.Context, state QueueState) (uint64, error) {
	return database.QueryValue[uint64](ctx, t.database, "SELECT count(*) FROM webhook_events WHERE sequence_number > $1", state.DeliveredSequenceNumber)
}

// ConfirmDelivery moves the webhook's cursor past delivered, unless the backlog starts with other events by now.
// That follows a replay, and a database that has gone back in time assigns its sequence numbers again.
func (t *Tables) ConfirmDelivery(ctx context.Context, delivered []QueuedEvent) error {
	return t.runExclusively(ctx, func(transaction *database.Transaction) error {
		first, err := database.QueryRows(ctx, transaction, func(e *QueuedEvent) []any { return []any{&e.SequenceNumber, &e.ID} },
			"SELECT sequence_number, event_id FROM webhook_events WHERE sequence_number > (SELECT delivered_sequence_number FROM webhook_state) ORDER BY sequence_number LIMIT $1", len(delivered))
		if err == nil && slices.EqualFunc(first, delivered, func(a, b QueuedEvent) bool { return a.ID == b.ID }) {
			_, err = transaction.ExecContext(ctx, "UPDATE webhook_state SET delivered_sequence_number = $1", first[len(first)-1].SequenceNumber)
		}
		return err
	})
}

// ReplayRangeError means that some events of a replay have expired.
type ReplayRangeError struct{ EarliestTime time.Time }

func (e *ReplayRangeError) Error() string {
	return fmt.Sprintf("the webhook's events before %s have expired, so since must be at least that; attendance still has their sessions", e.EarliestTime.UTC().Format(time.RFC3339))
}

// CheckReplay returns a *ReplayRangeError if an event from since on may have expired.
func (t *Tables) CheckReplay(ctx context.Context, since time.Time) error {
	state, err := t.ReadQueueState(ctx)
	if state.expiredUnixMs != 0 && since.UnixMilli() <= state.expiredUnixMs {
		return &ReplayRangeError{time.UnixMilli(state.expiredUnixMs).Add(time.Second)}
	}
	return err
}

// prepareReplay assumes no order of the times, so a wrong clock can only add earlier events.
func (t *Tables) prepareReplay(ctx context.Context, since time.Time) (commandStep, error) {
	state, err := t.ReadQueueState(ctx)
	firstNumber, searchErr := database.QueryValue[int64](ctx, t.database,
		"SELECT coalesce(min(sequence_number), $2) FROM webhook_events WHERE event_ms >= $1 OR recorded_ms >= $1", since.Add(-replayLeadTime).UnixMilli(), int64(math.MaxInt64))
	backlogCount, countErr := t.countBacklogOf(ctx, QueueState{DeliveredSequenceNumber: min(state.DeliveredSequenceNumber, firstNumber-1)})
	return func(transaction *database.Transaction) (int64, bool, error) {
		_, err := transaction.ExecContext(ctx, "UPDATE webhook_state SET delivered_sequence_number = $1 WHERE delivered_sequence_number > $1", firstNumber-1)
		return int64(backlogCount), true, err
	}, cmp.Or(err, searchErr, countErr)
}

// ExpireQueue deletes a bounded number of the queue's expired events. droppedCount of them were undelivered or rejected.
func (t *Tables) ExpireQueue(ctx context.Context, confirmedTime time.Time, deliveredRetention, backlogRetention time.Duration) (deletedCount, droppedCount int64, err error) {
	err = t.runExclusively(ctx, func(transaction *database.Transaction) error {
		deletedCount, droppedCount, err = expireQueuedEvents(ctx, transaction, confirmedTime, deliveredRetention, backlogRetention)
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	return deletedCount, droppedCount, nil
}

func expireQueuedEvents(ctx context.Context, transaction *database.Transaction, confirmedTime time.Time, deliveredRetention, backlogRetention time.Duration) (deletedCount, droppedCount int64, _ error) {
	deliveredHorizonMs := confirmedTime.Add(-min(deliveredRetention, replayRetention)).UnixMilli()
	backlogHorizonMs := confirmedTime.Add(-max(backlogRetention, senderTimeout)).UnixMilli()
	state, err := readQueueState(ctx, transaction)
	if err != nil {
		return 0, 0, err
	}
	// An event is owed to the webhook if it was recorded while the cluster had one, however long the cluster has been stopped since.
	owedUntilMs := state.senderSeenUnixMs + senderTimeout.Milliseconds()
	deleted, err := database.QueryRows(ctx, transaction, func(e *QueuedEvent) []any { return []any{&e.SequenceNumber, &e.RecordedUnixMs} },
		`DELETE FROM webhook_events WHERE sequence_number IN (SELECT sequence_number FROM webhook_events
			WHERE recorded_ms < $1 AND (sequence_number <= $2 OR recorded_ms < $3 OR recorded_ms > $4) LIMIT $5) RETURNING sequence_number, recorded_ms`,
		deliveredHorizonMs, state.DeliveredSequenceNumber, backlogHorizonMs, owedUntilMs, maxDeletedEventCount)
	rejectedCount, rejectedErr := transaction.ExecuteStatement(ctx, "DELETE FROM rejected_events WHERE recorded_ms < $1", backlogHorizonMs)
	deletedCount, droppedCount = int64(len(deleted))+rejectedCount, rejectedCount
	for _, event := range deleted {
		state.expiredUnixMs = max(state.expiredUnixMs, event.RecordedUnixMs)
		if event.SequenceNumber > state.DeliveredSequenceNumber && event.RecordedUnixMs <= owedUntilMs {
			droppedCount++
		}
	}
	_, updateErr := transaction.ExecContext(ctx, "UPDATE webhook_state SET expired_ms = $1", state.expiredUnixMs)
	return deletedCount, droppedCount, cmp.Or(err, rejectedErr, updateErr)
}
