package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/stack"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

const (
	// DefaultGroupInterval limits each gateway to 100 Raft proposals per second
	// (journal/store-group-commit.md). An idle committer does not wait for it.
	DefaultGroupInterval = 10 * time.Millisecond
	// congestedGroupInterval applies while CommitterOptions.IsCongested. A group costs about
	// as much processor time as 20 of its transactions.
	congestedGroupInterval = 60 * time.Millisecond
	// With CommitterOptions.PacesSmallGroups, groups of under minEfficientCount transactions
	// are smallGroupInterval apart after a burst of smallGroupBurstCount.
	minEfficientCount    = 4
	smallGroupInterval   = 30 * time.Millisecond
	smallGroupBurstCount = 30
	// DefaultMaxQueueLength is about half a second of work for a saturated store.
	DefaultMaxQueueLength = 20_000
)

var (
	// ErrNotSubmitted means that the transaction was never sent, so it is not applied.
	ErrNotSubmitted = errors.New("transaction was not submitted")
	// ErrOutcomeUnknown means that the transaction may be applied, now or later.
	// Only a later write that invalidates its guards resolves that; a read does not.
	ErrOutcomeUnknown = errors.New("transaction outcome is unknown")

	errQueueFull = fmt.Errorf("%w: the queue is full", ErrNotSubmitted)
)

// Transaction is one atomic, guarded write.
type Transaction struct {
	// LessonKey, if not empty, sends the transaction to the shard of that meeting. The addition of a shard can
	// reorder such transactions, so their caller waits for each result before it submits a dependent one.
	LessonKey string
	// ShardNumber, at most Shards.GetCount, is the group of a transaction without LessonKey. The default is the global group.
	ShardNumber int
	// ConflictKey names the data that the transaction guards and writes, such as a
	// meeting ID. etcd evaluates all guards of a group before any of its writes, so
	// transactions with equal conflict keys go into successive groups, in order.
	ConflictKey string
	Priority    commitqueue.Priority
	// Guards must all hold for Operations to run.
	Guards []clientv3.Cmp
	// Operations must not write one key twice.
	Operations []clientv3.Op
	// FailureOperations run instead of Operations if a guard fails. They are
	// normally reads that identify the guard.
	FailureOperations []clientv3.Op
	// VerifiedVersion, if not zero, is a version at which Guards held. The caller asserts
	// that every write that can falsify them after it has RaisesBarrier. The store then
	// evaluates Guards only if the barrier is newer than VerifiedVersion.
	VerifiedVersion uint64
	// RaisesBarrier makes the group write BarrierKey, whether or not Guards hold.
	RaisesBarrier bool
}

func (t *Transaction) countOperations() int {
	return max(len(t.Guards), len(t.Operations), len(t.FailureOperations))
}

func (t *Transaction) estimateBytes() int {
	const overheadBytes = 64
	byteCount := overheadBytes * (1 + len(t.Guards) + len(t.FailureOperations))
	for _, operation := range t.Operations {
		byteCount += overheadBytes + len(operation.KeyBytes()) + len(operation.ValueBytes())
	}
	return byteCount
}

// Result is the known outcome of a transaction.
type Result struct {
	// IsApplied is false if a guard failed.
	IsApplied bool
	// Version is the new version of every key that the transaction wrote. All
	// transactions of one group share it.
	Version uint64
	// Responses match Operations if IsApplied, else FailureOperations.
	Responses []*etcdserverpb.ResponseOp
	// Client reaches the group that has issued Version.
	Client *Client
}

// CommitterOptions configures NewCommitter. Zero values select the defaults.
type CommitterOptions struct {
	// GroupInterval is the minimum time between the starts of two groups that are not full.
	GroupInterval time.Duration
	// MaxQueueLength is the number of waiting transactions above which Submit refuses.
	MaxQueueLength int
	// IsCongested, if not nil, reports whether the process lacks processor time. It must not block.
	IsCongested func() bool
	// PacesSmallGroups saves the store's processor time under a moderate load, for up to smallGroupInterval of latency.
	PacesSmallGroups bool
}

