package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// A new shard starts as a pending restore of the meetings that it takes over. Each key keeps its
// revision, and the shard's revisions continue above those of all sources. Epochs and roster versions
// therefore stay valid, and an owner's commit with an unknown outcome is resolved by its retry on the new shard.
//
// The sources refuse the writes of those meetings before the copy, so all members build the same database.

func newShardManager(environment *node.Environment, shardNumber int, options store.MemberOptions) (*Manager, error) {
	options.Mode = store.StartModeBootstrap
	manager, err := New(environment.SelectShardGroup(shardNumber), options)
	if err == nil {
		manager.configured = &config.Topology{GlobalControllers: manager.configured.GlobalControllers}
		manager.firstStart = newFirstStartClaim(environment, shardNumber)
		manager.readSeed = func(ctx context.Context, databasePath string) (*shardSeed, error) {
			return readShardSeed(ctx, environment, shardNumber, manager.configured.GlobalControllers, databasePath)
		}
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
	path, err := m.directory.createStaging()
	if err != nil {
		return err
	}
	seed, err := m.readSeed(ctx, path)
	if err != nil {
		return err
	}
	m.progress.recordStep()
	slices.SortStableFunc(seed.pairs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	term, revision := store.GetGeneration(seed.version)<<generationTermShift, store.GetRevision(seed.version)
	if err := buildDatabaseFromPairs(path, revision, slices.Values(seed.pairs)); err != nil {
		return err
	}
	m.progress.recordStep()
	state := raftState{currentTerm: term, base: position{term: term, index: seed.version}, restoreID: seed.version}
	if state.checkpoint, err = computeCheckpoint(ctx, path, revision); err != nil {
		return err
	}
	m.progress.recordStep()
	if err := m.directory.completeStaging(m.identity, state); err != nil {
		return err
	}
	return m.replaceDirectory(m.directory.installStaging)
}

// readShardSeed has no timeout, because its duration grows with the sources. An export fails once it is idle. databasePath is a temporary file.
func readShardSeed(ctx context.Context, environment *node.Environment, shardNumber int, members []config.GlobalController, databasePath string) (*shardSeed, error) {
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return nil, err
	}
	defer global.Close()
	plan, err := planSeed(ctx, environment, global, shardNumber, members)
	if err != nil {
		return nil, err
	}
	seed, origin := &shardSeed{}, &clusterpb.ShardOrigin{Number: uint32(shardNumber)}
	for _, source := range plan.sources {
		moved, err := source.readMovedKeys(ctx, environment, shardNumber, databasePath)
		if generation := store.GetGeneration(moved.version); err == nil && generation != plan.generation.Number {
			err = fmt.Errorf("it has generation %d; expected %d", generation, plan.generation.Number)
		}
		if err != nil {
			return nil, fmt.Errorf("copy from shard %d: %w", source.shardNumber, err)
		}
		seed.pairs = append(seed.pairs, moved.pairs...)
		origin.SourceVersions, seed.version = append(origin.SourceVersions, moved.version), max(seed.version, moved.version+1)
	}
	encodedOrigin, err := store.EncodeRecord(origin)
	seed.addKey(store.ShardOriginKey, encodedOrigin)
	seed.addKey(store.GenerationKey, store.FormatGeneration(plan.generation.Number))
	seed.addKey(store.GenerationIDKey, plan.generation.ID)
	seed.addKey(store.BarrierKey, "")
	for _, record := range plan.records {
		seed.addKey(record.Key, string(record.Value))
	}
	// No timeout discards the finished copy. The global leader counts a long wait as a stall.
	return seed, cmp.Or(err, registerSeed(ctx, global, shardNumber, plan.records[shardNumber-1], seed.version))
}

// seedPlan is what the global group says about the addition of a shard.
type seedPlan struct {
	generation store.Generation
	// records are those under store.ShardPrefix.
	records []store.Entry
	// sources all refuse the writes of the moving meetings.
	sources []seedSource
}

func planSeed(ctx context.Context, environment *node.Environment, global *store.Client, shardNumber int, members []config.GlobalController) (plan seedPlan, _ error) {
	defer getStartProgress(ctx).beginWait()()
	if !waitForShardRecord(ctx, global, shardNumber, nil) {
		return plan, fmt.Errorf("the global controllers do not answer, or shard %d has not been added; run galemeet shard add", shardNumber)
	}
	readContext, cancel := context.WithTimeout(ctx, transferIdleTimeout)
	defer cancel()
	generation, generationErr := global.IdentifyGeneration(readContext)
	layout, err := global.ReadShardLayout(readContext)
	if err = cmp.Or(generationErr, err, global.GetShards().AddRecords(layout.Records), requireCopying(layout, shardNumber)); err != nil {
		return plan, err
	}
	// The moving meetings already wait, so outdated entries of earlier shards in the cluster file must not stop the copy.
	if err := requireRecordedMembers(layout.Records[shardNumber-1], shardNumber, members); err != nil {
		return plan, err
	}
	sources, err := listSeedSources(readContext, environment, global, layout.Records)
	for _, source := range sources {
		if !waitForShardRecord(ctx, global.GetShards().GetClient(source.shardNumber), shardNumber, layout.Records[shardNumber-1].Value) {
			return plan, fmt.Errorf("copy from shard %d: it does not answer, or the global leader has not fenced it yet", source.shardNumber)
		}
	}
	return seedPlan{generation, layout.Records, sources}, err
}

// requireRecordedMembers returns an error unless members, which become the voters of a seed, are exactly those of record.
// Members that the operator has replaced after a canceled addition could otherwise start a second group for shardNumber.
func requireRecordedMembers(record store.Entry, shardNumber int, members []config.GlobalController) error {
	shards, err := store.AppendAddedShards(nil, []store.Entry{record})
	if err == nil && !slices.Equal(listPeerAddresses(shards[0].Members), listPeerAddresses(members)) {
		return fmt.Errorf("shards[%d] has other members than the cluster's shard %d; restart this member with the cluster file of galemeet shard add", shardNumber-1, shardNumber)
	}
	return err
}

func listPeerAddresses(members []config.GlobalController) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.StorePeerAddress)
	}
	slices.Sort(addresses)
	return addresses
}

