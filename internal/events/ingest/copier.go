package ingest

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// copier inserts records during one term. After any error its cursor is invalid.
type copier struct {
	*Ingester
	generation store.Generation
	cursor     eventdb.Cursor
	// lastBarrier is the result of the last writeBarrier.
	lastBarrier atomic.Pointer[timedBarrier]
}

// timedBarrier has a version above that of every commit before unixMs.
type timedBarrier struct {
	version uint64
	unixMs  int64
}

// writeBarrier is events.Outbox.WriteBarrier that advances the cursor's CompleteUnixMs once it is inserted. Any goroutine may call it.
func (c *copier) writeBarrier(ctx context.Context) (uint64, error) {
	startTime := time.Now()
	version, err := c.outbox.WriteBarrier(ctx)
	if err == nil {
		c.lastBarrier.Store(&timedBarrier{version, startTime.UnixMilli()})
	}
	return version, err
}

// copyRecords follows the outbox's changes. Whenever the store lacks those after the cursor, it scans the outbox.
func (c *copier) copyRecords(ctx context.Context) error {
	for hasChanges := true; ; hasChanges = false {
		version, err := c.writeBarrier(ctx)
		if err != nil {
			return err
		}
		generation := c.generation.Number
		if current, err := c.outbox.IdentifyGeneration(ctx); err != nil || current != c.generation {
			return cmp.Or(err, events.ErrRestored)
		}
		if err := c.adoptGeneration(ctx, version); err != nil {
			return err
		}
		if c.cursor.ReconciledGeneration != generation {
			if err := c.recordInherited(ctx); err != nil {
				return err
			}
		}
		if err := c.reportGap(ctx, version); err != nil {
			return err
		}
		if err := c.reportInheritedGap(ctx); err != nil {
			return err
		}
		if c.cursor.ReconciledGeneration != generation {
			err = c.reconcileSessions(ctx)
		} else if !hasChanges || c.cursor.Scan != nil {
			err = c.scanUntil(ctx, version)
		}
		if err == nil {
			err = c.followRecords(ctx, store.NewVersion(generation, c.cursor.Inserted.Position[generation]))
		}
		if err != nil {
			return err
		}
	}
}

// adoptGeneration makes the cursor one of the term's generation, whose newest record has version.
// A restore that could not read the database may have repeated the number of an earlier generation.
func (c *copier) adoptGeneration(ctx context.Context, version uint64) error {
	lastVersion, isOtherID := c.cursor.GetLastVersion(), c.cursor.GenerationID != c.generation.ID
	c.cursor.SetGeneration(c.generation)
	if lastVersion <= version && (!isOtherID || store.GetGeneration(lastVersion) < c.generation.Number) {
		return nil
	}
	c.failureCount.Inc()
	c.logger.Error("the store repeats a generation of the history database, so event IDs can repeat; run galemeet backup and restore to raise it",
		"generation", c.generation.Number, "database_generation", store.GetGeneration(lastVersion))
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return c.tables.ForgetGenerations(ctx, &c.cursor, c.generation.Number)
}

// reportGap starts a scan up to version if the outbox has deleted records that the database lacks, or a restore has discarded them.
func (c *copier) reportGap(ctx context.Context, version uint64) error {
	lost, err := c.outbox.ReadLost(ctx, c.cursor.Inserted.Position)
	if err != nil || len(lost.Position) == 0 || c.cursor.Scan != nil && c.cursor.Scan.Lost.ContainsAll(lost.Position) {
		return err
	}
	if err := c.recordGap(ctx, c.cursor.GetGapStartUnixMs(), lost.UnixMs); err != nil {
		return err
	}
	target := c.cursor.Inserted.Position.ExtendTo(version).ComputeUnion(lost.Position)
	c.cursor.Scan, c.cursor.ReconciledGeneration = &eventdb.Scan{Target: target, Lost: lost.Position}, 0
	return c.insertEvents(ctx, nil)
}

