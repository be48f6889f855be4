package store

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

var errCommitterClosed = fmt.Errorf("%w: committer is closed", ErrNotSubmitted)

// Committer commits many independent transactions in one etcd transaction. Each shard has its
// own queue, so the outage of one delays no other. It is safe for concurrent use.
type Committer struct {
	shards  *Shards
	options CommitterOptions

	mutex sync.Mutex
	// committers is indexed by shard number. It is nil after Close.
	committers map[int]*shardCommitter
}

// NewCommitter returns a committer for the group of client, and for its shards. Close stops it.
func NewCommitter(client *Client, options CommitterOptions) *Committer {
	options.GroupInterval, options.MaxQueueLength = cmp.Or(options.GroupInterval, DefaultGroupInterval), cmp.Or(options.MaxQueueLength, DefaultMaxQueueLength)
	return &Committer{shards: client.shards, options: options, committers: map[int]*shardCommitter{}}
}

// Close fails all unfinished transactions and returns after their callbacks.
func (c *Committer) Close() {
	c.mutex.Lock()
	committers := c.committers
	c.committers = nil
	c.mutex.Unlock()
	for _, committer := range committers {
		committer.close()
	}
}

// Submit queues transaction without blocking. If it returns nil, handleResult is
// called exactly once, on another goroutine, and must not block. Every error,
// returned or passed to handleResult, wraps ErrNotSubmitted or ErrOutcomeUnknown.
// A transaction that waits longer than the client's request timeout, while others are sent, fails.
func (c *Committer) Submit(transaction Transaction, handleResult func(Result, error)) error {
	routed, shardNumber := &submission{transaction, handleResult, sharding.MaxShardCount}, transaction.ShardNumber
	if transaction.LessonKey != "" {
		routed.shardCount = c.shards.GetCount()
		shardNumber = sharding.SelectShard(transaction.LessonKey, routed.shardCount)
	}
	committer := c.ensureCommitter(shardNumber)
	if committer == nil {
		return errCommitterClosed
	}
	return committer.queueSubmission(routed)
}

// ensureCommitter returns nil after Close.
func (c *Committer) ensureCommitter(shardNumber int) *shardCommitter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.committers != nil && c.committers[shardNumber] == nil {
		c.committers[shardNumber] = startShardCommitter(c, c.shards.GetClient(shardNumber))
	}
	return c.committers[shardNumber]
}

// RaisePriority gives at least priority to the queued transactions whose LessonKey and ConflictKey are lessonKey.
func (c *Committer) RaisePriority(lessonKey string, priority commitqueue.Priority) {
	if committer := c.ensureCommitter(sharding.SelectShard(lessonKey, c.shards.GetCount())); committer != nil {
		committer.mutex.Lock()
		defer committer.mutex.Unlock()
		committer.queue.RaisePriority(lessonKey, priority)
	}
}

// GetQueueLength returns the number of transactions that wait for a group.
func (c *Committer) GetQueueLength() (length int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, committer := range c.committers {
		committer.mutex.Lock()
		length += committer.queue.GetLength()
		committer.mutex.Unlock()
	}
	return length
}

// Commit submits transaction and waits for its result. If ctx ends first, the
// error wraps ErrOutcomeUnknown.
func (c *Committer) Commit(ctx context.Context, transaction Transaction) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	if err := c.Submit(transaction, func(result Result, err error) { outcomes <- outcome{result, err} }); err != nil {
		return Result{}, err
	}
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-ctx.Done():
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}
