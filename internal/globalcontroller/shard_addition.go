package globalcontroller

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/recovery"
)

var (
	errAdditionCommitted = errors.New("a member of the new shard has committed its addition")
	errAdditionCanceled  = errors.New("the addition of a shard was canceled")
)

// completeShardAddition waits until the last shard serves, and deletes its meetings from their previous groups.
// A meeting never returns to a group once its new shard has served, so the deletions of a deposed leader are harmless.
func (t *term) completeShardAddition() error {
	shards, addedNumber := t.replica.shards, len(t.shardRecords)
	if err := t.topology.addShards(t.shardRecords); err != nil {
		return err
	}
	if _, _, err := shards.GetClient(addedNumber).ReadShardOrigin(t.ctx); err != nil {
		return err
	}
	if _, err := (*registry)(t).commit(t.ctx, clientv3.OpTxn([]clientv3.Cmp{store.GuardAdditionState(store.AdditionCopying)},
		[]clientv3.Op{clientv3.OpPut(store.ShardAdditionKey, store.AdditionDeleting)}, nil)); err != nil {
		return err
	}
	// For each page of the embedded client, etcd would count all remaining keys, and commit nothing meanwhile. See store.ReadPage.
	global, err := store.NewClusterClient(t.replica.environment)
	if err != nil {
		return err
	}
	defer global.Close()
	for _, sourceNumber := range sharding.ListShards(addedNumber - 1) {
		source := global
		if sourceNumber != sharding.GlobalGroup {
			source = shards.GetClient(sourceNumber)
		}
		if err := source.DeleteMovedKeys(t.ctx, addedNumber); err != nil {
			return err
		}
	}
	if _, err := (*registry)(t).commit(t.ctx, clientv3.OpDelete(store.ShardAdditionKey)); err != nil {
		return err
	}
	t.isAddingShard.Store(false)
	t.replica.environment.Logger.Info("shard added", "shard", addedNumber)
	return nil
}

// waitForAdditionCommit returns nil once a member of the last shard may have started. If its members fail before that, it cancels the
// addition. The caller ends the term after an error, and the next term's fences make the sources accept all their meetings' writes again.
func (t *term) waitForAdditionCommit() error {
	environment, addedNumber := t.replica.environment, len(t.shardRecords)
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	t.tasks.Go(func() {
		cancel(t.replica.member.GetClient().Follow(ctx, store.ShardAdditionKey, func(update store.Update) error {
			for _, entry := range update.Entries {
				if !entry.IsDeleted && string(entry.Value) != store.AdditionCancelable {
					// If that addition is a later one, it has replaced the leader epoch, and the term's next write fails.
					return errAdditionCommitted
				}
			}
			return nil
		}))
	})
	failure := recovery.WaitForAdditionFailure(ctx, environment, t.shardRecords)
	if err := context.Cause(ctx); errors.Is(err, errAdditionCommitted) {
		return nil
	} else if err != nil {
		return err
	}
	record := t.shardRecords[addedNumber-1]
	response, err := (*registry)(t).commit(t.ctx, clientv3.OpTxn([]clientv3.Cmp{store.GuardAdditionState(store.AdditionCancelable)}, []clientv3.Op{
		clientv3.OpDelete(record.Key), clientv3.OpDelete(store.ShardAdditionKey), clientv3.OpPut(store.CanceledAdditionKey, string(record.Value)),
		clientv3.OpPut(store.LeaderKey, ""), clientv3.OpPut(store.BarrierKey, ""),
	}, nil))
	if err != nil || !response.Responses[0].GetResponseTxn().Succeeded {
		return err
	}
	environment.Logger.Error("shard addition canceled", "shard", addedNumber, "cause", failure)
	return errAdditionCanceled
}
