// Package eventdb keeps sessions, lessons, audit events and the webhook's queue in the history database.
package eventdb

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Tables is safe for concurrent use.
type Tables struct{ database *database.Database }

// New returns the tables in opened.
func New(opened *database.Database) *Tables { return &Tables{opened} }

// ReadDatabaseID returns the random ID that the database got at the first call. Its replicas and backups have the same one.
func (t *Tables) ReadDatabaseID(ctx context.Context) (string, error) {
	for {
		id, err := database.QueryValue[string](ctx, t.database, "SELECT database_id FROM history_settings")
		if err != nil || id != "" {
			return id, err
		}
		if _, err := t.database.ExecuteStatement(ctx, "UPDATE history_settings SET database_id = $1, first_use_ms = "+t.database.FormatUnixMs()+" WHERE database_id = ''", rand.Text()); err != nil {
			return "", err
		}
	}
}

// ReadFirstUseTime returns the time of the first call of ReadDatabaseID.
func (t *Tables) ReadFirstUseTime(ctx context.Context) (time.Time, error) {
	unixMs, err := database.QueryValue[int64](ctx, t.database, "SELECT first_use_ms FROM history_settings")
	return time.UnixMilli(unixMs), err
}

// VerifyAttachment returns events.ErrOtherDatabase unless this database takes the records of outbox.
func (t *Tables) VerifyAttachment(ctx context.Context, outbox *events.Outbox) (databaseID, outboxID string, err error) {
	if databaseID, err = t.ReadDatabaseID(ctx); err == nil {
		outboxID, err = outbox.ReadID(ctx, databaseID)
	}
	return databaseID, outboxID, err
}

// ReadClusterTime returns the time at which events are recorded: that of the global controllers, unless
// both the database's clock and the local one are later. An early time would shorten the retention.
func (t *Tables) ReadClusterTime(ctx context.Context, outbox *events.Outbox) (time.Time, error) {
	reportedTime, err := outbox.ReadReportedTime(ctx)
	if err != nil {
		return reportedTime, err
	}
	databaseUnixMs, err := t.database.ReadUnixMs(ctx)
	return time.UnixMilli(max(reportedTime.UnixMilli(), min(databaseUnixMs, time.Now().UnixMilli()))), err
}

// EndStalledTransactions is database.Database.EndStalledTransactions.
func (t *Tables) EndStalledTransactions(ctx context.Context) error {
	return t.database.EndStalledTransactions(ctx)
}

// runExclusively runs a transaction that overlaps with no other call of it, in any process.
func (t *Tables) runExclusively(ctx context.Context, run func(*database.Transaction) error) error {
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		if _, err := transaction.ExecContext(ctx, "UPDATE webhook_state SET last_sequence_number = last_sequence_number"); err != nil {
			return err
		}
		return run(transaction)
	})
}

// Cursor tells which records of one outbox the database has. It is committed with their events.
type Cursor struct {
	OutboxID string           `json:"-"`
	Inserted events.Watermark `json:"inserted"`
	// Scan is set while the outbox is read in the order of its keys.
	Scan *Scan `json:"scan,omitempty"`
	// ReconciledGeneration is the last generation whose rosters have corrected the open sessions.
	ReconciledGeneration uint64 `json:"reconciled_generation"`
	// SourceVersions has, by outbox ID, the records that must precede the first commit of the cursor.
	SourceVersions map[string]uint64 `json:"-"`
	// storedJSON is the stored form from which the cursor derives.
	storedJSON string
}

// IsStored reports whether the database had the cursor when it was last read or written.
func (c *Cursor) IsStored() bool { return c.storedJSON != "" }

// checkSources returns ErrCursorChanged unless the database has the records of SourceVersions, or those of a later restore.
func (c *Cursor) checkSources(ctx context.Context, querier database.Querier) error {
	for outboxID, version := range c.SourceVersions {
		source, err := readCursor(ctx, querier, outboxID)
		if err != nil || !source.Inserted.Position.Contains(version) && source.ReconciledGeneration <= store.GetGeneration(version) {
			return cmp.Or(err, ErrCursorChanged)
		}
	}
	return nil
}

// Scan means that the database also has the records of Target whose keys are at most LastKey.
type Scan struct {
	Target  events.Position `json:"target"`
	LastKey string          `json:"last_key"`
	// Lost is the position of a gap that has been reported.
	Lost events.Position `json:"lost,omitempty"`
}

// ErrCursorChanged means that another process has inserted events, or that the database has gone back in time.
var ErrCursorChanged = errors.New("the history database does not have the cursor that this process last saw")

// ReadCursor returns an empty Cursor for an unknown outbox.
func (t *Tables) ReadCursor(ctx context.Context, outboxID string) (Cursor, error) {
	return readCursor(ctx, t.database, outboxID)
}

func readCursor(ctx context.Context, querier database.Querier, outboxID string) (cursor Cursor, err error) {
	cursor.OutboxID = outboxID
	cursor.storedJSON, err = readCursorJSON(ctx, querier, outboxID)
	if cursor.storedJSON != "" {
		err = json.Unmarshal([]byte(cursor.storedJSON), &cursor)
	}
	return cursor, err
}

func readCursorJSON(ctx context.Context, querier database.Querier, outboxID string) (string, error) {
	return database.QueryValue[string](ctx, querier, "SELECT cursor_json FROM outbox_cursors WHERE outbox_id = $1", outboxID)
}

// commitWithCursor commits the statements of run together with cursor, unless the stored cursor has changed since it was read or written.
func (t *Tables) commitWithCursor(ctx context.Context, cursor *Cursor, run func(*database.Transaction) error) error {
	encoded, err := json.Marshal(cursor)
	if err != nil {
		return err
	}
	err = t.runExclusively(ctx, func(transaction *database.Transaction) error {
		storedJSON, err := readCursorJSON(ctx, transaction, cursor.OutboxID)
		if err != nil {
			return err
		}
		if storedJSON != cursor.storedJSON {
			return ErrCursorChanged
		}
		if !cursor.IsStored() {
			if err := cursor.checkSources(ctx, transaction); err != nil {
				return err
			}
		}
		if _, err := transaction.ExecContext(ctx, "INSERT INTO outbox_cursors VALUES ($1, $2) ON CONFLICT (outbox_id) DO UPDATE SET cursor_json = excluded.cursor_json", cursor.OutboxID, string(encoded)); err != nil {
			return err
		}
		return run(transaction)
	})
	if err == nil {
		cursor.storedJSON = string(encoded)
	}
	return err
}
