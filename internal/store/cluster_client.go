package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
)

// NewClusterClient returns a client that follows the global controllers of a node's topology.
func NewClusterClient(environment *node.Environment) (*Client, error) {
	options := NewClientOptions(environment)
	options.Addresses, options.GroupName = listClientAddresses(environment.ListGlobalControllers()), FormatGroupName(environment.GetShardNumber())
	client, err := NewClient(options)
	if err == nil {
		client.followMembers(options, environment.ListGlobalControllers)
	}
	return client, err
}

// NewClientOptions returns the options, without Addresses, with which a node reaches any group.
func NewClientOptions(environment *node.Environment) ClientOptions {
	return ClientOptions{TLS: environment.Network.NewTLSConfig(), Dial: environment.Network.DialTCP, environment: environment}
}

func listClientAddresses(members []config.GlobalController) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.StoreClientAddress)
	}
	return addresses
}

// followShard makes c use the members that the stored topology has for shardNumber.
func (c *Client) followShard(options ClientOptions, shardNumber int) {
	c.followMembers(options, func() []config.GlobalController {
		if group := options.environment.GetTopology().SelectShardGroup(shardNumber); group != nil && group.Version != 0 {
			return group.ListGlobalControllers()
		}
		return nil
	})
}

// followMembers makes c use each nonempty result of listMembers, until Close.
func (c *Client) followMembers(options ClientOptions, listMembers func() []config.GlobalController) {
	if options.environment == nil {
		return
	}
	c.prober.Go(func() {
		_ = node.RunPerTopology(c.lifetime, options.environment, listMembers, func(ctx context.Context, members []config.GlobalController) error {
			if options.Addresses = listClientAddresses(members); len(members) > 0 {
				if err := c.setMembers(options); err != nil {
					options.environment.Logger.Error("store client does not follow the topology", "error", err)
				}
			}
			<-ctx.Done()
			return nil
		})
	})
}

// DecodeTopologyRecord decodes the entry of TopologyKey. It returns nil if that is absent or from a backup.
func DecodeTopologyRecord(entry Entry) (*clusterpb.TopologyRecord, error) {
	record := &clusterpb.TopologyRecord{}
	if len(entry.Value) == 0 {
		return nil, nil
	}
	if err := DecodeRecord(entry.Value, record); err != nil {
		return nil, fmt.Errorf("store key %q: %w", entry.Key, err)
	}
	if GetGeneration(record.Version) < GetGeneration(entry.Version) {
		return nil, nil
	}
	return record, nil
}

// AppendAddedShards returns known, the shards of a stored topology, followed by the further ones of records, which are under ShardPrefix.
func AppendAddedShards(known []config.Shard, records []Entry) ([]config.Shard, error) {
	shards := slices.Clone(known)
	for _, entry := range records[min(len(known), len(records)):] {
		var record clusterpb.ShardRecord
		var shard config.Shard
		err := DecodeRecord(entry.Value, &record)
		if err = cmp.Or(err, yaml.Unmarshal(record.Document, &shard)); err != nil {
			return nil, fmt.Errorf("store key %q: %w", entry.Key, err)
		}
		shards = append(shards, shard)
	}
	return shards, nil
}
