package store_test

import (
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
	silent.GetServer().PauseSending()
	startTime := time.Now()
	go leader.Close()
	require.NoError(t, working.WaitForLeadership(t.Context(), true))
	require.Less(t, time.Since(startTime), leader.GetServer().Cfg.ReqTimeout())
}
