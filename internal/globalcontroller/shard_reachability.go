package globalcontroller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	shardPingTimeout = 500 * time.Millisecond
	// minUnreachableRoundCount consecutive comparisons precede a transfer, because connections to a restarted shard recover one by one.
	minUnreachableRoundCount = 2
)

// shardReachability answers the leader's comparisons.
type shardReachability struct {
	clusterpb.UnimplementedShardReachabilityServer
	replica *replica
}

func (s shardReachability) CountReachableShards(ctx context.Context, _ *clusterpb.CountReachableShardsRequest) (*clusterpb.CountReachableShardsResponse, error) {
	response := &clusterpb.CountReachableShardsResponse{}
	err := clusternet.RequireCallerRole(ctx, pki.RoleGlobalController)
	if err == nil && s.replica.environment.IsReady() && s.replica.shards != nil {
		response.ShardCount = s.replica.countReachableShards(ctx)
	}
	return response, err
}

func (r *replica) countReachableShards(ctx context.Context) uint32 {
	ctx, cancel := context.WithTimeout(ctx, shardPingTimeout)
	defer cancel()
	var shardCount atomic.Uint32
	var pings sync.WaitGroup
	for index := range r.shards.GetCount() {
		pings.Go(func() {
			if r.shards.GetClient(index + 1).ReachesQuorum(ctx) {
				shardCount.Add(1)
			}
		})
	}
	pings.Wait()
	return shardCount.Load()
}

// monitorShardReachability transfers the leadership to a follower that reaches more shards, until the term ends.
func (t *term) monitorShardReachability() {
	for roundCount := 0; clock.Sleep(t.ctx, shardPingTimeout); {
		var availability []bool
		var successorNames []string
		if t.update(func(time.Duration) { availability = t.leader.ListShardAvailability() }); slices.Contains(availability, false) {
			successorNames = t.replica.listBetterConnectedFollowers(t.ctx)
		}
		if roundCount++; len(successorNames) == 0 {
			roundCount = 0
		} else if logger := t.replica.environment.Logger; roundCount >= minUnreachableRoundCount {
			logger.Warn("transferring the leadership", "cause", "a shard is unreachable", "successors", successorNames)
			if err := t.replica.member.TransferLeadershipTo(context.WithoutCancel(t.ctx), successorNames); err != nil {
				logger.Error("the leadership was not transferred", "error", err)
			}
		}
	}
}

// listBetterConnectedFollowers omits those that do not answer.
func (r *replica) listBetterConnectedFollowers(ctx context.Context) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, 2*shardPingTimeout)
	defer cancel()
	controllers := r.environment.GetTopology().GlobalControllers
	responses := make([]*clusterpb.CountReachableShardsResponse, len(controllers))
	var requests sync.WaitGroup
	for index, controller := range controllers {
		requests.Go(func() {
			if connection, err := r.environment.Network.Dial(controller.Address, pki.RoleGlobalController); err == nil {
				defer connection.Close()
				responses[index], _ = clusterpb.NewShardReachabilityClient(connection).CountReachableShards(ctx, &clusterpb.CountReachableShardsRequest{})
			}
		})
	}
	ownCount := r.countReachableShards(ctx)
	requests.Wait()
	for index, controller := range controllers {
		if responses[index].GetShardCount() > ownCount && controller.Name != r.environment.Name {
			names = append(names, controller.Name)
		}
	}
	return names
}
