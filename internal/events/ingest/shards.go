package ingest

import (
	"context"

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
	cursor.SourceVersions = map[string]uint64{}
	for index, sourceNumber := range sharding.ListShards(i.shardNumber - 1) {
		outboxID, err := i.selectShard(sourceNumber).waitForOutbox(ctx)
		if err != nil {
			return err
		}
		cursor.SourceVersions[outboxID] = origin.SourceVersions[index]
	}
	return nil
}
