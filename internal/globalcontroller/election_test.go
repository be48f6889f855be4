package globalcontroller

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const electionPollInterval = 10 * time.Millisecond

// startReplicas runs three global controllers in this process, without zone controllers.
func startReplicas(t *testing.T) (replicas []*replica) {
	cluster := nodetest.NewCluster(t, 3, "north")
	for _, settings := range cluster.GlobalControllers {
		self := &replica{environment: nodetest.NewEnvironment(t, cluster, pki.RoleGlobalController, settings.Name)}
		self.metrics = newMetrics(self.environment.Metrics, self.term.Load)
		options := Options{DataDirectory: t.TempDir(), Bootstrap: true}
		nodetest.StartTask(t, func(ctx context.Context) error {
			if err := self.run(ctx, settings.Address, options); ctx.Err() == nil {
				return err
			}
			return nil
		})
		replicas = append(replicas, self)
	}
	return replicas
}

func requireTerm(t require.TestingT, replicas []*replica) *term {
	var current *term
	require.True(t, slices.ContainsFunc(replicas, func(self *replica) bool { current = self.term.Load(); return current != nil }), "no replica leads")
	return current
}

func TestStalledLeaderResignsAndItsSuccessorKeepsTheAgeOfAFence(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t)
	var first *term
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		first = requireTerm(t, replicas)
		incarnation, err := (*registry)(first).register(&clusterpb.RegisterNodeRequest{
			RequestId: "1", Node: &clusterpb.Node{Role: clusterpb.NodeRole_NODE_ROLE_FORWARDER, Name: "forwarder", Zone: "north"},
		})
		require.NoError(t, err)
		_, err = (*registry)(first).CommitFence(first.ctx, failover.Fence{Incarnations: []uint64{incarnation}})
		require.NoError(t, err)
	}, time.Minute, electionPollInterval)

	first.mutex.Lock()
	defer first.mutex.Unlock()
	followers := slices.DeleteFunc(replicas, func(self *replica) bool { return self == first.replica })
	var lastLeadershipAt time.Duration
	var snapshot failover.Snapshot
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		if now := clock.ReadBootTime(); first.replica.member.IsLeader() {
			lastLeadershipAt = now
		}
		second := requireTerm(t, followers)
		var err error
		snapshot, err = (*registry)(second).ReadSnapshot(second.ctx)
		require.NoError(t, err)
	}, 6*termStallTimeout, electionPollInterval)
	require.Positive(t, snapshot.Members[0].FenceReplicatedAt)
	require.Less(t, snapshot.Members[0].FenceReplicatedAt, lastLeadershipAt)
}
