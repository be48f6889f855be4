package ingest

import (
	"cmp"
	"context"
	"math"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// recordInherited stores what only the database has of earlier generations, or had when a restore or bootstrap read it.
func (c *copier) recordInherited(ctx context.Context) error {
	if c.shardNumber == sharding.GlobalGroup {
		readContext, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		summary, err := c.tables.ReadSummary(readContext)
		if err == nil {
			err = c.outbox.RecordInherited(ctx, c.generation.Number, summary)
		}
		if err != nil {
			return err
		}
	}
	inherited, err := c.outbox.ReadInherited(ctx)
	if err != nil {
		return err
	}
	return c.outbox.RecordDiscarded(ctx, c.generation.Number, c.cursor.Inserted.ComputeUnion(inherited[c.cursor.OutboxID]))
}

// reportInheritedGap is reportGap for the outboxes of replaced stores and dropped shards, which have no ingester.
func (c *copier) reportInheritedGap(ctx context.Context) error {
	if c.shardNumber != sharding.GlobalGroup {
		return nil
	}
	inherited, err := c.outbox.ReadInherited(ctx)
	if err != nil || len(inherited) == 0 {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	cursors, readErr := c.tables.ReadCursors(readContext)
	shardCount, err := c.outbox.ReadShardCount(ctx)
	if err = cmp.Or(readErr, err); err != nil {
		return err
	}
	for shardNumber := range shardCount + 1 {
		delete(inherited, events.FormatOutboxID(c.cursor.OutboxID, shardNumber))
	}
	startUnixMs, endUnixMs := int64(math.MaxInt64), int64(0)
	lostPositions, hasNewGap := map[string]events.Position{}, false
	for outboxID, watermark := range inherited {
		cursor := cursors[outboxID]
		if cursor.Inserted.Position.ContainsAll(watermark.Position) {
			continue
		}
		if lostPositions[outboxID] = watermark.Position; !c.cursor.LostPositions[outboxID].ContainsAll(watermark.Position) {
			startUnixMs, endUnixMs, hasNewGap = min(startUnixMs, cursor.GetGapStartUnixMs()), max(endUnixMs, watermark.UnixMs), true
		}
	}
	if !hasNewGap {
		return nil
	}
	if err := c.recordGap(ctx, startUnixMs, endUnixMs); err != nil {
		return err
	}
	c.cursor.LostPositions = lostPositions
	return c.insertEvents(ctx, nil)
}
