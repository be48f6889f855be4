package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

const (
	// maxClusterTimeAge is how long insertions reuse one reading of the cluster's time.
	maxClusterTimeAge = time.Second
	// regroupingDivisor gives the part of a shared transaction's duration for which the next one waits for the same outboxes.
	// The first to return would otherwise run alone, and every other batch would take two transactions.
	regroupingDivisor = 20
)

// errGroupFailed makes each batch of a group repeat its insertion alone, so that one outbox's failure ends no other's term.
var errGroupFailed = errors.New("a transaction with the batches of several outboxes has failed")

// insertionQueue commits the waiting batches of a process's outboxes in one transaction. Transactions exclude each
// other, so separate ones would delay a reader by their round trips times the number of shards.
type insertionQueue struct {
	mutex   sync.Mutex
	waiting []*queuedBatch

	// transactionLock is held from before a transaction takes a connection and starts its timeout. It guards the fields below.
	transactionLock                      chan struct{}
	limit                                batchLimit
	clusterTime, peakTime, clockReadTime time.Time
	// regroupingTime is the earliest start of the next transaction.
	regroupingTime time.Time
}

type queuedBatch struct {
	copier *copier
	batch  *eventdb.Batch
	// result receives one value, before the transaction that has taken the batch releases its lock.
	result chan error
}

func newInsertionQueue() *insertionQueue {
	return &insertionQueue{transactionLock: make(chan struct{}, 1)}
}

// insertBatch commits batch with the cursor of c. After an error, another goroutine may still use that cursor.
func (q *insertionQueue) insertBatch(ctx context.Context, c *copier, batch *eventdb.Batch) error {
	own := &queuedBatch{c, batch, make(chan error, 1)}
	q.mutex.Lock()
	q.waiting = append(q.waiting, own)
	q.mutex.Unlock()
	err := q.waitForResult(ctx, own, q.takeGroup)
	if errors.Is(err, errGroupFailed) {
		err = q.waitForResult(ctx, own, func(own *queuedBatch) []*queuedBatch { return []*queuedBatch{own} })
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(queued *queuedBatch) bool { return queued == own })
	return err
}

// waitForResult inserts the result of selectGroup, unless another caller's group includes own.
func (q *insertionQueue) waitForResult(ctx context.Context, own *queuedBatch, selectGroup func(own *queuedBatch) []*queuedBatch) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-own.result:
		return err
	case q.transactionLock <- struct{}{}:
		defer func() { <-q.transactionLock }()
	}
	if len(own.result) == 0 {
		clock.Sleep(ctx, time.Until(q.regroupingTime))
		group := selectGroup(own)
		err := q.insertGroup(ctx, group)
		if err != nil {
			q.limit.reset()
		}
		if err != nil && len(group) > 1 {
			err = errGroupFailed
		}
		for _, member := range group {
			member.result <- err
		}
	}
	return <-own.result
}

// takeGroup removes own from the queue, with each other batch that still fits the limit.
func (q *insertionQueue) takeGroup(own *queuedBatch) (group []*queuedBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	freeEventCount := max(0, q.limit.getEventCount()-own.batch.CountEvents())
	q.waiting = slices.DeleteFunc(q.waiting, func(queued *queuedBatch) bool {
		if queued != own {
			if queued.batch.CountEvents() > freeEventCount {
				return false
			}
			freeEventCount -= queued.batch.CountEvents()
		}
		group = append(group, queued)
		return true
	})
	return group
}

func (q *insertionQueue) insertGroup(ctx context.Context, group []*queuedBatch) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	ingester := group[0].copier.Ingester
	if time.Since(q.clockReadTime) > maxClusterTimeAge {
		if q.clusterTime, err = ingester.tables.ReadClusterTime(ctx, ingester.outbox); err != nil {
			return err
		}
		if q.peakTime, err = ingester.outbox.ReadPeakTime(ctx); err != nil {
			return err
		}
		q.clockReadTime = time.Now()
	}
	insertions, eventCount := make([]eventdb.Insertion, len(group)), 0
	for index, member := range group {
		member.copier.stampCursor(q.clusterTime, q.peakTime)
		insertions[index] = eventdb.Insertion{Cursor: &member.copier.cursor, Batch: member.batch, PeakUnixMs: q.peakTime.UnixMilli()}
		eventCount += member.batch.CountEvents()
	}
	startTime := time.Now()
	bulkDuration, err := ingester.tables.InsertBatches(ctx, insertions)
	if err != nil {
		return err
	}
	q.limit.recordInsertion(eventCount, bulkDuration)
	if len(group) > 1 {
		q.regroupingTime = time.Now().Add(time.Since(startTime) / regroupingDivisor)
	}
	ingester.insertedCount.Add(float64(eventCount))
	return nil
}
