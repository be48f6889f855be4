package ingest

import (
	"context"
	"errors"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// selectShard returns the Ingester of a known shard.
func (i *Ingester) selectShard(shardNumber int) *Ingester {
	selected := *i
	selected.shardNumber, selected.outbox = shardNumber, i.outbox.SelectShard(shardNumber)
	return &selected
}

// waitForSources returns once the database has all events of this shard's meetings from before
// their move, which stay in the outboxes of their previous shards. It sets cursor.SourceVersions.
func (i *Ingester) waitForSources(ctx context.Context, cursor *eventdb.Cursor) error {
	origin, _, err := i.client.GetShards().GetClient(i.shardNumber).ReadShardOrigin(ctx)
	if err != nil {
		return err
	}
	sourceNumbers := sharding.ListShards(i.shardNumber - 1)
	cursor.SourceVersions = map[string]uint64{}
	for index, sourceNumber := range sourceNumbers {
		cursor.SourceVersions[events.FormatOutboxID(events.GetStoreID(cursor.OutboxID), sourceNumber)] = origin.SourceVersions[index]
	}
	// A stored cursor proves nothing: it may be that of a shard with the same number, which a restore has dropped.
	checkContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := i.tables.CheckSources(checkContext, cursor); !errors.Is(err, eventdb.ErrCursorChanged) {
		return err
	}
	return i.waitForOutboxes(ctx, sourceNumbers)
}
