package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The interval between two reads of the cursor grows from the first of these to the second.
const (
	minPollInterval = time.Millisecond
	maxPollInterval = 100 * time.Millisecond
)

var errBehind = errors.New("the history database does not have the newest events yet")

// WaitUntilCurrent returns once the database has the events of every change that was acknowledged before the call.
// With meetingIDs, it waits only for the changes of those meetings and of the fleet, whose erasures apply to every meeting.
// It needs Run to be called in some process.
func (i *Ingester) WaitUntilCurrent(ctx context.Context, meetingIDs ...string) error {
	shardCount, err := i.client.GetShards().ReadCount(ctx)
	if err != nil {
		return err
	}
	waits, ctx := errgroup.WithContext(ctx)
	for shardNumber := range shardCount + 1 {
		isInShard := func(id string) bool { return events.SelectShard(id, shardCount) == shardNumber }
		if len(meetingIDs) == 0 || isInShard(events.FleetID) || slices.ContainsFunc(meetingIDs, isInShard) {
			waits.Go(func() error { return i.selectShard(shardNumber).waitForOutbox(ctx) })
		}
	}
	return waits.Wait()
}

// waitForOutbox is WaitUntilCurrent for i.outbox alone.
func (i *Ingester) waitForOutbox(ctx context.Context) error {
	generation, err := i.outbox.IdentifyGeneration(ctx)
	if err != nil {
		return err
	}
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
		if cursor.GenerationID == generation.ID && cursor.Inserted.Position.Contains(version) && cursor.ReconciledGeneration == store.GetGeneration(version) {
			return nil
		}
	}
	return errBehind
}
