package config

import (
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/internal/sharding"
)

// Shard is an etcd group that stores a part of the meetings. The first one in the cluster file has the number 1.
type Shard struct {
	// Members run the command of a global controller, and serve only their store.
	Members []GlobalController `yaml:"members"`
}

// FindStoreMember returns the global controller or shard member with the name, or nil, and the number of its group.
func (c *Cluster) FindStoreMember(name string) (member *GlobalController, shardNumber int) {
	for shardIndex, shard := range c.Shards {
		for index := range shard.Members {
			if shard.Members[index].Name == name {
				return &shard.Members[index], shardIndex + 1
			}
		}
	}
	return c.FindGlobalController(name), sharding.GlobalGroup
}

// ListStoreMembers returns the global controllers and the members of all shards.
func (c *Cluster) ListStoreMembers() []GlobalController {
	members := slices.Clone(c.GlobalControllers)
	for _, shard := range c.Shards {
		members = append(members, shard.Members...)
	}
	return members
}

// SelectShardGroup returns a copy of the cluster in which the members of shardNumber replace the global controllers.
func (c *Cluster) SelectShardGroup(shardNumber int) *Cluster {
	group := *c
	group.GlobalControllers, group.Shards = c.Shards[shardNumber-1].Members, nil
	return &group
}

func (t *topologyCheck) checkShards(c *Topology, shards []Shard) {
	if len(shards) > sharding.MaxShardCount {
		t.addError("shards has %d entries; expected at most %d", len(shards), sharding.MaxShardCount)
	}
	for index, shard := range shards {
		t.checkStoreMembers(c, fmt.Sprintf("shards[%d].members", index), shard.Members)
	}
}
