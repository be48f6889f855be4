package eventdb

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

// These audit actions are Commands. A colon and the target follow each.
const (
	actionPrune   = "prune"
	actionReplay  = "replay_webhook"
	actionResend  = "resend_webhook"
	actionDiscard = "discard_webhook_event"
	// allEventsTarget is no event's ID, which has slashes.
	allEventsTarget = "all"
	// MaxCommandBytes bounds Command.Action, which is indexed. It exceeds the length with any event's ID.
	MaxCommandBytes = 1024
)

// Command is a record of the fleet's audit log that changes the database. Its caller applies it. The insertion of its
// record makes it pending in a database that lacks its effect, so it outlives a failover and the failure of its caller.
type Command struct {
	// UnixMs and Action are those of the record, and identify the command.
	UnixMs int64
	Action string
}

func newCommand(action, target string) Command {
	return Command{time.Now().UnixMilli(), database.SanitizeText(action + ":" + target)}
}

// NewPruneCommand deletes the ended lessons, audit events and delivered webhook events that were recorded before horizon. Its count is theirs.
func NewPruneCommand(horizon time.Time) Command {
	return newCommand(actionPrune, horizon.UTC().Format(time.RFC3339))
}

// NewReplayCommand moves the webhook's cursor back to the first event that happened or was recorded from since on. Its count is the size of the backlog.
func NewReplayCommand(since time.Time) Command {
	return newCommand(actionReplay, since.UTC().Format(time.RFC3339))
}

// NewResendCommand makes the sender try the rejected event with eventID at once, or all if eventID is empty. Its count is theirs.
func NewResendCommand(eventID string) Command {
	return newCommand(actionResend, cmp.Or(eventID, allEventsTarget))
}

// NewDiscardCommand ends the delivery of the event with eventID, which the caller has found rejected. Its count is 0 if there is none.
// After a failover, that event may be in the backlog again, or be inserted later.
func NewDiscardCommand(eventID string) Command { return newCommand(actionDiscard, eventID) }

const commandColumns = "event_ms, action, is_pending, record_count"

func insertCommands(ctx context.Context, transaction *database.Transaction, inserted []events.StoredEvent) error {
	var rows [][]any
	for index := range inserted {
		event := &inserted[index]
		if event.Kind != events.KindChanged || event.RosterKey != events.FleetID || event.Origin != clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT {
			continue
		}
		action, _, _ := strings.Cut(event.Detail, ":")
		if slices.Contains([]string{actionPrune, actionReplay, actionResend, actionDiscard}, action) && len(event.Detail) <= MaxCommandBytes {
			rows = append(rows, []any{event.UnixMs, database.SanitizeText(event.Detail), int64(1), int64(0)})
		}
	}
	return transaction.InsertRows(ctx, "history_commands", commandColumns, rows)
}

// commandStep applies a bounded part of a command.
type commandStep func(*database.Transaction) (recordCount int64, isComplete bool, _ error)

// prepareStep does the reads that must not delay insertions.
func (t *Tables) prepareStep(ctx context.Context, command Command) (commandStep, error) {
	action, target, _ := strings.Cut(command.Action, ":")
	if action == actionResend || action == actionDiscard {
		changeEvents := map[string]func(context.Context, *database.Transaction, string) (int64, error){actionResend: resendEvents, actionDiscard: discardEvent}[action]
		return func(transaction *database.Transaction) (int64, bool, error) {
			eventCount, err := changeEvents(ctx, transaction, target)
			return eventCount, true, err
		}, nil
	}
	targetTime, err := time.Parse(time.RFC3339, target)
	if err != nil {
		// An error would keep the command pending for ever.
		return func(*database.Transaction) (int64, bool, error) { return 0, true, nil }, nil //nolint:nilerr // Only the year can be invalid.
	}
	if action == actionReplay {
		return t.prepareReplay(ctx, targetTime)
	}
	backlogRetention, err := t.ReadRetention(ctx, HistoryRetention)
	return func(transaction *database.Transaction) (int64, bool, error) {
		deletedCount, err := deleteRowsBefore(ctx, transaction, targetTime)
		eventCount, _, queueErr := expireQueuedEvents(ctx, transaction, targetTime, 0, backlogRetention)
		return deletedCount + eventCount, deletedCount+eventCount == 0, cmp.Or(err, queueErr)
	}, err
}

// ContinueCommand applies a bounded part of command, unless that is complete. Only a prune needs several calls.
// recordCount includes the calls of all processes.
func (t *Tables) ContinueCommand(ctx context.Context, command Command) (recordCount int64, isComplete bool, _ error) {
	runStep, err := t.prepareStep(ctx, command)
	if err != nil {
		return 0, false, err
	}
	err = t.runExclusively(ctx, func(transaction *database.Transaction) error {
		_, err := database.QueryRows(ctx, transaction, func(*struct{}) []any { return []any{&recordCount, &isComplete} },
			"SELECT record_count, is_pending = 0 FROM history_commands WHERE event_ms = $1 AND action = $2", command.UnixMs, command.Action)
		if err != nil || isComplete {
			return err
		}
		var stepCount int64
		if stepCount, isComplete, err = runStep(transaction); err != nil {
			return err
		}
		recordCount += stepCount
		_, err = transaction.ExecContext(ctx, `INSERT INTO history_commands VALUES ($1, $2, $3, $4)
			ON CONFLICT (event_ms, action) DO UPDATE SET is_pending = excluded.is_pending, record_count = excluded.record_count`,
			command.UnixMs, command.Action, convertFlag(!isComplete), recordCount)
		return err
	})
	if err != nil {
		return 0, false, err
	}
	return recordCount, isComplete, nil
}

// ContinuePendingCommands calls ContinueCommand for each pending command, and reports whether there was any.
func (t *Tables) ContinuePendingCommands(ctx context.Context) (hadWork bool, _ error) {
	return t.continueCommands(ctx, "")
}

// CompleteDiscards applies the pending results of NewDiscardCommand.
func (t *Tables) CompleteDiscards(ctx context.Context) error {
	_, err := t.continueCommands(ctx, actionDiscard)
	return err
}

func (t *Tables) continueCommands(ctx context.Context, actionPrefix string) (hadWork bool, _ error) {
	pending, err := database.QueryRows(ctx, t.database, func(c *Command) []any { return []any{&c.UnixMs, &c.Action} },
		"SELECT event_ms, action FROM history_commands WHERE is_pending = 1 AND action LIKE $1 ORDER BY event_ms", actionPrefix+"%")
	for _, command := range pending {
		if err == nil {
			_, _, err = t.ContinueCommand(ctx, command)
		}
	}
	return len(pending) > 0, err
}
