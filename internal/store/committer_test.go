package store_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func startCommitter(t testing.TB, client *store.Client, options store.CommitterOptions) *store.Committer {
	committer := store.NewCommitter(client, options)
	t.Cleanup(committer.Close)
	return committer
}

func newPut(key, value string, guards ...clientv3.Cmp) store.Transaction {
	return store.Transaction{ConflictKey: key, Guards: guards, Operations: []clientv3.Op{clientv3.OpPut(key, value)}}
}

// commitAll submits the transactions in order and returns their results.
func commitAll(t testing.TB, committer *store.Committer, transactions []store.Transaction) []store.Result {
	results, errs := make([]store.Result, len(transactions)), make([]error, len(transactions))
	var pending sync.WaitGroup
	pending.Add(len(transactions))
	for index, transaction := range transactions {
		require.NoError(t, committer.Submit(transaction, func(result store.Result, err error) {
			results[index], errs[index] = result, err
			pending.Done()
		}))
	}
	pending.Wait()
	for _, err := range errs {
		require.NoError(t, err)
	}
	return results
}

func TestGroupKeepsGuardsIndependent(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	committer := startCommitter(t, client, store.CommitterOptions{GroupInterval: 200 * time.Millisecond})
	var transactions []store.Transaction
	for index := range 3000 {
		key := fmt.Sprintf("k/%04d", index)
		expectedVersion := uint64(index%2) * store.NewVersion(store.FirstGeneration, 1)
		transactions = append(transactions, newPut(key, "v", store.GuardVersion(key, expectedVersion)...))
	}
	results := commitAll(t, committer, transactions)

	snapshot, err := client.Read(t.Context(), "k/")
	require.NoError(t, err)
	require.Len(t, snapshot.Entries, 1500)
	versions := map[uint64]bool{}
	for index, result := range results {
		require.Equal(t, index%2 == 0, result.IsApplied)
		if result.IsApplied {
			require.Equal(t, snapshot.Entries[index/2].Version, result.Version)
			versions[result.Version] = true
		}
	}
	require.Less(t, len(versions), 500, "transactions must share groups")
}

func TestConflictingTransactionsObserveEachOther(t *testing.T) {
	committer := startCommitter(t, storetest.StartMember(t).GetClient(), store.CommitterOptions{})
	var transactions []store.Transaction
	for range 10 {
		transactions = append(transactions, newPut("key", "v", store.GuardVersion("key", 0)...))
	}
	for index, result := range commitAll(t, committer, transactions) {
		require.Equal(t, index == 0, result.IsApplied, "transaction %d", index)
	}
}

func TestOwnerGuardRejectsEarlierOwnerAndGeneration(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	committer := startCommitter(t, client, store.CommitterOptions{})
	isAccepted := func(ownerEpoch uint64) bool {
		write := newPut(store.GetRosterPrefix("math")+"head", "v", store.GuardOwner("math", ownerEpoch)...)
		return commitAll(t, committer, []store.Transaction{write})[0].IsApplied
	}
	firstEpoch := storetest.SetOwner(t, client, "math", "gateway-1")
	require.True(t, isAccepted(firstEpoch))
	secondEpoch := storetest.SetOwner(t, client, "math", "gateway-2")
	require.False(t, isAccepted(firstEpoch))
	require.True(t, isAccepted(secondEpoch))

	commitAll(t, committer, []store.Transaction{newPut(store.GenerationKey, store.FormatGeneration(2))})
	require.False(t, isAccepted(secondEpoch))
	require.Greater(t, storetest.SetOwner(t, client, "math", "gateway-2"), store.NewVersion(2, 0))
}

