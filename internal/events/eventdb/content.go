package eventdb

import (
	"cmp"
	"context"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

// Content tells which events a database has.
type Content struct {
	// DatabaseID is empty before the first use.
	DatabaseID string
	// Positions is indexed by outbox ID.
	Positions map[string]events.Position
}

// ReadContent changes nothing, unlike ReadDatabaseID.
func (t *Tables) ReadContent(ctx context.Context) (Content, error) {
	databaseID, err := database.QueryValue[string](ctx, t.database, "SELECT database_id FROM history_settings")
	cursors, listErr := t.listCursors(ctx)
	content := Content{databaseID, map[string]events.Position{}}
	for _, cursor := range cursors {
		content.Positions[cursor.OutboxID] = cursor.Inserted.Position
	}
	return content, cmp.Or(err, listErr)
}

// Contains reports whether c has every event of other.
func (c Content) Contains(other Content) bool {
	for outboxID, position := range other.Positions {
		if c.DatabaseID != other.DatabaseID || !c.Positions[outboxID].ContainsAll(position) {
			return false
		}
	}
	return true
}
