package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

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
	// PeakUnixMs is the store's peak time at the last insertion, or 0. Unlike Inserted.UnixMs, it does not follow a fast clock at once.
	PeakUnixMs int64 `json:"peak_unix_ms,omitempty"`
	// GenerationID is the store.Generation.ID of the last insertion.
	GenerationID string `json:"generation_id,omitempty"`
	// GenerationIDs has the values of GenerationID by their numbers, which restores on empty hosts can repeat. It may lack the early ones.
	GenerationIDs map[uint64]string `json:"generation_ids,omitempty"`
	// UncountedGapCount is the number of gaps that no process with metrics has counted yet.
	UncountedGapCount int `json:"uncounted_gap_count,omitempty"`
	// LostPositions has, by the outbox ID of a replaced store or a dropped shard, the position of a gap that has been reported.
	LostPositions map[string]events.Position `json:"lost_positions,omitempty"`
	// SourceVersions has, by outbox ID, the records that must precede the next commit of the cursor, which clears it.
	SourceVersions map[string]uint64 `json:"-"`
	// storedJSON is the stored form from which the cursor derives.
	storedJSON string
}

// SetGeneration changes GenerationID and GenerationIDs. It does not change a copy of c.
func (c *Cursor) SetGeneration(generation store.Generation) {
	ids := map[uint64]string{}
	maps.Copy(ids, c.GenerationIDs)
	c.GenerationID, c.GenerationIDs, ids[generation.Number] = generation.ID, ids, generation.ID
}

func (c *Cursor) hasGeneration(generation store.Generation) bool {
	id, hasID := c.GenerationIDs[generation.Number]
	return hasID && id == generation.ID
}

// GetGapStartUnixMs returns the start of the period whose events the database may lack, or 0 if that is unknown.
func (c *Cursor) GetGapStartUnixMs() int64 { return cmp.Or(c.CompleteUnixMs, c.Inserted.UnixMs) }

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
	return t.commitWithCursors(ctx, []*Cursor{cursor}, func(transaction *database.Transaction) error {
		// ListCorrections takes a session with a higher version for one that began after the rosters were read.
		_, err := transaction.ExecContext(ctx, "UPDATE open_sessions SET roster_version = $2 WHERE outbox_id = $1 AND roster_version > $2",
			cursor.OutboxID, int64(store.NewVersion(generation, 0)))
		return err
	})
}

// CheckSources returns ErrCursorChanged if a commit of cursor would lack its SourceVersions.
func (t *Tables) CheckSources(ctx context.Context, cursor *Cursor) error {
	stored, err := t.ReadCursors(ctx)
	return cmp.Or(err, cursor.checkSources(stored))
}

// checkSources returns ErrCursorChanged unless stored has the records of SourceVersions, or those of a later restore.
func (c *Cursor) checkSources(stored map[string]Cursor) error {
	for outboxID, version := range c.SourceVersions {
		if source := stored[outboxID]; !source.Inserted.Position.Contains(version) && source.ReconciledGeneration <= store.GetGeneration(version) {
			return ErrCursorChanged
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
	cursors, err := t.ReadCursors(ctx)
	cursor := cursors[outboxID]
	cursor.OutboxID = outboxID
	return cursor, err
}

// ReadCursors returns the cursors of all outboxes by their IDs, also those of replaced stores.
func (t *Tables) ReadCursors(ctx context.Context) (map[string]Cursor, error) {
	return readCursors(ctx, t.database)
}

func readCursors(ctx context.Context, querier database.Querier) (map[string]Cursor, error) {
	rows, err := database.QueryRows(ctx, querier, func(c *Cursor) []any { return []any{&c.OutboxID, &c.storedJSON} }, "SELECT outbox_id, cursor_json FROM outbox_cursors")
	cursors := map[string]Cursor{}
	for _, cursor := range rows {
		err = cmp.Or(err, json.Unmarshal([]byte(cursor.storedJSON), &cursor))
		cursors[cursor.OutboxID] = cursor
	}
	return cursors, err
}

// commitWithCursors commits the statements of run together with cursors, which are of different
// outboxes, unless one of the stored cursors has changed since it was read or written.
func (t *Tables) commitWithCursors(ctx context.Context, cursors []*Cursor, run func(*database.Transaction) error) error {
	rows := make([][]any, len(cursors))
	for index, cursor := range cursors {
		encoded, err := json.Marshal(cursor)
		if err != nil {
			return err
		}
		rows[index] = []any{cursor.OutboxID, string(encoded)}
	}
	err := t.runExclusively(ctx, func(transaction *database.Transaction) error {
		stored, err := readCursors(ctx, transaction)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(cursors, func(c *Cursor) bool {
			return stored[c.OutboxID].storedJSON != c.storedJSON || c.checkSources(stored) != nil
		}) {
			return ErrCursorChanged
		}
		const upsertCursors = "INSERT INTO outbox_cursors SELECT * FROM input WHERE true ON CONFLICT (outbox_id) DO UPDATE SET cursor_json = excluded.cursor_json"
		if err := transaction.ExecuteForRows(ctx, "outbox_id, cursor_json", rows, upsertCursors); err != nil {
			return err
		}
		return run(transaction)
	})
	if err != nil {
		return err
	}
	for index, cursor := range cursors {
		cursor.storedJSON, cursor.SourceVersions = rows[index][1].(string), nil
	}
	return nil
}

// ReadLastGeneration returns the highest generation of any store whose events the database has, or 0.
func (t *Tables) ReadLastGeneration(ctx context.Context) (generation uint64, _ error) {
	cursors, err := t.ReadCursors(ctx)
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
