package eventdb

import (
	"cmp"
	"context"
	"slices"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

// Content tells which events a database has.
type Content struct {
	// DatabaseID is empty before the first use.
	DatabaseID string
	// Positions is indexed by outbox ID.
	Positions map[string]events.Position
	// generationIDs has the Cursor.GenerationIDs by outbox ID.
	generationIDs map[string]map[uint64]string
	// gapActions has the audit actions of the periods whose events are missing in spite of Positions.
	gapActions []string
	// lastUnixMs is the time of the last insertion, and reachedUnixMs is that limited by Cursor.PeakUnixMs.
	lastUnixMs, reachedUnixMs int64
}

// ReadContent changes nothing, unlike ReadDatabaseID.
func (t *Tables) ReadContent(ctx context.Context) (Content, error) {
	databaseID, err := database.QueryValue[string](ctx, t.database, "SELECT database_id FROM history_settings")
	cursors, listErr := t.ReadCursors(ctx)
	gapActions, gapErr := t.ListFleetActions(ctx, ActionGap)
	content := Content{DatabaseID: databaseID, Positions: map[string]events.Position{}, generationIDs: map[string]map[uint64]string{}, gapActions: gapActions}
	for _, cursor := range cursors {
		content.Positions[cursor.OutboxID] = cursor.Inserted.Position
		content.generationIDs[cursor.OutboxID] = cursor.GenerationIDs
		content.lastUnixMs = max(content.lastUnixMs, cursor.Inserted.UnixMs)
		content.reachedUnixMs = max(content.reachedUnixMs, min(cursor.Inserted.UnixMs, cmp.Or(cursor.PeakUnixMs, cursor.Inserted.UnixMs)))
	}
	return content, cmp.Or(err, listErr, gapErr)
}

// GetLastUnixMs returns the time of the last insertion as far as its store had reached it, or 0.
func (c Content) GetLastUnixMs() int64 { return c.reachedUnixMs }

// Contains reports whether c has every event of other.
func (c Content) Contains(other Content) bool {
	for outboxID, position := range other.Positions {
		if c.DatabaseID != other.DatabaseID || !c.Positions[outboxID].ContainsAll(position) {
			return false
		}
		for number, otherID := range other.generationIDs[outboxID] {
			if id, isKnown := c.generationIDs[outboxID][number]; isKnown && id != otherID {
				return false
			}
		}
	}
	return !slices.ContainsFunc(c.gapActions, func(action string) bool {
		startTime, _, _ := ParseGap(action)
		return max(0, startTime.UnixMilli()) < other.lastUnixMs && !slices.Contains(other.gapActions, action)
	})
}
