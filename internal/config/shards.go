package config

import (
	"fmt"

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
func (t *Topology) ListStoreMembers() (members []GlobalController) {
	for _, group := range t.ListStoreGroups() {
		members = append(members, *group...)
	}
	return members
}

// ListStoreGroups returns the member list of each etcd group, indexed by shard number.
func (t *Topology) ListStoreGroups() []*[]GlobalController {
	groups := []*[]GlobalController{&t.GlobalControllers}
	for index := range t.Shards {
		groups = append(groups, &t.Shards[index].Members)
	}
	return groups
}

// SelectShardGroup is Cluster.SelectShardGroup for the present members and those of Target. It returns nil for an unknown shard.
func (t *StoredTopology) SelectShardGroup(shardNumber int) *StoredTopology {
	if shardNumber > len(t.Shards) {
		return nil
	}
	group := &StoredTopology{Topology: Topology{GlobalControllers: *t.ListStoreGroups()[shardNumber]}, Version: t.Version}
	if t.Target != nil {
		group.Target = &Topology{GlobalControllers: *t.Target.ListStoreGroups()[shardNumber]}
	}
	return group
}

// SelectShardGroup returns a copy of the cluster in which the members of shardNumber replace the global controllers.
func (c *Cluster) SelectShardGroup(shardNumber int) *Cluster {
	group := *c
	group.GlobalControllers, group.Shards = c.Shards[shardNumber-1].Members, nil
	return &group
}

func (t *topologyCheck) checkShards(c *Topology) {
	if len(c.Shards) > sharding.MaxShardCount {
		t.addError("shards has %d entries; expected at most %d", len(c.Shards), sharding.MaxShardCount)
	}
	for index, shard := range c.Shards {
		t.checkStoreMembers(c, fmt.Sprintf("shards[%d].members", index), shard.Members)
	}
}