// shardCommitter is the part of a Committer that serves one etcd group.
type shardCommitter struct {
	router  *Committer
	client  *Client
	options CommitterOptions
	wakeups chan struct{}
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// barrierVersion is the last version of BarrierKey that a group saw, or zero. An
	// outdated value costs one round trip.
	barrierVersion atomic.Uint64

	mutex    sync.Mutex
	queue    *commitqueue.Queue[*submission]
	isClosed bool
}

type submission struct {
	Transaction
	handleResult func(Result, error)
	// shardCount is the highest one for which the transaction is known to belong to this group.
	shardCount int
}

func startShardCommitter(router *Committer, client *Client) *shardCommitter {
	options := router.options
	ctx, cancel := context.WithCancel(context.Background())
	committer := &shardCommitter{
		router: router, client: client, options: options, wakeups: make(chan struct{}, 1), cancel: cancel, queue: commitqueue.New[*submission](options.MaxQueueLength, client.requestTimeout),
	}
	committer.workers.Go(func() { committer.dispatchGroups(ctx) })
	return committer
}

func (c *shardCommitter) close() {
	c.mutex.Lock()
	queue := c.queue.TakeAll(clock.ReadBootTime())
	c.isClosed = true
	c.mutex.Unlock()
	c.cancel()
	c.workers.Wait()
	failAll(queue, errCommitterClosed)
}

func (c *shardCommitter) queueSubmission(transaction *submission) error {
	count, size := transaction.countOperations(), transaction.estimateBytes()
	if count > MaxTransactionOperationCount || size > maxTransactionBytes {
		return fmt.Errorf("%w: %d operations of %d bytes exceed the limits of %d operations and %d bytes",
			ErrNotSubmitted, count, size, MaxTransactionOperationCount, maxTransactionBytes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return errCommitterClosed
	}
	if !c.queue.AddEntry(clock.ReadBootTime(), commitqueue.Entry[*submission]{
		Value: transaction, ConflictKey: transaction.ConflictKey, Priority: transaction.Priority, OperationCount: count, ByteCount: size,
	}) {
		return errQueueFull
	}
	c.wakeDispatcher()
	return nil
}

func (c *shardCommitter) wakeDispatcher() {
	select {
	case c.wakeups <- struct{}{}:
	default:
	}
}

func (c *shardCommitter) dispatchGroups(ctx context.Context) {
	smallGroups := rate.NewLimiter(rate.Every(smallGroupInterval), smallGroupBurstCount)
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeups:
		}
		c.mutex.Lock()
		group, expired := c.queue.TakeGroup(clock.ReadBootTime())
		c.mutex.Unlock()
		failAll(expired, fmt.Errorf("%w: queued for more than %v", ErrNotSubmitted, c.client.requestTimeout))
		if group == nil {
			continue
		}
		c.workers.Go(func() { c.commitGroup(ctx, group) })
		switch {
		case group.IsFull:
			c.wakeDispatcher()
		case c.options.IsCongested != nil && c.options.IsCongested():
			clock.Sleep(ctx, congestedGroupInterval)
		case c.options.PacesSmallGroups && len(group.Values) < minEfficientCount:
			clock.Sleep(ctx, max(smallGroups.Reserve().Delay(), c.options.GroupInterval))
		default:
			clock.Sleep(ctx, c.options.GroupInterval)
		}
	}
}

func (c *shardCommitter) commitGroup(ctx context.Context, group *commitqueue.Group[*submission]) {
	stack.Grow()
	results, err := c.sendGroup(ctx, group.Values)
	if errors.Is(err, errShardAdded) {
		for _, refused := range group.Values {
			if err := c.router.Submit(refused.Transaction, refused.handleResult); err != nil {
				refused.handleResult(Result{}, err)
			}
		}
	} else if err != nil {
		failAll(group.Values, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err))
	}
	for index, result := range results {
		result.Client = c.client
		group.Values[index].handleResult(result, nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue.FinishGroup(clock.ReadBootTime(), group)
	c.wakeDispatcher()
}

func failAll(submissions []*submission, err error) {
	for _, failed := range submissions {
		failed.handleResult(Result{}, err)
	}
}
