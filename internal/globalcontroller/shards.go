package globalcontroller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// shardLoadTimeout is how long a new term waits for its shards and the restoration of their meetings before it serves. Each
// later load makes the gateways read all their assignments again.
const shardLoadTimeout = 200 * time.Millisecond

// shardFailureTimeout outlasts a shard's election, and an attempt on each of three members.
const shardFailureTimeout = 3 * time.Second

var errShardAdded = errors.New("a shard was added")

// createMirrors prepares the replica for followStore.
func (r *replica) createMirrors() {
	r.mirror, r.shards = newMirror(r.environment.Logger, sharding.GlobalGroup), store.NewShards(r.member.GetClient(), store.NewClientOptions(r.environment))
	for index := range r.shardMirrors {
		r.shardMirrors[index] = newMirror(r.environment.Logger, index+1)
	}
}

// followStore mirrors every group until ctx ends.
func (r *replica) followStore(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.mirror.followGroup(ctx, r.member.GetClient()) })
	tasks.Go(func() error {
		return r.shards.RunForEach(ctx, func(ctx context.Context, shardNumber int) error {
			return r.shardMirrors[shardNumber-1].followGroup(ctx, r.shards.GetClient(shardNumber))
		})
	})
	return tasks.Wait()
}

// checkShardMirrors returns an error until this process has read every shard that answers, so that a rolling restart leaves a
// replica that can serve at once. It does not wait for a failed shard, whose repair may need that restart, or for a later one.
func (r *replica) checkShardMirrors() error {
	if r.hasReadShards.Load() {
		return nil
	}
	for index, shardMirror := range r.shardMirrors[:r.mirror.getShardCount()] {
		hasFailed := index < r.shards.GetCount() && r.shards.GetClient(index+1).GetFailureDuration() > shardFailureTimeout
		if !shardMirror.isLoaded() && !hasFailed {
			return fmt.Errorf("it has not read shard %d yet", index+1)
		}
	}
	r.hasReadShards.Store(r.mirror.isLoaded())
	return nil
}

// startShards returns once the term should serve. A term has one shard count, so it ends when that changes.
func (t *term) startShards() {
	t.tasks.Go(func() {
		if t.replica.shards.WaitForCount(t.ctx, len(t.shardRecords)+1) == nil {
			t.end(errShardAdded)
		}
	})
	ctx, cancel := context.WithTimeout(t.ctx, shardLoadTimeout)
	defer cancel()
	var attempts []context.Context
	for index := range t.shardRecords {
		attempt, reportAttempt := context.WithCancel(ctx)
		attempts = append(attempts, attempt)
		t.tasks.Go(func() { t.serveShard(index+1, reportAttempt) })
	}
	if len(t.shardRecords) > 0 {
		t.tasks.Go(t.monitorShardReachability)
	}
	if t.isAddingShard.Load() {
		t.tasks.Go(func() {
			if t.committedShardCount < len(t.shardRecords) {
				if err := t.waitForAdditionCommit(); err != nil {
					t.end(err)
					return
				}
			}
			for t.completeShardAddition() != nil && clock.Sleep(t.ctx, termRetryInterval) {
			}
		})
	}
	for _, attempt := range attempts {
		<-attempt.Done()
	}
	t.waitForRestoration(ctx)
}
