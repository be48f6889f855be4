package ingest

import (
	"context"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// scanUntil completes the scan in progress, and scans again if the cursor then lacks version.
func (c *copier) scanUntil(ctx context.Context, version uint64) error {
	if scan := c.cursor.Scan; scan != nil && scan.Target[store.GetGeneration(version)] == 0 {
		// The restored store may have other records before LastKey.
		scan.Target, scan.LastKey = scan.Target.ExtendTo(version), ""
	}
	for c.cursor.Scan != nil || !c.cursor.Inserted.Position.Contains(version) {
		if c.cursor.Scan == nil {
			c.cursor.Scan = &eventdb.Scan{Target: c.cursor.Inserted.Position.ExtendTo(version)}
		}
		if err := c.completeScan(ctx, c.cursor.Scan); err != nil {
			return err
		}
	}
	return nil
}

// completeScan inserts the records in the order of their keys, which is the commit order within each roster.
func (c *copier) completeScan(ctx context.Context, scan *eventdb.Scan) error {
	lastVersion, lastKey := scan.Target.GetLastVersion(), scan.LastKey
	var stored []events.StoredEvent
	insertStored := func(isComplete bool) error {
		return c.splitEvents(stored, func(batch *eventdb.Batch, isLast bool) error {
			if isLast && isComplete {
				c.cursor.Inserted.Position, c.cursor.Scan = scan.Target, nil
			} else if isLast {
				scan.LastKey, stored = lastKey, nil
			}
			return c.insertBatch(ctx, batch)
		})
	}
	for {
		records, err := c.outbox.ReadPage(ctx, lastKey)
		if err != nil {
			return err
		}
		if len(records) == 0 {
			return insertStored(true)
		}
		for _, record := range records {
			lastKey = record.Key
			// A newer record may have an older neighbor before LastKey, so it is left to the next pass.
			if record.Version > lastVersion || c.cursor.Inserted.Position.Contains(record.Version) {
				continue
			}
			decoded, err := record.DecodeEvents()
			scan.Target, stored = scan.Target.ExtendTo(record.Version), append(stored, decoded...)
			if err == nil && len(stored) >= c.queue.limit.getEventCount() {
				err = insertStored(false)
			}
			if err != nil {
				return err
			}
		}
	}
}
