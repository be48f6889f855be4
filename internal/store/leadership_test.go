package store_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestClosingLeaderHandsOverBeforeItWaitsForClients(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	leader := members[slices.IndexFunc(members, (*store.Member).IsLeader)]
	connection, err := grpc.NewClient(leader.GetClientAddress(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	watch, err := etcdserverpb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	require.NoError(t, watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte("key")}}}))
	_, err = watch.Recv()
	require.NoError(t, err)

	startTime, isClosed := time.Now(), make(chan struct{})
	go func() {
		defer close(isClosed)
		leader.Close()
	}()
	require.NoError(t, leader.WaitForLeadership(t.Context(), false))
	handoverTime := time.Since(startTime)
	require.NoError(t, connection.Close())
	<-isClosed
	require.Less(t, handoverTime, leader.GetServer().Cfg.ReqTimeout())
}

func TestClosingLeaderPassesOverASilentMember(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	leaderIndex := slices.IndexFunc(members, (*store.Member).IsLeader)
	leader, silent, working := members[leaderIndex], members[(leaderIndex+1)%3], members[(leaderIndex+2)%3]
	reconnectPeer(t, leader, silent, working) // The leader then tries silent first.
	silent.GetServer().PauseSending()
	startTime := time.Now()
	go leader.Close()
	require.NoError(t, working.WaitForLeadership(t.Context(), true))
	require.Less(t, time.Since(startTime), leader.GetServer().Cfg.ReqTimeout())
}

// reconnectPeer returns once leader has been connected to newer for a shorter time than to older.
func reconnectPeer(t *testing.T, leader, older, newer *store.Member) {
	require.Eventually(t, func() bool { return !leader.GetConnectionTime(older).IsZero() }, time.Minute, time.Millisecond)
	leader.ReconnectPeer(newer)
	require.Eventually(t, func() bool { return !leader.GetConnectionTime(newer).IsZero() }, time.Minute, time.Millisecond)
}

func TestClosingLeaderPrefersTheLongestConnectedMember(t *testing.T) {
	t.Parallel()
	for _, offset := range []int{1, 2} {
		members := storetest.StartThreeMembers(t)
		slices.SortFunc(members, func(left, right *store.Member) int {
			return cmp.Compare(left.GetServer().MemberID(), right.GetServer().MemberID())
		})
		leaderIndex := slices.IndexFunc(members, (*store.Member).IsLeader)
		leader, older, newer := members[leaderIndex], members[(leaderIndex+offset)%3], members[(leaderIndex+3-offset)%3]
		reconnectPeer(t, leader, older, newer)
		leader.Close()
		require.Eventually(t, func() bool { return older.IsLeader() || newer.IsLeader() }, time.Minute, time.Millisecond)
		require.True(t, older.IsLeader(), "the member that has just connected leads")
	}
}
