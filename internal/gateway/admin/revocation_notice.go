package admin

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

// A meeting's owner serves it for as long as it reaches the meeting's shard, also without the global group.
// Each revocation is therefore announced in every shard. Only the global group stores it permanently.

// noticeTimeout bounds the wait for a failed shard, on which no owner can commit a join or a removal either.
const noticeTimeout = time.Second

// announceRevocation follows the write of revoked to the global group, which client reaches.
func announceRevocation(ctx context.Context, client *store.Client, revoked revocation) error {
	shardCount, err := client.GetShards().ReadCount(ctx)
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	var writes sync.WaitGroup
	for index := range shardCount {
		writes.Go(func() {
			_ = writeInOrder(ctx, client.GetShards().GetClient(index+1), clientv3.OpPut(store.RevocationNoticeKey, revoked.formatKey()))
		})
	}
	writes.Wait()
	return err
}

// followNotices adds the revocations that the shards announce, until ctx ends.
func (r *Revocations) followNotices(ctx context.Context, shards *store.Shards) error {
	return shards.RunForEach(ctx, func(ctx context.Context, shardNumber int) error {
		return shards.GetClient(shardNumber).Follow(ctx, store.RevocationNoticeKey, func(update store.Update) error {
			// Without a copy, this gateway accepts no token.
			if current := r.current.Load(); current != nil {
				for _, entry := range update.Entries {
					current.revoked.addRevocation(parseRevocationKey(string(entry.Value)), revoker{})
				}
			}
			return nil
		})
	})
}
