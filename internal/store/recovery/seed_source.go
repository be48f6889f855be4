package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// seedSource is a group from which a new shard takes meetings.
type seedSource struct {
	shardNumber int
	members     []config.GlobalController
}

// movedKeys is the part of a seed that one source supplies.
type movedKeys struct {
	pairs []*mvccpb.KeyValue
	// version is that from which the source has refused the writes of the moved meetings.
	version uint64
}

// readMovedKeys returns the keys that addedNumber takes from s, which must have its record. It reads
// a verified export, because the source deletes its own copies afterwards. databasePath is a temporary file.
func (s seedSource) readMovedKeys(ctx context.Context, environment *node.Environment, addedNumber int, databasePath string) (moved movedKeys, _ error) {
	isRemote := func(member config.GlobalController) bool { return member.Zone != environment.Zone }
	localFirst := append(slices.DeleteFunc(slices.Clone(s.members), isRemote), s.members...)
	peers, closePeers, err := dialMembers(environment.Network, s.shardNumber, config.MergeGlobalControllers(localFirst))
	if err != nil {
		return moved, err
	}
	defer closePeers()
	return copyMovedKeys(ctx, environment.Logger, peers, addedNumber, databasePath)
}

// copyMovedKeys is readMovedKeys from the first of peers whose export succeeds.
func copyMovedKeys(ctx context.Context, logger *slog.Logger, peers []peer, addedNumber int, databasePath string) (moved movedKeys, err error) {
	err = tryEachSource(logger, "copy from", preferRespondingPeer(ctx, peers), func(source peer) error {
		export := func(send sendFunc) error { return receiveExport(ctx, source.client, true, send) }
		return viewExport(ctx, databasePath, export, func(view checkpoint.View) (err error) {
			moved, err = selectMovedKeys(view, addedNumber)
			return err
		})
	})
	return moved, err
}

// preferRespondingPeer returns peers, with the one that first reports a leader at index 0. The moving meetings
// would otherwise wait for the timeout of a silent member.
func preferRespondingPeer(ctx context.Context, peers []peer) []peer {
	for _, status := range collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{}) {
		if status.hasLeader {
			others := slices.DeleteFunc(slices.Clone(peers), func(other peer) bool { return other.name == status.name })
			return slices.Insert(others, 0, findPeer(peers, status.name))
		}
	}
	return peers
}

func selectMovedKeys(view checkpoint.View, addedNumber int) (moved movedKeys, _ error) {
	var generation uint64
	var recordRevision int64
	recordKey := store.GetShardKey(addedNumber)
	err := view.Scan(view.LastRevision, view.LastRevision, func(_, encoded []byte) (err error) {
		pair := &mvccpb.KeyValue{}
		if err := proto.Unmarshal(encoded, pair); err != nil {
			return err
		}
		switch key := string(pair.Key); {
		case key == store.GenerationKey:
			generation, err = store.ParseGeneration(pair.Value)
		case key == recordKey:
			recordRevision = pair.ModRevision
		case store.IsMovedKey(key, addedNumber):
			moved.pairs = append(moved.pairs, pair)
		}
		return err
	})
	if recordRevision == 0 || generation == 0 {
		return moved, cmp.Or(err, errors.New("its export lacks the generation or the new shard's record"))
	}
	moved.version = store.NewVersion(generation, recordRevision)
	return moved, err
}

// listSeedSources returns the groups from which the last shard of records takes meetings.
func listSeedSources(ctx context.Context, environment *node.Environment, global *store.Client, records []store.Entry) (sources []seedSource, _ error) {
	topology, err := readStoredTopology(ctx, global)
	if err != nil {
		return nil, err
	}
	shards, err := store.AppendAddedShards(topology.Shards, records)
	if err != nil {
		return nil, fmt.Errorf("list the shards: %w", err)
	}
	for _, number := range sharding.ListShards(len(records) - 1) {
		source := seedSource{number, environment.ListGlobalControllers()}
		if number != sharding.GlobalGroup {
			source.members = shards[number-1].Members
		}
		if group := topology.SelectShardGroup(number); group != nil && topology.Version != 0 {
			source.members = group.ListGlobalControllers()
		}
		sources = append(sources, source)
	}
	return sources, nil
}
