package store_test

import (
	"context"
	"fmt"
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

func TestMergedGroupsGetTheirOwnResponses(t *testing.T) {
	t.Parallel()
	client := storetest.Connect(t, storetest.StartMember(t))
	ownerEpoch := storetest.SetOwner(t, client, "math", "gateway")
	var versions sync.Map
	var isMerged atomic.Bool
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var writers errgroup.Group
	for index := range 20 {
		committer, key := startCommitter(t, client, store.CommitterOptions{}), fmt.Sprint("k/", index)
		writers.Go(func() error {
			for round := 0; round < 10 || !isMerged.Load(); round++ {
				transaction := newPut(key, fmt.Sprint(key, round), store.GuardOwner("math", ownerEpoch)...)
				transaction.Operations, transaction.VerifiedVersion = append(transaction.Operations, clientv3.OpGet(key)), ownerEpoch
				result, err := committer.Commit(ctx, transaction)
				if err != nil {
					return err
				}
				if pair := result.Responses[1].GetResponseRange().Kvs[0]; string(pair.Value) != fmt.Sprint(key, round) || pair.ModRevision != store.GetRevision(result.Version) {
					return fmt.Errorf("round %d of %s read %v at version %d", round, key, pair, result.Version)
				}
				if _, isShared := versions.LoadOrStore(result.Version, true); isShared {
					isMerged.Store(true)
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
}
