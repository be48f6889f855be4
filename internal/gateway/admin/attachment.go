package admin

import (
	"context"
	"fmt"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// AttachDatabase makes the cluster write its events to the database of this cluster file.
func (c *Client) AttachDatabase(ctx context.Context, caller *auth.Caller) (databaseID string, _ error) {
	opened, err := c.openDatabase()
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, commandHistoryTimeout)
	defer cancel()
	tables := eventdb.New(opened)
	var attachment events.Attachment
	err = callStore(ctx, func(ctx context.Context) (err error) {
		attachment, err = c.outbox.ReadAttachment(ctx)
		return err
	})
	if err == nil {
		err = tables.CheckSuccession(ctx, c.outbox)
	}
	if err == nil {
		err = tables.ReplaceImportedID(ctx, attachment)
	}
	if err == nil {
		databaseID, err = tables.ReadDatabaseID(ctx)
	}
	if err != nil {
		return "", err
	}
	return databaseID, c.applyAudited(ctx, caller, func() error {
		if err := opened.EndRetirement(ctx); err != nil {
			return err
		}
		return callStore(ctx, func(ctx context.Context) error { return c.outbox.AttachDatabase(ctx, databaseID) })
	}, newFleetChange("attach_database", databaseID))
}

// ImportDatabase copies the embedded database at path into the empty one of this cluster file, and returns the number of rows.
func (c *Client) ImportDatabase(ctx context.Context, caller *auth.Caller, path string) (rowCount int64, _ error) {
	opened, err := c.openDatabase()
	if err == nil {
		err = c.checkImportSource(ctx, path)
	}
	if err == nil {
		err = c.recordFleetChange(ctx, caller, "import_database", path)
	}
	if err != nil {
		return 0, err
	}
	if rowCount, err = opened.ImportEmbedded(ctx, path); err != nil {
		return 0, err
	}
	// This also excludes the original of a file that was copied to this host.
	if err := c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		_, err := tables.ReadDatabaseID(ctx)
		return err
	}); err != nil {
		return 0, fmt.Errorf("%s is imported, and the next gateway that uses the database completes the move: %w", path, err)
	}
	return rowCount, nil
}

func (c *Client) checkImportSource(ctx context.Context, path string) error {
	source, err := database.OpenFile(path)
	if err != nil {
		return err
	}
	defer source.Close()
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	if err := eventdb.New(source).CheckIdentity(ctx, c.outbox); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
