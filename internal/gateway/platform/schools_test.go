package platform

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestRegistrationReachesGatewayThatReachesOnlyItsShard(t *testing.T) {
	global := storetest.StartMember(t)
	storetest.AddFirstShard(t, global.GetClient())
	// This copy of the global group knows the shard, and gets no later write.
	staleGlobal := storetest.StartMember(t).GetClient()
	record, err := global.GetClient().ReadEntry(t.Context(), store.GetShardKey(1))
	require.NoError(t, err)
	require.NoError(t, staleGlobal.Retry(t.Context(), func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Put(ctx, record.Key, string(record.Value))
		return err
	}))
	var schools Schools
	var follower errgroup.Group
	follower.Go(func() error { return schools.Follow(t.Context(), staleGlobal, slog.New(slog.DiscardHandler)) })
	t.Cleanup(func() { require.Error(t, follower.Wait()) })
	require.Eventually(t, func() bool { return schools.CheckUnregistered("district-b") == nil }, time.Minute, time.Millisecond)

	client := admin.NewClient(&node.Environment{Config: &config.Cluster{Directory: t.TempDir()}}, storetest.Connect(t, global))
	_, err = client.UpdateSchool(t.Context(), &auth.Caller{ID: "operator"}, "district-b", (*admin.School).AddSecret)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return schools.CheckUnregistered("district-b") != nil }, 30*time.Second, time.Millisecond)
	require.Equal(t, signaling.CodeInvalidToken, schools.CheckUnregistered("district-b").Code)
	require.Nil(t, schools.CheckUnregistered("district-c"))

	// A restored store has a later generation, and lacks the school.
	schools.version.Store(store.NewVersion(store.GetGeneration(record.Version)+1, 1))
	require.Nil(t, schools.CheckUnregistered("district-b"))
}