func TestVerifiedGuardsAreEvaluatedOnlyAfterBarrierOrRestore(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	committer, otherCommitter := startCommitter(t, client, store.CommitterOptions{}), startCommitter(t, client, store.CommitterOptions{})
	// The guard is false, so the write applies exactly if the store omits the guard.
	isGuardOmitted := func(verifiedVersion uint64) bool {
		write := newPut("key", "v", store.GuardVersion(store.GenerationKey, 0)...)
		write.VerifiedVersion = verifiedVersion
		return commitAll(t, committer, []store.Transaction{write})[0].IsApplied
	}
	firstVersion := commitAll(t, committer, []store.Transaction{newPut("key", "v")})[0].Version
	require.True(t, isGuardOmitted(firstVersion))
	require.False(t, isGuardOmitted(0))

	barrierVersion := commitAll(t, otherCommitter, []store.Transaction{{RaisesBarrier: true}})[0].Version
	require.False(t, isGuardOmitted(firstVersion), "before the committer has seen the barrier")
	require.False(t, isGuardOmitted(firstVersion), "after it has seen the barrier")
	require.True(t, isGuardOmitted(barrierVersion))

	commitAll(t, otherCommitter, []store.Transaction{newPut(store.GenerationKey, store.FormatGeneration(2))})
	require.False(t, isGuardOmitted(barrierVersion))
}

func TestGroupOfVerifiedAndOtherTransactionsKeepsResponsesApart(t *testing.T) {
	committer := startCommitter(t, storetest.StartMember(t).GetClient(), store.CommitterOptions{GroupInterval: 200 * time.Millisecond})
	version := commitAll(t, committer, []store.Transaction{newPut("first", "v")})[0].Version
	var transactions []store.Transaction
	for index := range 30 {
		key := fmt.Sprint("k/", index)
		transaction := newPut(key, key)
		transaction.Operations = append(transaction.Operations, clientv3.OpGet(key))
		transaction.VerifiedVersion, transaction.RaisesBarrier = uint64(index%2)*version, index%3 == 0
		transactions = append(transactions, transaction)
	}
	for index, result := range commitAll(t, committer, transactions) {
		require.Len(t, result.Responses, 2)
		require.Equal(t, transactions[index].ConflictKey, string(result.Responses[1].GetResponseRange().Kvs[0].Value))
	}
}

func TestFullQueueRefusesAndCloseFailsQueuedTransactions(t *testing.T) {
	committer := store.NewCommitter(storetest.StartMember(t).GetClient(), store.CommitterOptions{GroupInterval: time.Hour, MaxQueueLength: 1})
	commitAll(t, committer, []store.Transaction{newPut("first", "v")})
	var queuedError error
	require.NoError(t, committer.Submit(newPut("second", "v"), func(_ store.Result, err error) { queuedError = err }))
	require.ErrorIs(t, committer.Submit(newPut("third", "v"), nil), store.ErrNotSubmitted)
	committer.Close()
	require.ErrorIs(t, queuedError, store.ErrNotSubmitted)
}

// BenchmarkCommit measures guarded writes by 512 concurrent writers to one member.
func BenchmarkCommit(b *testing.B) {
	const writerCount = 512
	run := func(b *testing.B, newCommit func(*store.Client) func(store.Transaction) error) {
		client := storetest.StartMember(b).GetClient()
		guards, commit := store.GuardOwner("math", storetest.SetOwner(b, client, "math", "gateway")), newCommit(client)
		var lastIndex atomic.Int64
		var writers errgroup.Group
		b.ResetTimer()
		for range writerCount {
			writers.Go(func() (err error) {
				for index := lastIndex.Add(1); index <= int64(b.N) && err == nil; index = lastIndex.Add(1) {
					err = commit(newPut(fmt.Sprint("k/", index), strings.Repeat("v", 100), guards...))
				}
				return err
			})
		}
		require.NoError(b, writers.Wait())
	}
	b.Run("separate", func(b *testing.B) {
		run(b, func(client *store.Client) func(store.Transaction) error {
			return func(transaction store.Transaction) error {
				return client.Attempt(b.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
					_, err := etcd.Txn(ctx).If(transaction.Guards...).Then(transaction.Operations...).Commit()
					return err
				})
			}
		})
	})
	b.Run("grouped", func(b *testing.B) {
		run(b, func(client *store.Client) func(store.Transaction) error {
			committer := startCommitter(b, client, store.CommitterOptions{})
			return func(transaction store.Transaction) error {
				_, err := committer.Commit(b.Context(), transaction)
				return err
			}
		})
	})
}
