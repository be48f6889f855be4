package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// bootstrapPermissionDuration is how long a manager may create a store after AllowBootstrap. The permission
// is only in memory, so that members who later lose their disks cannot replace the store with an empty one.
const bootstrapPermissionDuration = 30 * time.Second

// AllowBootstrap implements clusterpb.StoreRecoveryServer.
func (m *Manager) AllowBootstrap(ctx context.Context, request *clusterpb.AllowBootstrapRequest) (*clusterpb.AllowBootstrapResponse, error) {
	if err := m.authorizeCaller(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	m.bootstrapPeakUnixMs.Store(request.GetPeakUnixMs())
	m.bootstrapGeneration.Store(request.GetGeneration())
	m.bootstrapDeadline.Store(int64(clock.ReadBootTime() + bootstrapPermissionDuration))
	return &clusterpb.AllowBootstrapResponse{}, nil
}

func (m *Manager) allowsBootstrap() bool {
	isRequested := m.options.Mode == store.StartModeBootstrap || clock.ReadBootTime() < time.Duration(m.bootstrapDeadline.Load())
	return isRequested && m.configured.CheckResolved() == nil
}

// restoreEmptyStore takes the place of a bootstrap by the operator. Even the first generation may follow a store that was lost without
// remains, so it revokes that one's tokens and repeats none of its versions. The member does not start afterwards.
func (m *Manager) restoreEmptyStore(ctx context.Context, generation uint64) error {
	revision := max(computeRestoredRevision(time.Now()), 2) // etcd's first write has revision 2.
	path, err := m.directory.createStaging()
	if err == nil {
		pair := &mvccpb.KeyValue{Key: []byte(store.GenerationKey), Value: []byte(store.FormatGeneration(generation)), CreateRevision: revision, ModRevision: revision, Version: 1}
		err = buildDatabaseFromPairs(path, revision, slices.Values([]*mvccpb.KeyValue{pair}))
	}
	if err == nil {
		err = editKeys(path, func(keys mvcc.KV, _ backend.Backend) error {
			writeTokenCutoff(keys, store.NewTokenCutoff(time.Now(), time.Time{}))
			if peakUnixMs := m.bootstrapPeakUnixMs.Load(); peakUnixMs != 0 {
				writePeakTime(keys, time.UnixMilli(peakUnixMs))
			}
			writeGeneration(keys, generation)
			return nil
		})
	}
	if err == nil {
		err = m.directory.stagePendingRestore(ctx, m.identity, generation<<generationTermShift, revision)
	}
	if err != nil {
		return err
	}
	return m.replaceDirectory(m.directory.installStaging)
}

// Predecessor is what the history database knows of the earlier stores.
type Predecessor struct {
	// MinGeneration exceeds their generations.
	MinGeneration uint64
	// LastUnixMs is their last time, or 0. Without it, a fast clock would expire their history at once.
	LastUnixMs int64
}

// Bootstrap lets the running global controllers create an empty store, and waits until it has a leader.
// It changes nothing and returns 0 if one of them has a store, with an error if that store is unusable.
// The generation exceeds those of the running zone controllers, and is at least the MinGeneration of findPredecessor,
// whose hadStore tells whether one of them has known an earlier store.
func Bootstrap(ctx context.Context, environment *node.Environment, findPredecessor func(ctx context.Context, hadStore bool) (Predecessor, error)) (generation uint64, err error) {
	if err := environment.Config.CheckResolved(); err != nil {
		return 0, err
	}
	peers, closePeers, err := dialPeers(environment, "")
	if err != nil {
		return 0, err
	}
	defer closePeers()
	hasStore := func(status memberStatus) bool {
		return status.hasLeader || !status.last.hasNeverHadLeader() && (generation == 0 || !status.last.isRestored())
	}
	answerCount := 0
	var predecessor Predecessor
	for ctx.Err() == nil {
		statuses := collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{})
		if slices.ContainsFunc(statuses, hasStore) {
			return generation, nil
		}
		if err := checkNoUnusableStore(statuses); err != nil {
			return 0, fmt.Errorf("no store was created: %w", err)
		}
		if ctx.Err() == nil {
			answerCount = len(statuses)
		}
		if len(statuses) == len(peers) && generation == 0 {
			voterGeneration := findVoterGeneration(ctx, environment)
			if predecessor, err = findPredecessor(ctx, voterGeneration > 0); err != nil {
				return 0, fmt.Errorf("no store was created: %w", err)
			}
			if generation = max(predecessor.MinGeneration, voterGeneration+1); generation > store.MaxGeneration {
				return 0, fmt.Errorf("no store was created: its generation would be %d, and the limit is %d", generation, store.MaxGeneration)
			}
		}
		if len(statuses) == len(peers) {
			// The restores of two members would conflict.
			if _, err := peers[0].client.AllowBootstrap(ctx, &clusterpb.AllowBootstrapRequest{Generation: generation, PeakUnixMs: predecessor.LastUnixMs}); err != nil {
				return 0, fmt.Errorf("global controller %q: %w", peers[0].name, err)
			}
		}
		clock.Sleep(ctx, retryInterval)
	}
	if generation != 0 {
		return 0, errors.New("the new store has no leader yet; see the logs of the global controllers")
	}
	return 0, fmt.Errorf("no store was created: it needs all %d global controllers, and %d answer", len(peers), answerCount)
}
