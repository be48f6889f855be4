package lti

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

const (
	// nonceRetention follows the expiry, so that a gateway with a slow clock accepts no second use.
	nonceRetention   = 15 * time.Minute
	deletionInterval = time.Minute
	// deletionPageKeyCount bounds the time for which one deletion occupies a shard.
	deletionPageKeyCount = 1000
	commitRetryInterval  = 100 * time.Millisecond
)

// NonceStore records the used nonces, spread over the shards. It is safe for concurrent use.
type NonceStore struct {
	Client    *store.Client
	Committer *store.Committer
}

// formatExpiryPrefix returns the start of a nonce's key. The keys sort by expiry.
func formatExpiryPrefix(expiryUnixSeconds int64) string {
	return fmt.Sprintf("%s%012d/", store.NoncePrefix, max(expiryUnixSeconds, 0))
}

// issueNonce omits a shard whose addition may be canceled, because only the nonce's own group can record its use.
func (s *NonceStore) issueNonce(id string, now time.Time) nonce {
	return nonce{id, now.Add(nonceLifetime).Unix(), sharding.SelectShard(id, s.Client.GetShards().GetCommittedCount())}
}

// consumeNonce succeeds at most once per nonce across all gateways.
func (s *NonceStore) consumeNonce(ctx context.Context, used nonce) error {
	ctx, cancel := context.WithTimeout(ctx, admin.CallTimeout)
	defer cancel()
	if shards := s.Client.GetShards(); used.shardNumber > shards.GetCount() {
		if shardCount, err := shards.ReadCount(ctx); used.shardNumber > shardCount {
			return errors.Join(fmt.Errorf("this gateway does not know shard %d", used.shardNumber), err)
		}
	}
	// requestID lets a retry recognize the write of its earlier attempt.
	key, requestID := formatExpiryPrefix(used.expiryUnixSeconds)+used.id, rand.Text()
	transaction := store.Transaction{
		ShardNumber: used.shardNumber, ConflictKey: key, Priority: commitqueue.PriorityMembership,
		Guards: store.GuardVersion(key, 0), Operations: []clientv3.Op{clientv3.OpPut(key, requestID)}, FailureOperations: []clientv3.Op{clientv3.OpGet(key)},
	}
	result, err := s.Committer.Commit(ctx, transaction)
	for errors.Is(err, store.ErrOutcomeUnknown) && clock.Sleep(ctx, commitRetryInterval) {
		result, err = s.Committer.Commit(ctx, transaction)
	}
	if err != nil {
		return fmt.Errorf("the store is unavailable: %w", err)
	}
	if pairs := result.Responses[0].GetResponseRange().GetKvs(); result.IsApplied || len(pairs) == 1 && string(pairs[0].Value) == requestID {
		return nil
	}
	return platform.NewForbiddenError("this launch has already been used")
}

// RunDeletions deletes the expired nonces of every group until ctx ends. The next interval repeats a failed deletion.
func (s *NonceStore) RunDeletions(ctx context.Context) {
	for ctx.Err() == nil {
		intervalContext, cancel := context.WithTimeout(ctx, deletionInterval)
		// This also lets issueNonce use the added shards.
		shardCount, _ := s.Client.GetShards().ReadCount(intervalContext)
		if confirmedTime, err := s.Client.ConfirmTime(intervalContext, time.Now()); err == nil {
			for _, shardNumber := range mathrand.Perm(shardCount + 1) {
				_ = deleteExpiredNonces(intervalContext, s.Client.GetShards().GetClient(shardNumber), confirmedTime)
			}
		}
		<-intervalContext.Done()
		cancel()
	}
}

func deleteExpiredNonces(ctx context.Context, shard *store.Client, now time.Time) (err error) {
	endKey := formatExpiryPrefix(now.Add(-nonceRetention).Unix())
	for hasMore := true; hasMore && err == nil; {
		err = shard.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			pairs, err := store.ReadPage(ctx, member, store.NoncePrefix, endKey, deletionPageKeyCount, clientv3.WithKeysOnly())
			if hasMore = len(pairs) > 0; hasMore {
				_, err = member.Delete(ctx, store.NoncePrefix, clientv3.WithRange(string(pairs[len(pairs)-1].Key)+"\x00"))
			}
			return err
		})
	}
	return err
}
