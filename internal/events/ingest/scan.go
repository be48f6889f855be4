package ingest

import (
	"context"
	"maps"
	"slices"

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
	generation := slices.Max(slices.Collect(maps.Keys(scan.Target)))
	lastVersion := store.NewVersion(generation, scan.Target[generation])
	var batch []events.StoredEvent
	for {
		records, err := c.outbox.ReadPage(ctx, scan.LastKey)
		if err != nil {
			return err
		}
		if len(records) == 0 {
			c.cursor.Inserted.Position, c.cursor.Scan = scan.Target, nil
			return c.insertEvents(ctx, batch)
		}
		for _, record := range records {
			scan.LastKey = record.Key
			// A newer record may have an older neighbor before LastKey, so it is left to the next pass.
			if record.Version > lastVersion || c.cursor.Inserted.Position.Contains(record.Version) {
				continue
			}
			decoded, err := record.DecodeEvents()
			scan.Target, batch = scan.Target.ExtendTo(record.Version), append(batch, decoded...)
			if err == nil && len(batch) >= maxBatchEventCount {
				err, batch = c.insertEvents(ctx, batch), nil
			}
			if err != nil {
				return err
			}
		}
	}
}
