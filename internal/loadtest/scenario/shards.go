package scenario

import (
	"fmt"
	"strconv"

	"github.com/galewood-learning/galemeet/internal/sharding"
)

// FaultAddShard starts the members of a further shard, and runs galemeet shard add. Its target is that shard.
const FaultAddShard = "add_shard"

// Kinds of target in one etcd group. The first two are also values of Fault.Peer. A shard's name is its number.
const (
	TargetGlobalControllers = "global_controllers"
	TargetShard             = "shard"
	TargetShardLeader       = "shard_leader"
	TargetShardFollower     = "shard_follower"
)

// CountAddedShards returns the number of faults of type FaultAddShard.
func (s *Scenario) CountAddedShards() (shardCount int) {
	for _, fault := range s.Faults {
		if fault.Type == FaultAddShard {
			shardCount++
		}
	}
	return shardCount
}

// listShardNames returns prefix and the number of each shard, including the added ones.
func (s *Scenario) listShardNames(prefix string) []string {
	names := make([]string, min(s.Cluster.ShardCount+s.CountAddedShards(), sharding.MaxShardCount))
	for index := range names {
		names[index] = prefix + strconv.Itoa(index+1)
	}
	return names
}

func (v *validator) validateShards() {
	shardCount := v.scenario.Cluster.ShardCount
	for index, fault := range v.scenario.Faults {
		if fault.Type != FaultAddShard {
			continue
		}
		if shardCount++; fault.Target != (Target{TargetShard, strconv.Itoa(shardCount)}) {
			v.fail(fmt.Sprintf("faults[%d].target", index), "expected the next shard, shard:%d, got %q", shardCount, fault.Target)
		}
	}
	if shardCount > sharding.MaxShardCount {
		v.fail("cluster.shard_count", "is %d with the added shards; expected at most %d", shardCount, sharding.MaxShardCount)
	}
}
