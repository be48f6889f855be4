package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// AddShards adds each shard of the cluster file that the cluster lacks, and waits until it serves. The global
// leader and the new members complete an addition that has begun, also if the caller ends.
func AddShards(ctx context.Context, environment *node.Environment, reportAdded func(shardNumber int)) error {
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer global.Close()
	var pendingNumber int
	for {
		records, err := global.Read(ctx, store.ShardPrefix)
		addition, additionErr := global.ReadEntry(ctx, store.ShardAdditionKey)
		if ctx.Err() != nil && pendingNumber != 0 {
			return fmt.Errorf("the addition of shard %d is not complete, and continues; see galemeet status and the logs of its members", pendingNumber)
		}
		if err = cmp.Or(err, additionErr, compareShardRecords(ctx, global, environment.Config, records.Entries, 1)); err != nil {
			return err
		}
		switch shardCount := len(records.Entries); {
		case addition.Version != 0:
			pendingNumber = shardCount
			clock.Sleep(ctx, retryInterval)
		case pendingNumber != 0:
			reportAdded(pendingNumber)
			pendingNumber = 0
		case shardCount == len(environment.Config.Shards):
			return nil
		default:
			pendingNumber = shardCount + 1
			if err := beginAddition(ctx, environment, global, records.Entries); err != nil {
				return fmt.Errorf("add shard %d: %w", pendingNumber, err)
			}
		}
	}
}

func encodeShardRecord(shard config.Shard) (string, error) {
	document, err := yaml.Marshal(shard)
	if err != nil {
		return "", err
	}
	record := &clusterpb.ShardRecord{Document: document}
	for _, member := range shard.Members {
		record.ClientAddresses = append(record.ClientAddresses, member.StoreClientAddress)
	}
	slices.Sort(record.ClientAddresses)
	return store.EncodeRecord(record)
}

// compareShardRecords returns an error unless the shards of cluster start with the stored ones. It compares members from firstNumber on.
func compareShardRecords(ctx context.Context, global *store.Client, cluster *config.Cluster, records []store.Entry, firstNumber int) error {
	if len(records) > len(cluster.Shards) {
		return fmt.Errorf("the cluster has %d shards, and the cluster file lists %d; a shard cannot be removed", len(records), len(cluster.Shards))
	}
	topology, err := readStoredTopology(ctx, global)
	if err != nil {
		return err
	}
	shards, err := store.AppendAddedShards(topology.Shards, records)
	for index, shard := range shards[:min(len(shards), len(records))] {
		// One common member identifies the shard, also in a file from before or after a change.
		if index+1 >= firstNumber && len(config.MergeGlobalControllers(shard.Members, cluster.Shards[index].Members)) == len(shard.Members)+len(cluster.Shards[index].Members) {
			return fmt.Errorf("shards[%d] has other members than the cluster's shard %d; append new shards to the list", index, index+1)
		}
	}
	return err
}

// readStoredTopology returns an empty topology with version zero if the store has none.
func readStoredTopology(ctx context.Context, global *store.Client) (*config.StoredTopology, error) {
	entry, readErr := global.ReadEntry(ctx, store.TopologyKey)
	record, recordErr := store.DecodeTopologyRecord(entry)
	topology, err := config.DecodeTopology(record)
	return topology, cmp.Or(readErr, recordErr, err)
}

// beginAddition adds the shard after those of records. It first checks all that the copy needs, because meetings wait from this write until its end.
func beginAddition(ctx context.Context, environment *node.Environment, global *store.Client, records []store.Entry) error {
	shardNumber := len(records) + 1
	group := environment.SelectShardGroup(shardNumber)
	if err := (&config.Topology{GlobalControllers: group.Config.GlobalControllers}).CheckResolved(); err != nil {
		return err
	}
	if err := waitForEmptyMembers(ctx, group); err != nil {
		return err
	}
	for number := range shardNumber {
		if _, err := global.GetShards().ReadGroupCount(ctx, number); err != nil {
			return fmt.Errorf("shard %d: %w", number, err)
		}
	}
	record, err := encodeShardRecord(environment.Config.Shards[shardNumber-1])
	if err != nil {
		return err
	}
	sources, err := listSeedSources(ctx, environment, global, append(records, store.Entry{Key: store.GetShardKey(shardNumber), Value: []byte(record)}))
	if err != nil {
		return err
	}
	if err := waitForAdditionCheck(ctx, environment, global, shardNumber, sources); err != nil {
		return fmt.Errorf("nothing was changed, because %w", err)
	}
	return global.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		// The write of LeaderKey ends the leader's term, which routes by the previous shard count.
		_, err := member.Txn(ctx).If(store.GuardShardCount(shardNumber-1)...).Then(
			clientv3.OpPut(store.GetShardKey(shardNumber), record), clientv3.OpPut(store.ShardAdditionKey, store.AdditionCopying),
			clientv3.OpPut(store.LeaderKey, ""), clientv3.OpPut(store.BarrierKey, "")).Commit()
		return err
	})
}

func waitForEmptyMembers(ctx context.Context, group *node.Environment) error {
	peers, closePeers, err := dialPeers(group, "")
	if err != nil {
		return err
	}
	defer closePeers()
	answerCount := 0
	for isActive := true; isActive; isActive = clock.Sleep(ctx, retryInterval) {
		statuses := collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{})
		for _, status := range statuses {
			if status.hasLeader || status.isUnusable || status.last != (position{}) {
				return fmt.Errorf("member %q already has a store; a new shard needs empty data directories", status.name)
			}
		}
		if len(statuses) == len(peers) {
			return nil
		}
		if ctx.Err() == nil {
			answerCount = len(statuses)
		}
	}
	return fmt.Errorf("%d of its %d members answer; start each with galemeet global-controller and this cluster file", answerCount, len(peers))
}
