package recovery

import (
	"context"
	"crypto/rand"
	"fmt"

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
}

func newFirstStartClaim(environment *node.Environment, shardNumber int) *firstStartClaim {
	return &firstStartClaim{environment: environment, shardNumber: shardNumber, processID: rand.Text()}
}

// acquireClaim reports whether no earlier process can have started the Raft member memberID. The caller must not start it after an error.
func (c *firstStartClaim) acquireClaim(ctx context.Context, memberID uint64) (isFirstStart bool, _ error) {
	global, err := store.NewClusterClient(c.environment)
	if err != nil {
		return false, err
	}
	defer global.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	key := store.GetFirstStartKey(c.shardNumber, memberID)
	isCopying := append(store.GuardShardCount(c.shardNumber), clientv3.Compare(clientv3.Version(store.GetShardKey(c.shardNumber)), ">", 0),
		clientv3.Compare(clientv3.Value(store.ShardAdditionKey), "=", store.AdditionCopying))
	entry, err := global.ReadEntry(ctx, key)
	if err == nil && entry.Version == 0 {
		err = global.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			_, err := member.Txn(ctx).If(append(isCopying, store.GuardVersion(key, 0)...)...).Then(clientv3.OpPut(key, c.processID)).Commit()
			return err
		})
		if err == nil {
			entry, err = global.ReadEntry(ctx, key)
		}
	}
	if err != nil {
		return false, fmt.Errorf("a shard member without a log needs the global controllers: %w", err)
	}
	return string(entry.Value) == c.processID, nil
}
