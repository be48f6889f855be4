package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Cursor tells which records of one outbox the database has. It is committed with their events.
type Cursor struct {
	OutboxID string           `json:"-"`
	Inserted events.Watermark `json:"inserted"`
	// Scan is set while the outbox is read in the order of its keys.
	Scan *Scan `json:"scan,omitempty"`
	// ReconciledGeneration is the last generation whose rosters have corrected the open sessions.
	ReconciledGeneration uint64 `json:"reconciled_generation"`
	// CompleteUnixMs precedes every event that the database lacks. During a catch-up it is long before Inserted.UnixMs.
	CompleteUnixMs int64 `json:"complete_unix_ms,omitempty"`
	// GenerationID is the store.Generation.ID of the last insertion.
	GenerationID string `json:"generation_id,omitempty"`
	// UncountedGapCount is the number of gaps that no process with metrics has counted yet.
	UncountedGapCount int `json:"uncounted_gap_count,omitempty"`
	// SourceVersions has, by outbox ID, the records that must precede the next commit of the cursor, which clears it.
	SourceVersions map[string]uint64 `json:"-"`
	// storedJSON is the stored form from which the cursor derives.
	storedJSON string
}

// GetLastVersion returns the highest version of which the database may have an event.
func (c *Cursor) GetLastVersion() uint64 {
	version := c.Inserted.Position.GetLastVersion()
	if c.Scan != nil {
		version = max(version, c.Scan.Target.GetLastVersion())
	}
	return version
}

// ForgetGenerations commits cursor without its positions from generation on, whose versions the store uses for other records.
func (t *Tables) ForgetGenerations(ctx context.Context, cursor *Cursor, generation uint64) error {
	cursor.Inserted.Position = maps.Clone(cursor.Inserted.Position)
	maps.DeleteFunc(cursor.Inserted.Position, func(number uint64, _ int64) bool { return number >= generation })
	cursor.Scan, cursor.ReconciledGeneration = nil, min(cursor.ReconciledGeneration, generation-1)
	return t.commitWithCursor(ctx, cursor, func(transaction *database.Transaction) error {
		// ListCorrections takes a session with a higher version for one that began after the rosters were read.
		_, err := transaction.ExecContext(ctx, "UPDATE open_sessions SET roster_version = $2 WHERE outbox_id = $1 AND roster_version > $2",
			cursor.OutboxID, int64(store.NewVersion(generation, 0)))
		return err
	})
}

// CheckSources returns ErrCursorChanged if a commit of cursor would lack its SourceVersions.
func (t *Tables) CheckSources(ctx context.Context, cursor *Cursor) error {
	return cursor.checkSources(ctx, t.database)
}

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
		if err := cursor.checkSources(ctx, transaction); err != nil {
			return err
		}
		if _, err := transaction.ExecContext(ctx, "INSERT INTO outbox_cursors VALUES ($1, $2) ON CONFLICT (outbox_id) DO UPDATE SET cursor_json = excluded.cursor_json", cursor.OutboxID, string(encoded)); err != nil {
			return err
		}
		return run(transaction)
	})
	if err == nil {
		cursor.storedJSON, cursor.SourceVersions = string(encoded), nil
	}
	return err
}

// listCursors returns the cursors of all outboxes, also those of replaced stores.
func (t *Tables) listCursors(ctx context.Context) ([]Cursor, error) {
	cursors, err := database.QueryRows(ctx, t.database, func(c *Cursor) []any { return []any{&c.OutboxID, &c.storedJSON} }, "SELECT outbox_id, cursor_json FROM outbox_cursors")
	for index := range cursors {
		err = cmp.Or(err, json.Unmarshal([]byte(cursors[index].storedJSON), &cursors[index]))
	}
	return cursors, err
}

// ReadLastGeneration returns the highest generation of any store whose events the database has, or 0.
func (t *Tables) ReadLastGeneration(ctx context.Context) (generation uint64, _ error) {
	cursors, err := t.listCursors(ctx)
	for _, cursor := range cursors {
		generation = max(generation, store.GetGeneration(cursor.GetLastVersion()))
	}
	return generation, err
}

// ShiftWatermarks stores cursor.Inserted, and returns the value from passCount calls earlier. That is empty for the first calls.
func (t *Tables) ShiftWatermarks(ctx context.Context, cursor *Cursor, passCount int) (oldest events.Watermark, _ error) {
	var watermarks []events.Watermark
	stored, err := database.QueryValue[string](ctx, t.database, "SELECT watermarks_json FROM outbox_watermarks WHERE outbox_id = $1", cursor.OutboxID)
	if err = cmp.Or(err, json.Unmarshal([]byte(cmp.Or(stored, "[]")), &watermarks)); err != nil {
		return oldest, err
	}
	if watermarks = append(watermarks, cursor.Inserted); len(watermarks) > passCount {
		oldest, watermarks = watermarks[0], watermarks[1:]
	}
	encoded, err := json.Marshal(watermarks)
	if err == nil {
		_, err = t.database.ExecuteStatement(ctx, "INSERT INTO outbox_watermarks VALUES ($1, $2) ON CONFLICT (outbox_id) DO UPDATE SET watermarks_json = excluded.watermarks_json", cursor.OutboxID, string(encoded))
	}
	return oldest, err
}
