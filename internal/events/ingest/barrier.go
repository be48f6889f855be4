package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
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
	var shardNumbers []int
	for shardNumber := range shardCount + 1 {
		isInShard := func(id string) bool { return events.SelectShard(id, shardCount) == shardNumber }
		if len(meetingIDs) == 0 || isInShard(events.FleetID) || slices.ContainsFunc(meetingIDs, isInShard) {
			shardNumbers = append(shardNumbers, shardNumber)
		}
	}
	return i.waitForOutboxes(ctx, shardNumbers)
}

// outboxBarrier is a record that follows every acknowledged change of one outbox.
type outboxBarrier struct {
	outboxID, generationID string
	version                uint64
}

func (b outboxBarrier) isInserted(cursor eventdb.Cursor) bool {
	return cursor.GenerationID == b.generationID && cursor.Inserted.Position.Contains(b.version) && cursor.ReconciledGeneration == store.GetGeneration(b.version)
}

// waitForOutboxes is WaitUntilCurrent for the groups with shardNumbers. Its number of queries does not depend on theirs.
func (i *Ingester) waitForOutboxes(ctx context.Context, shardNumbers []int) error {
	_, outboxID, err := i.tables.VerifyAttachment(ctx, i.outbox)
	if err != nil {
		return err
	}
	barriers := make([]outboxBarrier, len(shardNumbers))
	writes, writeContext := errgroup.WithContext(ctx)
	for index, shardNumber := range shardNumbers {
		writes.Go(func() error {
			outbox := i.outbox.SelectShard(shardNumber)
			generation, err := outbox.IdentifyGeneration(writeContext)
			if err != nil {
				return err
			}
			version, err := outbox.WriteBarrier(writeContext)
			barriers[index] = outboxBarrier{events.FormatOutboxID(events.GetStoreID(outboxID), shardNumber), generation.ID, version}
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	for interval := minPollInterval; clock.Sleep(ctx, interval); interval = min(interval+interval/4, maxPollInterval) {
		cursors, err := i.tables.ReadCursors(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if !slices.ContainsFunc(barriers, func(barrier outboxBarrier) bool { return !barrier.isInserted(cursors[barrier.outboxID]) }) {
			return nil
		}
	}
	return errBehind
}
