package store_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestCommitterWithOutdatedShardCountWritesOnlyToNewShard(t *testing.T) {
	t.Parallel()
	global := storetest.StartMember(t)
	committer := startCommitter(t, storetest.Connect(t, global), store.CommitterOptions{})
	shard := storetest.AddFirstShard(t, global.GetClient())
	unrouted, err := committer.Commit(t.Context(), newPut("unrouted", "v"))
	require.NoError(t, err)

	// A version from the new shard may exceed the barrier of the previous group.
	transaction := newPut(store.GetOwnerKey("math/1"), "gateway")
	transaction.LessonKey, transaction.VerifiedVersion = "math/1", unrouted.Version+100
	result, err := committer.Commit(t.Context(), transaction)
	require.NoError(t, err)
	for member, expectedVersion := range map[*store.Member]uint64{global: 0, shard: result.Version} {
		entry, err := member.GetClient().ReadEntry(t.Context(), store.GetOwnerKey("math/1"))
		require.NoError(t, err)
		require.Equal(t, expectedVersion, entry.Version)
	}
	for meetingID, expectedCount := range map[string]int{"math": 1, "mat": 0} {
		entries, err := storetest.Connect(t, global).GetShards().ReadMeeting(t.Context(), store.OwnerPrefix, meetingID)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
}

func TestRestoreDropsShardUntilItIsAddedAgain(t *testing.T) {
	t.Parallel()
	member := storetest.StartMember(t)
	storetest.AddFirstShard(t, member.GetClient())
	global := storetest.Connect(t, member)
	requireCountAfter := func(expectedCount int, operations ...clientv3.Op) {
		require.NoError(t, global.Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Txn(ctx).Then(operations...).Commit()
			return err
		}))
		count, err := global.GetShards().ReadCount(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedCount, count)
	}
	record, err := global.ReadEntry(t.Context(), store.GetShardKey(1))
	require.NoError(t, err)
	requireCountAfter(1)
	requireCountAfter(0, clientv3.OpDelete(record.Key), clientv3.OpPut(store.GenerationKey, store.FormatGeneration(store.FirstGeneration+1)))
	_, err = global.GetShards().ReadGroupCount(t.Context(), 1)
	require.ErrorContains(t, err, "needs a restore")
	require.Zero(t, global.GetShards().GetCount())
	requireCountAfter(1, clientv3.OpPut(record.Key, string(record.Value)))
}
