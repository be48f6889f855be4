package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

const (
	// minRetention keeps a mistyped unit, such as 12m for months, from deleting everything.
	minRetention = 24 * time.Hour
	// pruneInterval separates the deletions of Prune, so that insertions continue.
	pruneInterval = 10 * time.Millisecond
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
	return c.changeHistory(ctx, caller, newFleetChange("set_"+string(kind), retention.String()), func(ctx context.Context, tables *eventdb.Tables) error {
		return tables.SetRetention(ctx, kind, retention)
	})
}

// changeHistory is callHistory with an audit record.
func (c *Client) changeHistory(ctx context.Context, caller *auth.Caller, change Change, call func(context.Context, *eventdb.Tables) error) error {
	return c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		return c.applyAudited(ctx, caller, func() error { return call(ctx, tables) }, change)
	})
}

// EraseParticipant deletes the history of a participant, and returns the number of changed rows.
func (c *Client) EraseParticipant(ctx context.Context, caller *auth.Caller, participantID string) (rowCount int64, err error) {
	if err := auth.ValidateID("participant ID", participantID); err != nil {
		return 0, RejectInput(err)
	}
	change := Change{MeetingID: events.FleetID, Action: eventdb.ActionErase, ParticipantID: participantID}
	err = c.changeHistory(ctx, caller, change, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		rowCount, err = tables.EraseParticipant(ctx, participantID)
		return err
	})
	return rowCount, err
}

// AttachDatabase makes the cluster write its events to the database of this cluster file.
func (c *Client) AttachDatabase(ctx context.Context, caller *auth.Caller) (databaseID string, err error) {
	err = c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		databaseID, err = tables.ReadDatabaseID(ctx)
		return err
	})
	if err != nil {
		return "", err
	}
	return databaseID, c.applyAudited(ctx, caller, func() error {
		return callStore(ctx, func(ctx context.Context) error { return c.outbox.AttachDatabase(ctx, databaseID) })
	}, newFleetChange("attach_database", databaseID))
}

// ImportDatabase copies the embedded database at path into the empty one of this cluster file, and returns the number of rows.
func (c *Client) ImportDatabase(ctx context.Context, caller *auth.Caller, path string) (rowCount int64, err error) {
	opened, err := c.openDatabase()
	if err == nil {
		err = c.recordFleetChange(ctx, caller, "import_database", path)
	}
	if err != nil {
		return 0, err
	}
	return opened.ImportEmbedded(ctx, path)
}

// Prune deletes the lessons, audit events and delivered webhook events that were recorded over retention ago, and returns their number.
func (c *Client) Prune(ctx context.Context, caller *auth.Caller, retention time.Duration) (recordCount int64, err error) {
	if err := validateRetention(retention); err != nil {
		return 0, err
	}
	var confirmedTime time.Time
	var backlogRetention time.Duration
	err = c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		if confirmedTime, err = c.store.ConfirmTime(ctx, time.Now()); err == nil {
			backlogRetention, err = tables.ReadRetention(ctx, eventdb.HistoryRetention)
		}
		return err
	})
	horizon := confirmedTime.Add(-retention)
	if err == nil {
		err = c.recordFleetChange(ctx, caller, "prune", horizon.UTC().Format(time.RFC3339))
	}
	for previousCount := int64(-1); recordCount > previousCount && err == nil; clock.Sleep(ctx, pruneInterval) {
		previousCount = recordCount
		err = c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
			deletedCount, err := tables.DeleteBefore(ctx, horizon)
			eventCount, _, queueErr := tables.ExpireQueue(ctx, confirmedTime, retention, backlogRetention)
			recordCount += deletedCount + eventCount
			return errors.Join(err, queueErr)
		})
	}
	if err != nil {
		return recordCount, fmt.Errorf("after %d records: %w", recordCount, err)
	}
	return recordCount, nil
}
