package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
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

// AddShards adds each shard of the cluster file that the cluster lacks, and waits until it serves. The global leader and the
// new members complete an addition that has begun, also if the caller ends. They cancel and repeat it if the members fail.
func AddShards(ctx context.Context, environment *node.Environment, reportAdded func(shardNumber int)) error {
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer global.Close()
	var pendingNumber int
	var timeoutErr error
	for {
		layout, err := global.ReadShardLayout(ctx)
		var canceled clusterpb.ShardRecord
		if err == nil && layout.CanceledAddition.Version != 0 {
			err = store.DecodeRecord(layout.CanceledAddition.Value, &canceled)
		}
		err = cmp.Or(err, compareShardRecords(ctx, global, environment.Config, layout.Records))
		if ctx.Err() != nil && timeoutErr != nil {
			return timeoutErr
		} else if err != nil {
			return err
		}
		switch shardCount := len(layout.Records); {
		case layout.AdditionState != "":
			pendingNumber = shardCount
			timeoutErr = fmt.Errorf("the addition of shard %d is not complete, and continues; see galemeet status and the logs of its members", pendingNumber)
			clock.Sleep(ctx, retryInterval)
		case pendingNumber > shardCount && canceled.AttemptCount >= maxAdditionAttemptCount:
			return fmt.Errorf("the addition of shard %d was canceled %d times, and its meetings stay in their groups; "+
				"repair the cause in the global leader's log, and repeat the command", pendingNumber, canceled.AttemptCount)
		case pendingNumber > shardCount:
			timeoutErr = fmt.Errorf("the addition of shard %d was canceled, and its meetings stay in their groups; "+
				"the global leader's log has the cause, and the addition begins again once all its members are ready", pendingNumber)
			clock.Sleep(ctx, retryInterval)
		case pendingNumber != 0:
			reportAdded(pendingNumber)
			pendingNumber, timeoutErr = 0, nil
		case shardCount == len(environment.Config.Shards):
			return nil
		default:
			if err := beginAddition(ctx, environment, global, layout, environment.Config.Shards[shardCount], 1); err == nil {
				pendingNumber = shardCount + 1
			} else if !errors.Is(err, errLayoutChanged) {
				return fmt.Errorf("add shard %d: %w", shardCount+1, err)
			}
		}
	}
}

var errLayoutChanged = errors.New("another process has begun the addition")

func listClientAddresses(shard config.Shard) (addresses []string) {
	for _, member := range shard.Members {
		addresses = append(addresses, member.StoreClientAddress)
	}
	slices.Sort(addresses)
	return addresses
}

// encodeShardRecord returns the record of a shard that a restore, and no addition, writes.
func encodeShardRecord(shard config.Shard) (string, error) {
	return encodeAdditionRecord(shard, "", 0, 0)
}

func encodeAdditionRecord(shard config.Shard, additionID string, attemptCount uint32, sourceBytes int64) (string, error) {
	document, err := yaml.Marshal(shard)
	if err != nil {
		return "", err
	}
	return store.EncodeRecord(&clusterpb.ShardRecord{ClientAddresses: listClientAddresses(shard), Document: document, AdditionId: additionID, AttemptCount: attemptCount, SourceBytes: sourceBytes})
}

// compareShardRecords returns an error unless the shards of cluster start with the stored ones.
func compareShardRecords(ctx context.Context, global *store.Client, cluster *config.Cluster, records []store.Entry) error {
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
		if len(config.MergeGlobalControllers(shard.Members, cluster.Shards[index].Members)) == len(shard.Members)+len(cluster.Shards[index].Members) {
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

// beginAddition adds shard after those of layout. It returns errLayoutChanged if another process has done so meanwhile.
func beginAddition(ctx context.Context, environment *node.Environment, global *store.Client, layout store.ShardLayout, shard config.Shard, attemptCount uint32) error {
	shardNumber := len(layout.Records) + 1
	record, err := encodeShardRecord(shard)
	if err != nil {
		return err
	}
	sourceBytes, err := prepareAddition(ctx, environment, global, shard.Members, append(layout.Records, store.Entry{Key: store.GetShardKey(shardNumber), Value: []byte(record)}))
	if err == nil {
		record, err = encodeAdditionRecord(shard, rand.Text(), attemptCount, sourceBytes)
	}
	if err == nil {
		// The second guard also keeps a delayed repetition of this write from undoing a cancellation.
		guards := append(store.GuardShardCount(shardNumber-1), store.GuardVersion(store.CanceledAdditionKey, layout.CanceledAddition.Version)...)
		// The write of LeaderKey ends the leader's term, which routes by the previous shard count.
		return commitIf(ctx, global, guards, clientv3.OpPut(store.GetShardKey(shardNumber), record), clientv3.OpPut(store.ShardAdditionKey, store.AdditionCancelable),
			clientv3.OpDelete(store.CanceledAdditionKey), clientv3.OpPut(store.LeaderKey, ""), clientv3.OpPut(store.BarrierKey, ""))
	}
	if later, _ := global.ReadShardLayout(ctx); len(later.Records) >= shardNumber {
		return errLayoutChanged
	}
	return err
}

// prepareAddition checks all that the copy for the last of records needs, because meetings wait from the write of that record until its end.
// It returns the total size of the sources' databases.
func prepareAddition(ctx context.Context, environment *node.Environment, global *store.Client, members []config.GlobalController, records []store.Entry) (totalBytes int64, _ error) {
	shardNumber := len(records)
	if err := (&config.Topology{GlobalControllers: members}).CheckResolved(); err != nil {
		return 0, err
	}
	if err := waitForEmptyMembers(ctx, environment, global, shardNumber, members); err != nil {
		return 0, err
	}
	for number := range shardNumber {
		if _, err := global.GetShards().ReadGroupCount(ctx, number); err != nil {
			return 0, fmt.Errorf("shard %d: %w", number, err)
		}
	}
	sources, err := listSeedSources(ctx, environment, global, records)
	if err != nil {
		return 0, err
	}
	for _, source := range sources {
		sourceBytes, err := source.readDatabaseBytes(ctx, global)
		if err != nil {
			return 0, err
		}
		totalBytes += sourceBytes
	}
	if err := waitForAdditionCheck(ctx, environment, global, shardNumber, members, sources); err != nil {
		return 0, fmt.Errorf("nothing was changed, because %w", err)
	}
	return totalBytes, nil
}

func waitForEmptyMembers(ctx context.Context, environment *node.Environment, global *store.Client, shardNumber int, members []config.GlobalController) error {
	peers, closePeers, err := dialMembers(environment.Network, shardNumber, members)
	if err != nil {
		return err
	}
	defer closePeers()
	answerCount := 0
	for isActive := true; isActive; isActive = clock.Sleep(ctx, retryInterval) {
		statuses := collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{})
		if err := clearCanceledSeeds(ctx, global, shardNumber, statuses); err != nil {
			return err
		}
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
