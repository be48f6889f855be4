package globalcontroller

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestLeaderWhoseTermCannotStartResignsAndIsNotReady(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	require.NoError(t, members[0].GetClient().Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, store.SchedulePrefix+"math", "\x00")
		return err
	}))
	var leaderIndex int
	require.Eventually(t, func() bool {
		leaderIndex = slices.IndexFunc(members, (*store.Member).IsLeader)
		return leaderIndex >= 0
	}, time.Minute, 10*time.Millisecond)
	member := members[leaderIndex]
	self := &replica{environment: nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleGlobalController, "global-0"), member: member}
	self.metrics, self.mirror = newMetrics(self.environment.Metrics, self.term.Load), newMirror(self.environment.Logger)
	followStore := func(ctx context.Context) error {
		return member.GetClient().Follow(ctx, store.ControlPrefix, self.mirror.applyControlUpdate)
	}
	followCounts := func(ctx context.Context) error {
		return member.GetClient().Follow(ctx, store.MemberCountPrefix, self.mirror.applyMemberCountUpdate)
	}
	for _, runTask := range []func(context.Context) error{followStore, followCounts, self.leadWhenElected} {
		nodetest.StartTask(t, func(ctx context.Context) error {
			if err := runTask(ctx); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	require.Eventually(t, func() bool {
		if self.checkStore() != nil {
			return member.GetLeaderName() != "" && !member.IsLeader()
		}
		// A slow machine can cause an election before the first term.
		for _, other := range members {
			if other != member {
				_ = other.TransferLeadership(t.Context()) // The next poll repeats it.
			}
		}
		return false
	}, time.Minute, 10*time.Millisecond)
}
