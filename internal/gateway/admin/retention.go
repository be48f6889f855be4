package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

const (
	// minRetention keeps a mistyped unit, such as 12m for months, from deleting everything.
	minRetention = 24 * time.Hour
	// pruneInterval separates the deletions of Prune, so that insertions continue.
	pruneInterval = 10 * time.Millisecond
	// maxPruneLag bounds the period by which a successful Prune keeps more than its retention.
	maxPruneLag = time.Hour
)

func validateRetention(retention time.Duration) error {
	if retention < minRetention {
		return RejectInput(fmt.Errorf("the duration is %v; expected at least 1d", retention))
	}
	return nil
}

// ReadRetention returns how long the cluster keeps the data of kind.
func (c *Client) ReadRetention(ctx context.Context, kind eventdb.RetentionKind) (retention time.Duration, err error) {
	err = c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		retention, err = tables.ReadRetention(ctx, kind)
		return err
	})
	return retention, err
}

// SetRetention changes the result of ReadRetention. Older data is then deleted in the background.
func (c *Client) SetRetention(ctx context.Context, caller *auth.Caller, kind eventdb.RetentionKind, retention time.Duration) error {
	if err := validateRetention(retention); err != nil {
		return err
	}
	return c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		return c.commitChange(ctx, tables, caller, newFleetChange(kind.GetAction(), retention.String()))
	})
}

// commitChange records a change that the insertion of its audit record applies, and waits for that.
func (c *Client) commitChange(ctx context.Context, tables *eventdb.Tables, caller *auth.Caller, change Change) error {
	if err := c.RecordChanges(ctx, caller, change); err != nil {
		return err
	}
	if err := c.waitForEvents(ctx, tables, change.MeetingID); err != nil {
		return fmt.Errorf("the change is stored, and applies once the history database has its record: %w", err)
	}
	return nil
}

func describeCommand(command eventdb.Command) Change {
	return Change{MeetingID: events.FleetID, Action: command.Action, UnixMs: command.UnixMs}
}

// EraseParticipant deletes the history of a participant, and returns the number of changed rows.
func (c *Client) EraseParticipant(ctx context.Context, caller *auth.Caller, participantID string) (rowCount int64, err error) {
	if err := auth.ValidateID("participant ID", participantID); err != nil {
		return 0, RejectInput(err)
	}
	err = c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		if rowCount, err = tables.CountParticipantRows(ctx, participantID); err != nil {
			return err
		}
		change, err := c.describeErasure(ctx, tables, participantID)
		if err == nil {
			err = c.commitChange(ctx, tables, caller, change)
		}
		if err != nil {
			return err
		}
		return tables.EraseParticipant(ctx, participantID)
	})
	return rowCount, err
}

// describeErasure needs tables that have every acknowledged event.
func (c *Client) describeErasure(ctx context.Context, tables *eventdb.Tables, participantID string) (Change, error) {
	// The tombstone has at least this time, so the caller's clock alone must not decide it.
	clusterTime, timeErr := tables.ReadClusterTime(ctx, c.outbox)
	storeID, idErr := c.outbox.ReadStoreID(ctx)
	scope, err := tables.ReadErasureScope(ctx, participantID, storeID, c.store.GetShards().GetCount())
	change := Change{MeetingID: events.FleetID, Action: eventdb.ActionErase, ParticipantID: participantID, UnixMs: clusterTime.UnixMilli(), Erasure: &scope}
	return change, cmp.Or(timeErr, idErr, err)
}

// Prune deletes the lessons, audit events and delivered webhook events that were recorded over retention ago, and returns their number.
func (c *Client) Prune(ctx context.Context, caller *auth.Caller, retention time.Duration) (recordCount int64, err error) {
	if err := validateRetention(retention); err != nil {
		return 0, err
	}
	var command eventdb.Command
	// The outbox's backlog is newer than any horizon, and on a full disk its insertion would take the space for the deletions.
	err = c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		// The command must not be recorded while the database is down.
		if _, err := tables.ReadRetention(ctx, eventdb.HistoryRetention); err != nil {
			return err
		}
		confirmedTime, err := c.store.ConfirmTime(ctx, time.Now())
		if err == nil && time.Since(confirmedTime) > maxPruneLag {
			return RejectInput(fmt.Errorf("nothing was deleted: the cluster has confirmed the time only up to %s, as after a downtime; "+
				"if this host's clock is right, first run galemeet history confirm-time %s", confirmedTime.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339)))
		}
		command = eventdb.NewPruneCommand(confirmedTime.Add(-retention))
		return err
	})
	if err != nil {
		return 0, err
	}
	err = c.RecordChanges(ctx, caller, describeCommand(command))
	for isComplete := false; !isComplete && err == nil; clock.Sleep(ctx, pruneInterval) {
		err = c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
			var totalCount int64
			totalCount, isComplete, err = tables.ContinueCommand(ctx, command)
			recordCount = max(recordCount, totalCount)
			return err
		})
	}
	if err != nil {
		return recordCount, fmt.Errorf("after %d records: %w", recordCount, err)
	}
	return recordCount, nil
}

// ReleaseDiskReserve is that of package database. It precedes all calls of a command that must delete rows on a full disk.
func (c *Client) ReleaseDiskReserve() (restoreReserve func()) {
	return database.ReleaseDiskReserve(c.environment.Config)
}

// PrepareErasure combines ListUnfinishedRecordings and ReleaseDiskReserve. The outbox's backlog gets only half of the reserve,
// so that Prune has space if the backlog does not fit. The caller must call restoreReserve also after an error.
func (c *Client) PrepareErasure(ctx context.Context, participantID string) (unfinished []eventdb.Recording, restoreReserve func(), err error) {
	restoreReserve = database.HalveDiskReserve(c.environment.Config)
	if unfinished, err = c.ListUnfinishedRecordings(ctx, participantID); err != nil {
		return nil, restoreReserve, err
	}
	return unfinished, c.ReleaseDiskReserve(), nil
}
