package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/events"
)

const (
	// batchInterval is how long a batch collects records unless a reader waits for them.
	batchInterval = 200 * time.Millisecond
	// maxQueuedUpdateCount holds the store transactions that arrive during an insertion.
	maxQueuedUpdateCount = 4096
)

// followRecords inserts the records after version in commit order. It returns nil if the store no longer has those changes.
func (c *copier) followRecords(ctx context.Context, version uint64) error {
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates := make(chan []events.Record, maxQueuedUpdateCount)
	var followErr error
	follower.Go(func() {
		defer close(updates)
		followErr = c.outbox.FollowRecords(ctx, version, func(records []events.Record) error {
			select {
			case updates <- records:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	for records := range updates {
		if err := c.insertRecords(ctx, collectRecords(records, updates)); err != nil {
			return err
		}
	}
	return followErr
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

// insertRecords ends each batch at the end of a store transaction, since the cursor cannot point into one.
func (c *copier) insertRecords(ctx context.Context, records []events.Record) error {
	var batch []events.StoredEvent
	for index, record := range records {
		decoded, err := record.DecodeEvents()
		batch = append(batch, decoded...)
		if err == nil && (index == len(records)-1 || len(batch) >= maxBatchEventCount && records[index+1].Version != record.Version) {
			c.cursor.Inserted.Position = c.cursor.Inserted.Position.ExtendTo(record.Version)
			err, batch = c.insertBatch(ctx, batch), nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}
