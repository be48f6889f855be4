package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func (p *topologyPlanner) addShard(shardNumber int, homeZoneIndexes []int) {
	var shard config.Shard
	for index := range globalControllerCount {
		process, member := p.addStoreMember(fmt.Sprintf("shard-%d-member-%d", shardNumber, index+1), homeZoneIndexes[index%len(homeZoneIndexes)])
		process.ShardNumber, process.isDeferred = shardNumber, true
		shard.Members = append(shard.Members, member)
	}
	p.Config.Shards = append(p.Config.Shards, shard)
}

// SelectShard returns the members of a shard, or with sharding.GlobalGroup the global controllers.
func (c *Cluster) SelectShard(shardNumber int) []*Process {
	return c.Select(func(process *Process) bool {
		return process.Role == pki.RoleGlobalController && process.ShardNumber == shardNumber
	})
}

// FindShardLeader returns the running, unpaused member that reports itself as the leader of a shard, or nil.
func (c *Cluster) FindShardLeader(shardNumber int) *Process {
	return c.findFirst(func(process *Process) bool {
		return process.ShardNumber == shardNumber && process.GetStatus().ShardLeader && !process.IsPaused()
	})
}

// AddShards starts the members of the shards up to shardCount that have never run, and runs galemeet shard add.
func (c *Cluster) AddShards(ctx context.Context, shardCount int) error {
	members := c.Select(func(process *Process) bool {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		return process.ShardNumber > 0 && process.ShardNumber <= shardCount && process.startCount == 0
	})
	settings, path := *c.Config, filepath.Join(c.options.Directory, fmt.Sprintf("galemeet-%d-shards.yaml", shardCount))
	settings.Shards = settings.Shards[:shardCount]
	if err := errors.Join(startProcesses(members), settings.Write(path)); err != nil {
		return err
	}
	return c.options.Veth.RunInServerNamespace(func() error {
		if output, err := exec.CommandContext(ctx, c.options.Binary, "shard", "add", "--config", path).CombinedOutput(); err != nil {
			return fmt.Errorf("galemeet shard add: %w: %s", err, output)
		}
		return nil
	})
}
