package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The interval between two reads of the cursor grows from the first of these to the second.
const (
	minPollInterval = time.Millisecond
	maxPollInterval = 100 * time.Millisecond
)

var errBehind = errors.New("the history database does not have the newest events yet")

// WaitUntilCurrent returns once the database has the events of every change that was acknowledged before the call.
// It needs Run to be called in some process.
func (i *Ingester) WaitUntilCurrent(ctx context.Context) error {
	_, outboxID, err := i.tables.VerifyAttachment(ctx, i.outbox)
	if err != nil {
		return err
	}
	version, err := i.outbox.WriteBarrier(ctx)
	if err != nil {
		return err
	}
	for interval := minPollInterval; clock.Sleep(ctx, interval); interval = min(interval+interval/4, maxPollInterval) {
		cursor, err := i.tables.ReadCursor(ctx, outboxID)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if cursor.Inserted.Position.Contains(version) && cursor.ReconciledGeneration == store.GetGeneration(version) {
			return nil
		}
	}
	return errBehind
}
