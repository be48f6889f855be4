package globalcontroller

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/store"
)

// shardWriter commits a term's writes to one group, from a fence until the first failure.
type shardWriter struct {
	// ctx ends with that failure. For the global group, it is the term's.
	ctx       context.Context
	fail      context.CancelCauseFunc
	committer *store.Committer
	guards    []clientv3.Cmp
	// verifiedVersion is the highest version at which guards held. The term's mutex protects it.
	verifiedVersion uint64
}

func newLeaderCommitter(client *store.Client) *store.Committer {
	return store.NewCommitter(client, store.CommitterOptions{GroupInterval: leaderGroupInterval, MaxQueueLength: leaderQueueLength})
}

// serveShard keeps a shard fenced and loaded until the term ends. It calls reportAttempt after each attempt to do so.
func (t *term) serveShard(shardNumber int, reportAttempt func()) {
	warnings := rate.Sometimes{Interval: restoreWarningInterval}
	for isLoaded, isActive := false, true; isActive; isActive = clock.Sleep(t.ctx, termRetryInterval) {
		writer := &shardWriter{committer: newLeaderCommitter(t.replica.shards.GetClient(shardNumber))}
		writer.ctx, writer.fail = context.WithCancelCause(t.ctx)
		err := t.fenceShard(shardNumber, writer)
		if err == nil && isLoaded {
			t.update(func(time.Duration) {
				t.writers[shardNumber] = writer
				t.leader.ResumeShard(shardNumber)
			})
		} else if err == nil {
			err = t.loadShard(shardNumber, writer)
			t.startRestoration()
		}
		if reportAttempt(); err == nil {
			isLoaded, err = true, writer.probeUntilFailure()
			t.update(func(now time.Duration) { t.leader.SuspendShard(now, shardNumber) })
		}
		writer.fail(err)
		writer.committer.Close()
		if t.ctx.Err() == nil {
			warnings.Do(func() { t.replica.environment.Logger.Warn("shard is unavailable", "shard", shardNumber, "cause", err) })
		}
	}
}

// fenceShard invalidates every earlier write of this term and of earlier ones, and gives the shard the records of all shards.
// A deposed leader can write to a shard until then, so the term decides nothing about the shard's meetings before.
func (t *term) fenceShard(shardNumber int, writer *shardWriter) error {
	generation, epoch := store.GetGeneration(t.epoch), fmt.Sprintf("%016x", t.epoch)
	// The shard may still have the record of a canceled addition.
	writes := []clientv3.Op{clientv3.OpPut(store.LeaderEpochKey, epoch), clientv3.OpPut(store.BarrierKey, ""), clientv3.OpDelete(store.GetShardKey(len(t.shardRecords) + 1))}
	for _, record := range t.shardRecords {
		isStored := []clientv3.Cmp{clientv3.Compare(clientv3.Value(record.Key), "=", string(record.Value))}
		writes = append(writes, clientv3.OpTxn(isStored, nil, []clientv3.Op{clientv3.OpPut(record.Key, string(record.Value))}))
	}
	var response *clientv3.TxnResponse
	err := t.replica.shards.GetClient(shardNumber).Attempt(t.ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		// A comparison with the value of an absent key is false.
		isDeposed := []clientv3.Cmp{clientv3.Compare(clientv3.Value(store.LeaderEpochKey), ">", epoch)}
		response, err = member.Txn(ctx).If(clientv3.Compare(clientv3.Value(store.GenerationKey), "=", store.FormatGeneration(generation))).
			Then(clientv3.OpTxn(isDeposed, nil, writes)).Commit()
		return err
	})
	switch {
	case err != nil:
		return err
	case !response.Succeeded:
		return fmt.Errorf("it does not have the global group's generation %d; run galemeet restore on one of its members", generation)
	case response.Responses[0].GetResponseTxn().Succeeded:
		t.end(errEpochReplaced)
		return errEpochReplaced
	}
	writer.verifiedVersion = store.NewVersion(generation, response.Header.Revision)
	writer.guards = store.GuardVersion(store.LeaderEpochKey, writer.verifiedVersion)
	return nil
}

// loadShard gives the core the records that precede the fence of writer.
func (t *term) loadShard(shardNumber int, writer *shardWriter) error {
	// A second restore in this generation would repeat the versions that the shard issues from now on.
	if key := store.GetShardRestoreKey(shardNumber); t.replica.mirror.hasKey(key) {
		if _, err := (*registry)(t).commit(t.ctx, clientv3.OpDelete(key)); err != nil {
			return err
		}
	}
	source := t.replica.shardMirrors[shardNumber-1]
	return source.subscribe(t.ctx, writer.verifiedVersion, func(entries map[string]store.Entry, attendance map[string]placement.Attendance) (func(string, int), error) {
		if source.shardCount != len(t.shardRecords) {
			return nil, errShardAdded
		}
		state, _, err := source.decodeState(entries)
		if err != nil {
			return nil, err
		}
		t.update(func(now time.Duration) {
			t.writers[shardNumber] = writer
			t.leader.LoadShard(now, shardNumber, core.ShardState{Assignments: state.Assignments, Attendance: attendance, Schedules: state.Schedules})
			t.repeatSnapshots()
		})
		return t.setMemberCount, nil
	})
}

// probeUntilFailure makes an idle shard's outage visible too. It returns the cause of the writer's end.
func (w *shardWriter) probeUntilFailure() error {
	for clock.Sleep(w.ctx, writeProbeInterval) {
		probe := newTransaction(writeProbeKey, clientv3.OpDelete(writeProbeKey))
		probe.Guards = w.guards
		w.checkResult(w.committer.Commit(w.ctx, probe))
	}
	return context.Cause(w.ctx)
}

func (w *shardWriter) checkResult(result store.Result, err error) {
	if err != nil {
		w.fail(err)
	} else if !result.IsApplied {
		w.fail(errEpochReplaced)
	}
}
