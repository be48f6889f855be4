package store_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

// leaderServer is a leader that answers only probes.
type leaderServer struct {
	etcdserverpb.UnimplementedMaintenanceServer
	etcdserverpb.UnimplementedClusterServer
	term                       atomic.Uint64
	isDatabaseLocked, isPaused atomic.Bool
}

func (s *leaderServer) Status(ctx context.Context, _ *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	if s.isPaused.Load() || s.isDatabaseLocked.Load() {
		<-ctx.Done()
	}
	return &etcdserverpb.StatusResponse{Header: &etcdserverpb.ResponseHeader{MemberId: 2}, Leader: 2, RaftTerm: s.term.Load()}, ctx.Err()
}

func (s *leaderServer) MemberList(ctx context.Context, _ *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	if s.isPaused.Load() {
		<-ctx.Done()
	}
	return &etcdserverpb.MemberListResponse{}, ctx.Err()
}

func startProbeServer(t *testing.T, maintenance etcdserverpb.MaintenanceServer) (address string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterMaintenanceServer(server, maintenance)
	if cluster, isCluster := maintenance.(etcdserverpb.ClusterServer); isCluster {
		etcdserverpb.RegisterClusterServer(server, cluster)
	}
	if watched, isWatched := maintenance.(*watchServer); isWatched {
		etcdserverpb.RegisterKVServer(server, watched)
		etcdserverpb.RegisterWatchServer(server, watched)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestAttemptOutlastsRequestTimeoutOnlyOnRunningLeader(t *testing.T) {
	t.Parallel()
	const requestTimeout = 2 * time.Second
	for name, current := range map[string]struct {
		injectFault   func(*leaderServer)
		duration      time.Duration
		expectedError error
	}{
		"long queue":       {func(*leaderServer) {}, 3 * time.Second, nil},
		"slow disk":        {func(s *leaderServer) { s.isDatabaseLocked.Store(true) }, 2500 * time.Millisecond, nil},
		"stalled database": {func(s *leaderServer) { s.isDatabaseLocked.Store(true) }, 6500 * time.Millisecond, context.DeadlineExceeded},
		"paused process":   {func(s *leaderServer) { s.isPaused.Store(true) }, 3900 * time.Millisecond, context.DeadlineExceeded},
		"new term":         {func(s *leaderServer) { s.term.Add(1) }, 3900 * time.Millisecond, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leader := &leaderServer{}
			addresses := []string{startProbeServer(t, &statusServer{memberID: 1, leaderID: 2}), startProbeServer(t, leader)}
			client, err := store.NewClient(store.ClientOptions{Addresses: addresses, RequestTimeout: requestTimeout})
			require.NoError(t, err)
			defer client.Close()
			require.Eventually(t, func() bool { return getSelectedAddress(t, client) == addresses[1] }, testTimeout, 10*time.Millisecond)
			require.ErrorIs(t, client.Attempt(t.Context(), func(ctx context.Context, _ *clientv3.Client) error {
				current.injectFault(leader)
				clock.Sleep(ctx, current.duration)
				return ctx.Err()
			}), current.expectedError)
		})
	}
}

func TestAttemptEndsOnceSuccessorOfPausedLeaderIsKnown(t *testing.T) {
	t.Parallel()
	const requestTimeout = 6 * time.Second
	previous, successor := &leaderServer{}, &leaderServer{}
	successor.isPaused.Store(true)
	addresses := []string{startProbeServer(t, &statusServer{memberID: 1, leaderID: 2}), startProbeServer(t, previous), startProbeServer(t, successor)}
	client, err := store.NewClient(store.ClientOptions{Addresses: addresses, RequestTimeout: requestTimeout})
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool { return getSelectedAddress(t, client) == addresses[1] }, testTimeout, 10*time.Millisecond)
	require.ErrorContains(t, client.Attempt(t.Context(), func(ctx context.Context, _ *clientv3.Client) error {
		previous.isPaused.Store(true)
		successor.term.Store(1)
		successor.isPaused.Store(false)
		clock.Sleep(ctx, requestTimeout-requestTimeout/10)
		return ctx.Err()
	}), "new leader")
	require.Equal(t, addresses[2], getSelectedAddress(t, client))
}