// waitForShardRecord reports whether the group of client has the record of shardNumber within logInterval.
// Unless expectedValue is nil, the record must equal it, because a later fence deletes that of a canceled addition.
func waitForShardRecord(ctx context.Context, client *store.Client, shardNumber int, expectedValue []byte) (isStored bool) {
	ctx, cancel := context.WithTimeout(ctx, logInterval)
	defer cancel()
	// Follow returns only the error of ctx.
	_ = client.Follow(ctx, store.GetShardKey(shardNumber), func(update store.Update) error {
		for _, entry := range update.Entries {
			if !entry.IsDeleted && (expectedValue == nil || bytes.Equal(entry.Value, expectedValue)) {
				isStored = true
				cancel()
			}
		}
		return nil
	})
	return isStored
}

// requireCopying keeps members that have lost their disks from replacing their shard with an empty one.
func requireCopying(layout store.ShardLayout, shardNumber int) error {
	switch isCopying := layout.AdditionState == store.AdditionCancelable || layout.AdditionState == store.AdditionCopying; {
	case len(layout.Records) < shardNumber:
		return errSeedCanceled
	case !isCopying || len(layout.Records) > shardNumber:
		return fmt.Errorf("no member of shard %d has its store; mount their disks or run galemeet restore", shardNumber)
	}
	return nil
}

func (s *shardSeed) addKey(key, value string) {
	revision := store.GetRevision(s.version)
	s.pairs = append(s.pairs, &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), CreateRevision: revision, ModRevision: revision, Version: 1})
}
