package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
