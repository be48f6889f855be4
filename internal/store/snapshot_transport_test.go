package store_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestLeaderRepeatsSnapshotAfterSilentTransfer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var partitionCounts [3]atomic.Int32
	var followerIndex atomic.Int32
	var leader atomic.Pointer[store.Member]
	// The partition starts at the end of the first transfer, whose last bytes are lost.
	members := startProxiedMembers(ctx, t, partitionCounts[:], func(context.Context, uint64) (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		go func() {
			database := leader.Load().GetServer().Backend().Snapshot()
			_, err := database.WriteTo(writer)
			partitionCounts[followerIndex.Load()].CompareAndSwap(0, 1)
			_ = writer.CloseWithError(errors.Join(err, database.Close()))
		}()
		return reader, nil
	})
	if members[0].IsLeader() {
		followerIndex.Store(1)
	}
	follower := members[followerIndex.Load()]
	setFollowerBlocked := func(isBlocked bool) {
		for _, name := range []string{"0", "1", "2"} {
			follower.SetPeerBlocked(name, isBlocked)
		}
	}
	deleteKey := func(ctx context.Context, member *store.Member) error {
		return member.GetClient().Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Delete(ctx, "key")
			return err
		})
	}
	setFollowerBlocked(true)
	var writers errgroup.Group
	writers.SetLimit(100)
	for range 2 * etcdserver.DefaultSnapshotCatchUpEntries {
		writers.Go(func() error { return deleteKey(ctx, members[2]) })
	}
	require.NoError(t, writers.Wait())
	leader.Store(members[slices.IndexFunc(members, (*store.Member).IsLeader)])
	setFollowerBlocked(false)
	catchUpContext, cancelCatchUp := context.WithTimeout(ctx, 4*rafthttp.ConnReadTimeout)
	defer cancelCatchUp()
	_, err := follower.GetClient().Read(catchUpContext, "key")
	require.NoError(t, err, "follower has not caught up")
	// After a snapshot, etcd refuses writes through the follower until it applies another entry, such as a clock report.
	require.NoError(t, deleteKey(catchUpContext, members[2]))
	require.NoError(t, deleteKey(catchUpContext, follower))
}
