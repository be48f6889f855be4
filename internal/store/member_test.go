package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage"
	"go.uber.org/zap"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const testTimeout = time.Minute

func putUntilAcknowledged(t *testing.T, client *store.Client, key string) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Txn(ctx).If(store.GuardVersion(key, 0)...).Then(clientv3.OpPut(key, "v")).Commit()
		return err
	}))
}

// followKeys returns a function that lists the keys that Follow has delivered, in order.
func followKeys(t *testing.T, client *store.Client, prefix string) func() []string {
	var mutex sync.Mutex
	var keys []string
	var follower sync.WaitGroup
	t.Cleanup(follower.Wait)
	follower.Go(func() {
		_ = client.Follow(t.Context(), prefix, func(update store.Update) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, entry := range update.Entries {
				keys = append(keys, entry.Key)
			}
			return nil
		})
	})
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(keys)
	}
}

func TestClientWritesAndFollowsAcrossLeaderFailure(t *testing.T) {
	members := storetest.StartThreeMembers(t)
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.GetClientAddress())
	}
	client, err := store.NewClient(store.ClientOptions{Addresses: addresses})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	getKeys := followKeys(t, client, "k/")

	var expectedKeys []string
	for index := range 20 {
		if index == 10 {
			var leaderIndex int
			require.Eventually(t, func() bool {
				leaderIndex = slices.IndexFunc(members, (*store.Member).IsLeader)
				return leaderIndex >= 0
			}, testTimeout, 10*time.Millisecond)
			members[leaderIndex].GetServer().HardStop()
		}
		expectedKeys = append(expectedKeys, fmt.Sprintf("k/%02d", index))
		putUntilAcknowledged(t, client, expectedKeys[index])
	}
	require.Eventually(t, func() bool { return len(getKeys()) >= 20 }, testTimeout, 10*time.Millisecond)
	require.Equal(t, expectedKeys, getKeys())
}

func TestEmptyDirectoryNeedsExplicitBootstrap(t *testing.T) {
	_, err := store.StartMember(t.Context(), store.MemberOptions{
		Name: "a", DataDirectory: t.TempDir(), ClientAddress: "127.0.0.1:0", Peers: []store.Peer{{Name: "a", Address: "127.0.0.1:0"}},
	})
	require.ErrorContains(t, err, "bootstrap was not requested")
}

func TestReadReturnsEveryPageOfOnePrefix(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	var transactions []store.Transaction
	for batchIndex := range 11 {
		transaction := store.Transaction{ConflictKey: fmt.Sprint(batchIndex)}
		for index := range 1000 {
			transaction.Operations = append(transaction.Operations, clientv3.OpPut(store.GetRosterPrefix("a")+fmt.Sprint(batchIndex, "/", index), "v"))
		}
		transactions = append(transactions, transaction)
	}
	commitAll(t, startCommitter(t, client, store.CommitterOptions{}), append(transactions, newPut(store.GetRosterPrefix("a/b"), "v")))

	snapshot, err := client.Read(t.Context(), store.GetRosterPrefix("a"))
	require.NoError(t, err)
	require.Len(t, snapshot.Entries, 11_000)
}

func TestStoreHasNoEnforcedQuota(t *testing.T) {
	member := storetest.StartMember(t)
	quota := storage.NewBackendQuota(zap.NewNop(), member.GetServer().Cfg.QuotaBackendBytes, member.GetServer().Backend(), "test")
	require.Equal(t, 0, quota.Cost(&etcdserverpb.PutRequest{Value: make([]byte, 1<<20)}), "no write counts against a quota")
}

func TestReclaimSpaceShrinksFollower(t *testing.T) {
	members := storetest.StartThreeMembers(t)
	committer := startCommitter(t, members[0].GetClient(), store.CommitterOptions{})
	for range 16 {
		_, _ = committer.Commit(t.Context(), newPut("key", strings.Repeat("x", 256<<10)))
	}
	require.NoError(t, members[0].GetClient().Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Compact(ctx, members[0].GetServer().KV().Rev(), clientv3.WithCompactPhysical())
		return err
	}))
	follower := members[slices.IndexFunc(members, func(member *store.Member) bool { return !member.IsLeader() })]
	require.Eventually(t, func() bool {
		// Free pages count after the next commit of the database.
		putUntilAcknowledged(t, follower.GetClient(), fmt.Sprint("k/", time.Now().UnixNano()))
		follower.GetServer().Backend().ForceCommit()
		require.NoError(t, follower.ReclaimSpace(t.Context(), 1<<20))
		totalBytes, _ := follower.GetSize()
		return totalBytes < 1<<20
	}, testTimeout, 10*time.Millisecond)
}

func TestReadPageDoesNotCountItsRange(t *testing.T) {
	client := storetest.Connect(t, storetest.StartMember(t))
	for index := range 10 {
		putUntilAcknowledged(t, client, fmt.Sprint("k/", index))
	}
	require.NoError(t, client.Attempt(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		pairs, err := store.ReadPage(ctx, etcd, "k/3", "k0", 2)
		require.NoError(t, err)
		require.Equal(t, []string{"k/3", "k/4"}, []string{string(pairs[0].Key), string(pairs[len(pairs)-1].Key)})
		response, err := etcd.Get(ctx, "k/", clientv3.WithPrefix(), clientv3.WithLimit(2))
		require.True(t, response.More)
		require.LessOrEqual(t, response.Count, int64(3), "the store visited only the page and one more key")
		return err
	}))
}
