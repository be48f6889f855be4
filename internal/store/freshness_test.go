package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestCopyIsRecentOnlyWhileItsOwnWatchDelivers(t *testing.T) {
	t.Parallel()
	const maxAge = time.Second
	client, isUnblocked := storetest.Connect(t, storetest.StartMember(t)), make(chan struct{})
	var freshness store.Freshness
	require.False(t, freshness.WaitUntilRecent(time.Hour, 0))
	nodetest.StartTask(t, func(ctx context.Context) error {
		_ = client.FollowWithFreshness(ctx, "followed/", &freshness, func(update store.Update) error {
			if !update.IsSnapshot {
				select {
				case <-isUnblocked:
				case <-ctx.Done():
				}
			}
			return nil
		})
		return nil
	})
	require.True(t, freshness.WaitUntilRecent(maxAge, time.Minute))

	// The store answers every read throughout.
	putUntilAcknowledged(t, client, "followed/key")
	require.Eventually(t, func() bool { return !freshness.WaitUntilRecent(maxAge, 0) }, time.Minute, 10*time.Millisecond)
	putUntilAcknowledged(t, client, "other/key")
	require.False(t, freshness.WaitUntilRecent(maxAge, maxAge))
	close(isUnblocked)
	require.True(t, freshness.WaitUntilRecent(maxAge, time.Minute))
}

func TestFreshnessSendsNoProgressToOtherWatches(t *testing.T) {
	t.Parallel()
	client := storetest.Connect(t, storetest.StartMember(t))
	var responses clientv3.WatchChan
	require.NoError(t, client.Retry(t.Context(), func(_ context.Context, member *clientv3.Client) error {
		responses = member.Watch(clientv3.WithRequireLeader(t.Context()), "other/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		return nil
	}))
	require.True(t, (<-responses).Created)
	var freshness store.Freshness
	nodetest.StartTask(t, func(ctx context.Context) error {
		_ = client.FollowWithFreshness(ctx, "followed/", &freshness, func(store.Update) error { return nil })
		return nil
	})
	for range 2 {
		require.True(t, freshness.WaitUntilRecent(time.Hour, time.Minute))
		writeTime := time.Now()
		putUntilAcknowledged(t, client, "unwatched/key")
		require.Eventually(t, func() bool { return freshness.WaitUntilRecent(time.Since(writeTime), 0) }, time.Minute, 10*time.Millisecond)
	}
	putUntilAcknowledged(t, client, "other/key")
	require.Len(t, (<-responses).Events, 1)
}
