package ingest

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

const (
	// batchInterval is how long a batch collects records unless a reader waits for them.
	batchInterval = 200 * time.Millisecond
	// maxQueuedUpdateCount holds the store transactions that arrive during an insertion.
	maxQueuedUpdateCount = 4096
)

// versionedBatch completes the store transactions up to version. That is 0 if it completes none, since the cursor cannot point into one.
type versionedBatch struct {
	batch   *eventdb.Batch
	version uint64
}

// followRecords inserts the records after version in commit order. It returns nil if the store no longer has those changes.
// Receiving records, building a batch and inserting the previous one run concurrently.
func (c *copier) followRecords(ctx context.Context, version uint64) error {
	stages, ctx := errgroup.WithContext(ctx)
	updates, batches := make(chan []events.Record, maxQueuedUpdateCount), make(chan versionedBatch)
	stages.Go(func() error {
		defer close(updates)
		return c.outbox.FollowRecords(ctx, c.generation.ID, version, func(records []events.Record) error { return sendValue(ctx, updates, records) })
	})
	stages.Go(func() error {
		defer close(batches)
		for records := range updates {
			if err := c.buildBatches(ctx, collectRecords(records, updates), batches); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error {
		for next := range batches {
			c.cursor.Inserted.Position = c.cursor.Inserted.Position.ExtendTo(next.version)
			if err := c.insertBatch(ctx, next.batch); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

func sendValue[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// collectRecords appends the updates of up to batchInterval to records.
func collectRecords(records []events.Record, updates <-chan []events.Record) []events.Record {
	deadline, hasReader := time.After(batchInterval), slices.ContainsFunc(records, events.Record.IsBarrier)
	for len(records) < maxBatchEventCount && (!hasReader || len(updates) > 0) {
		select {
		case update, isOpen := <-updates:
			records, hasReader = append(records, update...), hasReader || !isOpen || slices.ContainsFunc(update, events.Record.IsBarrier)
		case <-deadline:
			return records
		}
	}
	return records
}

func (c *copier) buildBatches(ctx context.Context, records []events.Record, batches chan<- versionedBatch) error {
	var stored []events.StoredEvent
	for index, record := range records {
		decoded, err := record.DecodeEvents()
		if err != nil {
			return err
		}
		stored = append(stored, decoded...)
		if index < len(records)-1 && (len(stored) < c.queue.limit.getEventCount() || records[index+1].Version == record.Version) {
			continue
		}
		err = c.splitEvents(stored, func(batch *eventdb.Batch, isLast bool) error {
			if !isLast {
				return sendValue(ctx, batches, versionedBatch{batch: batch})
			}
			return sendValue(ctx, batches, versionedBatch{batch, record.Version})
		})
		if stored = nil; err != nil {
			return err
		}
	}
	return nil
}
