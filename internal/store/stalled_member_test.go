package store_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// statusServer is a member that answers only status requests, after delay.
type statusServer struct {
	etcdserverpb.UnimplementedMaintenanceServer
	memberID, leaderID, term uint64
	delay                    time.Duration
}

func (s *statusServer) Status(context.Context, *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	time.Sleep(s.delay)
	return &etcdserverpb.StatusResponse{Header: &etcdserverpb.ResponseHeader{MemberId: s.memberID}, Leader: s.leaderID, RaftTerm: s.term}, nil
}

func TestClientSelectsLeaderOfHighestTerm(t *testing.T) {
	t.Parallel()
	var addresses []string
	// The first member's Raft loop is blocked, so it still names itself, and it answers first.
	for _, member := range []*statusServer{
		{memberID: 1, leaderID: 1, term: 2}, {memberID: 2, leaderID: 3, term: 3, delay: 20 * time.Millisecond}, {memberID: 3, leaderID: 3, term: 3, delay: 40 * time.Millisecond},
	} {
		addresses = append(addresses, startProbeServer(t, member))
	}
	client, err := store.NewClient(store.ClientOptions{Addresses: addresses})
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool { return getSelectedAddress(t, client) == addresses[2] }, testTimeout, 10*time.Millisecond)
}

func getSelectedAddress(t *testing.T, client *store.Client) (address string) {
	require.NoError(t, client.Attempt(t.Context(), func(_ context.Context, member *clientv3.Client) error {
		address = member.Endpoints()[0]
		return nil
	}))
	return address
}

func TestFollowLeavesMemberWhoseDatabaseIsStalled(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	// Without the leader's address, the client watches a follower.
	followers := slices.DeleteFunc(slices.Clone(members), (*store.Member).IsLeader)
	stalled, healthy := followers[0], followers[1]
	var isHealthyReachable atomic.Bool
	client, err := store.NewClient(store.ClientOptions{
		Addresses: []string{stalled.GetClientAddress(), healthy.GetClientAddress()},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == healthy.GetClientAddress() && !isHealthyReachable.Load() {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	listKeys := followKeys(t, client, "k/")
	requireDelivery := func(key string) {
		putUntilAcknowledged(t, healthy.GetClient(), key)
		require.Eventually(t, func() bool { return slices.Contains(listKeys(), key) }, testTimeout, 10*time.Millisecond)
	}
	requireDelivery("k/snapshot")
	requireDelivery("k/watch")
	transaction := stalled.GetServer().Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	isHealthyReachable.Store(true)
	requireDelivery("k/during-stall")
}
