package ingest

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	// refillPassCount is the number of maintenance intervals for which an inserted record stays
	// in the outbox. A database that fails over to a replica within that lag loses nothing.
	refillPassCount = 5
	// stepInterval separates deletions, so that few commits and insertions wait for one.
	stepInterval        = 10 * time.Millisecond
	erasurePollInterval = time.Second
	// commandTimeout allows a replay to read the webhook's whole queue.
	commandTimeout = 5 * time.Minute
)

func (i *Ingester) runMaintenance(ctx context.Context, databaseID string, writeBarrier func(context.Context) (uint64, error)) error {
	var deleted events.Position
	for clock.Sleep(ctx, i.MaintenanceInterval) {
		// The barrier causes an insertion, which detects an idle database that has gone back in time.
		if _, err := writeBarrier(ctx); err != nil {
			return err
		}
		inserted, err := i.selectDeletable(ctx)
		// A position stays the same during a long scan, and each pass reads every key.
		if err == nil && !deleted.ContainsAll(inserted.Position) {
			deleted, err = inserted.Position, i.deleteRecords(ctx, databaseID, inserted)
		}
		if err != nil {
			return err
		}
		// A failing expiry must not stop the insertions.
		if i.shardNumber == sharding.GlobalGroup {
			i.reportFailure(ctx, i.deleteExpiredRows(ctx))
		}
	}
	return ctx.Err()
}

// selectDeletable returns the records that the database has had for refillPassCount passes, which may be those of earlier terms.
func (i *Ingester) selectDeletable(ctx context.Context) (events.Watermark, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, cursor, err := i.readCursor(ctx)
	if err != nil {
		return events.Watermark{}, err
	}
	oldest, err := i.tables.ShiftWatermarks(ctx, &cursor, refillPassCount)
	if !cursor.Inserted.Position.ContainsAll(oldest.Position) {
		return events.Watermark{}, err
	}
	return oldest, err
}

// runHeartbeat tells the bootstrap or restore of another store that this one still uses the database.
func (i *Ingester) runHeartbeat(ctx context.Context) error {
	for clock.Sleep(ctx, eventdb.HeartbeatInterval) {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		if _, err := i.outbox.IdentifyGeneration(stepContext); err == nil {
			_ = i.tables.RecordHeartbeat(stepContext) // The insertions report a database that fails.
		}
		cancel()
	}
	return ctx.Err()
}

// runErasures completes the erasures that a replay has inserted, or whose command has failed.
func (i *Ingester) runErasures(ctx context.Context) error {
	for interval := stepInterval; clock.Sleep(ctx, interval); {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		hadWork, err := i.tables.ContinueErasures(stepContext)
		if cancel(); err != nil {
			return err
		}
		if interval = erasurePollInterval; hadWork {
			interval = stepInterval
		}
	}
	return ctx.Err()
}

// runCommands completes the commands that a refill has inserted, or whose caller has failed. Their failure must not stop the insertions.
func (i *Ingester) runCommands(ctx context.Context) error {
	for interval := erasurePollInterval; clock.Sleep(ctx, interval); {
		stepContext, cancel := context.WithTimeout(ctx, commandTimeout)
		hadWork, err := i.tables.ContinuePendingCommands(stepContext)
		cancel()
		i.reportFailure(ctx, err)
		if interval = erasurePollInterval; hadWork && err == nil {
			interval = stepInterval
		}
	}
	return ctx.Err()
}

func (i *Ingester) deleteRecords(ctx context.Context, databaseID string, inserted events.Watermark) error {
	for lastKey := ""; clock.Sleep(ctx, stepInterval); {
		records, err := i.outbox.ReadPage(ctx, lastKey, clientv3.WithKeysOnly())
		if err != nil || len(records) == 0 {
			return err
		}
		lastKey = records[len(records)-1].Key
		records = slices.DeleteFunc(records, func(record events.Record) bool {
			return record.IsBarrier() || !inserted.Position.Contains(record.Version)
		})
		if len(records) > 0 {
			if err := i.outbox.DeleteRecords(ctx, databaseID, records, inserted.UnixMs); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// deleteExpiredRows works for at most one MaintenanceInterval, so that a shortened retention does not stop the deletion of records.
func (i *Ingester) deleteExpiredRows(ctx context.Context) error {
	for deadline := time.Now().Add(i.MaintenanceInterval); ; {
		deletedCount, err := i.deleteExpiredBatch(ctx)
		if err != nil || deletedCount == 0 || time.Now().After(deadline) || !clock.Sleep(ctx, stepInterval) {
			return err
		}
	}
}

func (i *Ingester) deleteExpiredBatch(ctx context.Context) (deletedCount int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	confirmedTime, err := i.client.ConfirmTime(ctx, time.Now())
	if err != nil {
		return 0, err
	}
	retention, err := i.tables.ReadRetention(ctx, eventdb.HistoryRetention)
	if err != nil {
		return 0, err
	}
	eventCount, droppedCount, err := i.tables.ExpireQueue(ctx, confirmedTime, retention, retention)
	if err != nil {
		return 0, err
	}
	if droppedCount > 0 {
		i.droppedCount.Add(float64(droppedCount))
		i.logger.Error("events expired before the webhook's receiver confirmed them", "event_count", droppedCount)
	}
	deletedCount, err = i.tables.DeleteBefore(ctx, confirmedTime.Add(-retention))
	return eventCount + deletedCount, err
}
