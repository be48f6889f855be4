package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// A new shard starts as a pending restore of the meetings that it takes over. Each key keeps its
// revision, and the shard's revisions continue above those of all sources. Epochs and roster versions
// therefore stay valid, and an owner's commit with an unknown outcome is resolved by its retry on the new shard.
//
// The sources refuse the writes of those meetings before the copy, so all members build the same database.

// seedTimeout ends a copy whose source is unavailable, so that the member logs the cause.
const seedTimeout = 2 * time.Minute

func newShardManager(environment *node.Environment, shardNumber int, options store.MemberOptions) (*Manager, error) {
	options.Mode = store.StartModeBootstrap
	manager, err := New(environment.SelectShardGroup(shardNumber), options)
	if err == nil {
		manager.readSeed = func(ctx context.Context) (*shardSeed, error) { return readShardSeed(ctx, environment, shardNumber) }
	}
	return manager, err
}

// shardSeed is the first content of a shard.
type shardSeed struct {
	pairs []*mvccpb.KeyValue
	// version is above that of every copied key.
	version uint64
}

// installSeed takes the place of a bootstrap. The member does not start afterwards.
func (m *Manager) installSeed(ctx context.Context) error {
	seed, err := m.readSeed(ctx)
	if err != nil {
		return err
	}
	path, err := m.directory.createStaging()
	if err != nil {
		return err
	}
	slices.SortStableFunc(seed.pairs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	term, revision := store.GetGeneration(seed.version)<<generationTermShift, store.GetRevision(seed.version)
	if err := buildDatabaseFromPairs(path, revision, slices.Values(seed.pairs)); err != nil {
		return err
	}
	state := raftState{currentTerm: term, base: position{term: term, index: seed.version}, restoreID: seed.version}
	if state.checkpoint, err = computeCheckpoint(ctx, path, revision); err != nil {
		return err
	}
	if err := m.directory.completeStaging(m.identity, state); err != nil {
		return err
	}
	return m.replaceDirectory(m.directory.installStaging)
}

func readShardSeed(ctx context.Context, environment *node.Environment, shardNumber int) (*shardSeed, error) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return nil, err
	}
	defer global.Close()
	if !waitForShardRecord(ctx, global, shardNumber) {
		return nil, fmt.Errorf("the global controllers do not answer, or shard %d has not been added; run galemeet shard add", shardNumber)
	}
	records, err := global.Read(ctx, store.ShardPrefix)
	// The moving meetings already wait, so outdated entries of earlier shards in the cluster file must not stop the copy.
	if err = cmp.Or(err, global.GetShards().AddRecords(records.Entries), requireCopying(ctx, global, shardNumber), compareShardRecords(ctx, global, environment.Config, records.Entries, shardNumber)); err != nil {
		return nil, err
	}
	seed, origin := &shardSeed{}, &clusterpb.ShardOrigin{Number: uint32(shardNumber)}
	for _, sourceNumber := range sharding.ListShards(shardNumber - 1) {
		version, err := seed.copySource(ctx, global.GetShards().GetClient(sourceNumber), shardNumber, store.GetGeneration(records.Version))
		if err != nil {
			return nil, fmt.Errorf("copy from shard %d: %w", sourceNumber, err)
		}
		origin.SourceVersions, seed.version = append(origin.SourceVersions, version), max(seed.version, version+1)
	}
	encodedOrigin, err := store.EncodeRecord(origin)
	seed.addKey(store.ShardOriginKey, encodedOrigin)
	seed.addKey(store.GenerationKey, store.FormatGeneration(store.GetGeneration(seed.version)))
	generation, generationErr := global.IdentifyGeneration(ctx)
	seed.addKey(store.GenerationIDKey, generation.ID)
	seed.addKey(store.BarrierKey, "")
	for _, record := range records.Entries {
		seed.addKey(record.Key, string(record.Value))
	}
	// The sources delete the moved keys only after that state has ended.
	return seed, cmp.Or(err, generationErr, requireCopying(ctx, global, shardNumber))
}

// waitForShardRecord reports whether the group of client has the record of shardNumber within logInterval.
func waitForShardRecord(ctx context.Context, client *store.Client, shardNumber int) (isStored bool) {
	ctx, cancel := context.WithTimeout(ctx, logInterval)
	defer cancel()
	// Follow returns only the error of ctx.
	_ = client.Follow(ctx, store.GetShardKey(shardNumber), func(update store.Update) error {
		if isStored = len(update.Entries) > 0; isStored {
			cancel()
		}
		return nil
	})
	return isStored
}

// requireCopying keeps members that have lost their disks from replacing their shard with an empty one.
func requireCopying(ctx context.Context, global *store.Client, shardNumber int) error {
	addition, err := global.ReadEntry(ctx, store.ShardAdditionKey)
	shardCount, countErr := global.GetShards().ReadCount(ctx)
	if err = cmp.Or(err, countErr); err == nil && (string(addition.Value) != store.AdditionCopying || shardCount != shardNumber) {
		return fmt.Errorf("no member of shard %d has its store; mount their disks or run galemeet restore", shardNumber)
	}
	return err
}

// copySource returns the version from which source has refused the writes of the copied meetings.
func (s *shardSeed) copySource(ctx context.Context, source *store.Client, shardNumber int, generation uint64) (uint64, error) {
	if !waitForShardRecord(ctx, source, shardNumber) {
		return 0, errors.New("it does not answer, or the global leader has not fenced it yet")
	}
	record, err := source.ReadEntry(ctx, store.GetShardKey(shardNumber))
	if err != nil {
		return 0, err
	}
	if store.GetGeneration(record.Version) != generation {
		return 0, fmt.Errorf("it has generation %d; expected %d", store.GetGeneration(record.Version), generation)
	}
	return record.Version, source.ScanMovedKeys(ctx, shardNumber, func(pairs []*mvccpb.KeyValue) error {
		s.pairs = append(s.pairs, pairs...)
		return nil
	})
}

func (s *shardSeed) addKey(key, value string) {
	revision := store.GetRevision(s.version)
	s.pairs = append(s.pairs, &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), CreateRevision: revision, ModRevision: revision, Version: 1})
}
