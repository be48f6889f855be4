package recovery

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// firstStartClaim lets a new shard start on a majority of its members. A member waits for all others only because its disk
// may have lost a vote or an acknowledgement. The global group proves that there was none: while a shard is being copied,
// each member stores a key there before it can first vote, and only one process can create that key.
type firstStartClaim struct {
	environment *node.Environment
	shardNumber int
	// processID is the value of the key, so that a repeated write has the result of the first.
	processID string
	// idleClient is nil, or the client of the last call of runOnGlobalGroup, which has succeeded.
	idleClient atomic.Pointer[store.Client]
}

func newFirstStartClaim(environment *node.Environment, shardNumber int) *firstStartClaim {
	return &firstStartClaim{environment: environment, shardNumber: shardNumber, processID: rand.Text()}
}

// acquireClaim reports whether no earlier process can have started the Raft member memberID. The caller must not start it after an error.
func (c *firstStartClaim) acquireClaim(ctx context.Context, global *store.Client, memberID uint64) (isFirstStart bool, _ error) {
	key := store.GetFirstStartKey(c.shardNumber, memberID)
	isLastShard := append(store.GuardShardCount(c.shardNumber), clientv3.Compare(clientv3.Version(store.GetShardKey(c.shardNumber)), ">", 0))
	put := []clientv3.Op{clientv3.OpPut(key, c.processID)}
	putIfAbsent := clientv3.OpTxn(append(store.GuardVersion(key, 0), store.GuardAdditionState(store.AdditionCopying)), put, nil)
	// No member has started while the addition is cancelable, so the claim of an earlier process is void.
	claim := clientv3.OpTxn([]clientv3.Cmp{store.GuardAdditionState(store.AdditionCancelable)}, put, []clientv3.Op{putIfAbsent})
	entry, err := global.ReadEntry(ctx, key)
	if err == nil && string(entry.Value) != c.processID {
		err = commitIf(ctx, global, isLastShard, claim)
		if err == nil {
			entry, err = global.ReadEntry(ctx, key)
		}
	}
	if err != nil {
		return false, err
	}
	return string(entry.Value) == c.processID, nil
}

// runOnGlobalGroup calls run with a client of the global group, and bounds it by statusTimeout. It keeps the client
// after a success, because a new one starts with the first member, and waits for its request timeout if that is silent.
func (c *firstStartClaim) runOnGlobalGroup(ctx context.Context, run func(ctx context.Context, global *store.Client) error) (err error) {
	global := c.idleClient.Swap(nil)
	if global == nil {
		if global, err = store.NewClusterClient(c.environment); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if err = run(ctx, global); err == nil {
		c.replaceIdleClient(global)
		return nil
	}
	defer global.Close()
	if ctx.Err() != nil {
		return fmt.Errorf("a shard member without a log needs the global controllers: %w", err)
	}
	return err
}

// replaceIdleClient closes the idle client. next may be nil.
func (c *firstStartClaim) replaceIdleClient(next *store.Client) {
	if previous := c.idleClient.Swap(next); previous != nil {
		_ = previous.Close() // It has no request in flight.
	}
}

// commitIf runs operations if guards hold. It does not report whether they held, because it repeats an attempt with an unknown outcome.
func commitIf(ctx context.Context, client *store.Client, guards []clientv3.Cmp, operations ...clientv3.Op) error {
	return client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Txn(ctx).If(guards...).Then(operations...).Commit()
		return err
	})
}
