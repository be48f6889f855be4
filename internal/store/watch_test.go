package store_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const (
	watchRequestTimeout = 2 * time.Second
	notifiedRevision    = 50
)

// watchServer is a leader whose watches get no event, and one progress notification.
type watchServer struct {
	leaderServer
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	// readGeneration returns the error of the read with readCount.
	readGeneration                           func(ctx context.Context, readCount int64) error
	readCount, watchCount, lastStartRevision atomic.Int64
}

func (s *watchServer) Range(ctx context.Context, _ *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	pair := &mvccpb.KeyValue{Key: []byte(store.GenerationKey), Value: []byte(store.FormatGeneration(store.FirstGeneration))}
	return &etcdserverpb.RangeResponse{Kvs: []*mvccpb.KeyValue{pair}}, s.readGeneration(ctx, s.readCount.Add(1))
}

func (s *watchServer) Watch(stream etcdserverpb.Watch_WatchServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if creation := request.GetCreateRequest(); creation != nil {
			s.lastStartRevision.Store(creation.StartRevision)
			id, header := s.watchCount.Add(1), &etcdserverpb.ResponseHeader{Revision: notifiedRevision}
			if err = stream.Send(&etcdserverpb.WatchResponse{Header: header, WatchId: id, Created: true}); creation.ProgressNotify {
				err = errors.Join(err, stream.Send(&etcdserverpb.WatchResponse{Header: header, WatchId: id}))
			}
		}
		if err != nil {
			return err
		}
	}
}

// followServer watches server from revision 1 until the test ends.
func followServer(t *testing.T, server *watchServer) {
	addresses := []string{startProbeServer(t, &statusServer{memberID: 1, leaderID: 2}), startProbeServer(t, server)}
	client, err := store.NewClient(store.ClientOptions{Addresses: addresses, RequestTimeout: watchRequestTimeout})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return getSelectedAddress(t, client) == addresses[1] }, testTimeout, 10*time.Millisecond)
	var follower sync.WaitGroup
	follower.Go(func() {
		_ = client.FollowChanges(t.Context(), "quiet/", "", store.NewVersion(store.FirstGeneration, 1), func(store.Update) error { return nil })
	})
	t.Cleanup(func() {
		follower.Wait()
		require.NoError(t, client.Close())
	})
}

func TestWatchStaysOnLeaderWhoseReadOutlastsRequestTimeout(t *testing.T) {
	t.Parallel()
	server := &watchServer{readGeneration: func(ctx context.Context, readCount int64) error {
		if readCount == 1 {
			clock.Sleep(ctx, watchRequestTimeout*3/2)
		}
		return ctx.Err()
	}}
	followServer(t, server)
	require.Eventually(t, func() bool { return server.readCount.Load() >= 3 }, testTimeout, 10*time.Millisecond)
	require.EqualValues(t, 1, server.watchCount.Load())
}

func TestQuietWatchResumesFromNotifiedRevision(t *testing.T) {
	t.Parallel()
	server := &watchServer{readGeneration: func(_ context.Context, readCount int64) error {
		if readCount%2 == 1 {
			return errors.New("the member has failed")
		}
		return nil
	}}
	followServer(t, server)
	require.Eventually(t, func() bool { return server.lastStartRevision.Load() == notifiedRevision+1 }, testTimeout, 10*time.Millisecond)
}

func TestMemberNotifiesQuietWatchOfItsRevision(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, storetest.StartMember(t).GetClient().Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		written, err := member.Put(ctx, "busy", "")
		if err != nil {
			return err
		}
		response := <-member.Watch(ctx, "quiet", clientv3.WithRev(1), clientv3.WithProgressNotify())
		require.True(t, response.IsProgressNotify())
		require.GreaterOrEqual(t, response.Header.Revision, written.Header.Revision)
		return nil
	}))
}
