package admin

import (
	"context"
	"fmt"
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
	return writeNotice(ctx, client, store.RevocationNoticeKey, revoked.formatKey())
}

// announceSchool follows the write of a school with version. Its registration revokes the tokens that require its absence.
func announceSchool(ctx context.Context, client *store.Client, name string, version uint64) error {
	return writeNotice(ctx, client, store.SchoolNoticeKey, fmt.Sprint(version, " ", name))
}

// FollowSchoolNotices calls handleNotice, possibly concurrently, with the arguments of each announceSchool, until ctx ends.
func FollowSchoolNotices(ctx context.Context, shards *store.Shards, handleNotice func(name string, version uint64)) error {
	return followNoticeKey(ctx, shards, store.SchoolNoticeKey, func(value string) {
		var name string
		var version uint64
		// The global group's copy makes up for an undecodable notice.
		if _, err := fmt.Sscan(value, &version, &name); err == nil {
			handleNotice(name, version)
		}
	})
}

func writeNotice(ctx context.Context, client *store.Client, key, value string) error {
	shardCount, err := client.GetShards().ReadCount(ctx)
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	var writes sync.WaitGroup
	for index := range shardCount {
		writes.Go(func() {
			_ = writeInOrder(ctx, client.GetShards().GetClient(index+1), clientv3.OpPut(key, value))
		})
	}
	writes.Wait()
	return err
}

// followNotices adds the revocations that the shards announce, until ctx ends.
func (r *Revocations) followNotices(ctx context.Context, shards *store.Shards) error {
	return followNoticeKey(ctx, shards, store.RevocationNoticeKey, func(value string) {
		// Without a copy, this gateway accepts no token.
		if current := r.current.Load(); current != nil {
			current.revoked.addRevocation(parseRevocationKey(value), revoker{})
		}
	})
}

func followNoticeKey(ctx context.Context, shards *store.Shards, key string, handleValue func(string)) error {
	return shards.RunForEach(ctx, func(ctx context.Context, shardNumber int) error {
		return shards.GetClient(shardNumber).Follow(ctx, key, func(update store.Update) error {
			for _, entry := range update.Entries {
				handleValue(string(entry.Value))
			}
			return nil
		})
	})
}
