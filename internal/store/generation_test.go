package store_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestFollowDeliversSnapshotOfStoreThatRepeatsGenerationNumber(t *testing.T) {
	t.Parallel()
	client, snapshotCount, errDone := storetest.Connect(t, storetest.StartMember(t)), 0, errors.New("done")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorIs(t, client.Follow(ctx, store.RevocationPrefix, func(store.Update) error {
		if snapshotCount++; snapshotCount > 1 {
			return errDone
		}
		return client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			_, err := member.Put(ctx, store.GenerationIDKey, "other")
			return err
		})
	}), errDone)
}
