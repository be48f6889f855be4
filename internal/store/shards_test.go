package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