// recordGap adds the audit record of a gap to the outbox. The next commit of the cursor counts it.
func (c *copier) recordGap(ctx context.Context, startUnixMs, endUnixMs int64) error {
	startTime, endTime := formatTime(startUnixMs), formatTime(endUnixMs)
	c.cursor.UncountedGapCount++
	c.logger.Error("the history database has gone back in time, and lacks events that the store has deleted", "start_time", startTime, "end_time", endTime)
	gap := roster.Event{Kind: events.KindChanged, UnixMs: time.Now().UnixMilli(), ActorID: "policy/history", Detail: fmt.Sprintf("%s:%s/%s", eventdb.ActionGap, startTime, endTime)}
	return c.outbox.AddChanges(ctx, []events.StoredEvent{{RosterKey: events.FleetID, Event: gap}})
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }

// reconcileSessions inserts all records, and then corrects the open sessions from the rosters.
func (c *copier) reconcileSessions(ctx context.Context) error {
	shards := c.client.GetShards()
	members, version, err := rosterstore.ListSessions(ctx, shards.GetClient(c.shardNumber))
	// The count is read afterwards, so it omits every meeting whose roster a move has deleted.
	shardCount, countErr := shards.ReadGroupCount(ctx, c.shardNumber)
	// The meetings of a cancelable addition are still in this group, and may stay.
	layout, layoutErr := c.client.ReadShardLayout(ctx)
	shardCount = min(shardCount, layout.GetCommittedCount())
	if err = cmp.Or(err, countErr, layoutErr); err == nil {
		err = c.scanUntil(ctx, version)
	}
	if err != nil {
		return err
	}
	listContext, cancel := context.WithTimeout(ctx, reconciliationTimeout)
	defer cancel()
	corrections, err := c.tables.ListCorrections(listContext, &c.cursor, members, version, func(rosterKey string) bool {
		return sharding.SelectShard(rosterKey, shardCount) == c.shardNumber
	})
	if err != nil {
		return err
	}
	if err := c.insertEvents(ctx, corrections); err != nil {
		return err
	}
	c.cursor.ReconciledGeneration = store.GetGeneration(version)
	return c.insertEvents(ctx, nil)
}

// insertEvents commits the cursor as it is, with stored in as many batches as the limit requires.
func (c *copier) insertEvents(ctx context.Context, stored []events.StoredEvent) error {
	return c.splitEvents(stored, func(batch *eventdb.Batch, _ bool) error { return c.insertBatch(ctx, batch) })
}

// splitEvents calls handleBatch at least once. The cursor may pass stored only with the last batch. After a failure, the earlier ones are inserted again.
func (c *copier) splitEvents(stored []events.StoredEvent, handleBatch func(batch *eventdb.Batch, isLast bool) error) error {
	for isLast := false; !isLast; {
		eventCount := c.queue.limit.getEventCount()
		// Callers stop collecting just above the limit, and that remainder would double the number of transactions.
		if len(stored) <= eventCount+eventCount/4 {
			eventCount = len(stored)
		}
		batch, err := eventdb.NewBatch(stored[:eventCount])
		if stored, isLast = stored[eventCount:], eventCount == len(stored); err == nil {
			err = handleBatch(batch, isLast)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// insertBatch commits batch with the cursor.
func (c *copier) insertBatch(ctx context.Context, batch *eventdb.Batch) error {
	return c.queue.insertBatch(ctx, c, batch)
}

// stampCursor prepares the cursor for an insertion at clusterTime. peakTime is that of the store, or zero.
func (c *copier) stampCursor(clusterTime, peakTime time.Time) {
	c.cursor.Inserted.UnixMs, c.cursor.PeakUnixMs = clusterTime.UnixMilli(), max(0, peakTime.UnixMilli())
	if barrier := c.lastBarrier.Load(); barrier != nil && c.cursor.Inserted.Position.Contains(barrier.version) {
		c.cursor.CompleteUnixMs = min(barrier.unixMs, c.cursor.Inserted.UnixMs)
	}
	// A command's process may have found the gap, and no alert reads its counter.
	if c.hasMetrics {
		c.gapCount.Add(float64(c.cursor.UncountedGapCount))
		c.cursor.UncountedGapCount = 0
	}
}
