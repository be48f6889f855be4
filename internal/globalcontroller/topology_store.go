package globalcontroller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// peerDiscoveryInterval exceeds the start of a member with a small store.
const peerDiscoveryInterval = 2 * time.Second

var errOverflowZonesChanged = errors.New("the overflow zones have changed")

// adoptStoredTopology passes the entry of store.TopologyKey to environment, unless it is absent or from a backup.
func adoptStoredTopology(environment *node.Environment, entry store.Entry) error {
	if len(entry.Value) == 0 {
		return nil
	}
	record := &clusterpb.TopologyRecord{}
	if err := store.DecodeRecord(entry.Value, record); err != nil {
		return fmt.Errorf("%w: store key %q: %w", errUnreadableRecords, entry.Key, err)
	}
	if store.GetGeneration(record.Version) < store.GetGeneration(entry.Version) {
		return nil
	}
	return environment.AdoptTopology(record)
}

// serveUntilRemoved is serveWithMember for a replica that follows the stored topology.
// A removed replica waits for its operator, because a supervisor would restart it after an exit.
func (r *replica) serveUntilRemoved(ctx context.Context, member *store.Member) error {
	serveContext, cancel := context.WithCancelCause(ctx)
	var follower sync.WaitGroup
	follower.Go(func() {
		cancel(member.GetClient().Follow(serveContext, store.TopologyKey, r.applyTopologyUpdate))
	})
	cancel(r.serveWithMember(serveContext, member))
	follower.Wait()
	topology, self := r.environment.GetTopology(), r.environment.Config.FindGlobalController(r.environment.Name)
	if slices.ContainsFunc(cmp.Or(topology.Target, &topology.Topology).GlobalControllers, self.HasEqualAddress) {
		return context.Cause(serveContext)
	}
	const reason = "this global controller was removed; stop it and delete its data directory"
	r.environment.Logger.Warn(reason)
	r.environment.SetStatus(node.Status{Reason: reason})
	member.Close()
	<-ctx.Done()
	return ctx.Err()
}

func (r *replica) applyTopologyUpdate(update store.Update) error {
	for _, entry := range update.Entries {
		if err := adoptStoredTopology(r.environment, entry); err != nil {
			return err
		}
	}
	r.recordPeers(r.environment.GetTopology())
	return nil
}

func (r *replica) recordPeers(topology *config.StoredTopology) {
	if topology.Target == nil {
		return
	}
	if err := r.storeManager.RecordPeers(topology.ListGlobalControllers()); err != nil {
		r.environment.Logger.Error("the other global controllers were not recorded; keep the cluster file current", "error", err)
	}
}

// startGlobalMember is StartMember for a replica whose cluster file may list none of the store's present members.
func (r *replica) startGlobalMember(ctx context.Context) (*store.Member, error) {
	var discovery sync.WaitGroup
	defer discovery.Wait()
	discoveryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	discovery.Go(func() {
		for clock.Sleep(discoveryContext, peerDiscoveryInterval) {
			if topology, err := config.DecodeTopology(r.environment.FindZoneControllerTopology(discoveryContext)); err == nil {
				r.recordPeers(topology)
			}
		}
	})
	return r.storeManager.StartMember(ctx)
}

// newTopologyEditor gives the environment the stored topology, which it first creates if the store has none.
func newTopologyEditor(current *term) (*topologyEditor, error) {
	editor := &topologyEditor{term: current, environment: current.replica.environment}
	entry, err := current.replica.mirror.waitForEntry(current.ctx, current.epoch, store.TopologyKey)
	if err = cmp.Or(err, adoptStoredTopology(editor.environment, entry)); err != nil {
		return nil, err
	}
	if store.GetGeneration(editor.environment.GetTopology().Version) < store.GetGeneration(current.epoch) {
		if err := editor.storeInitialTopology(); err != nil {
			return nil, fmt.Errorf("store the topology of the cluster file: %w", err)
		}
	}
	return editor, nil
}

// waitForEntry returns the entry with key, or the zero value, once the mirror has reached version.
func (m *mirror) waitForEntry(ctx context.Context, version uint64, key string) (store.Entry, error) {
	for {
		m.mutex.Lock()
		entry, isReached, updated := m.entries[key], m.version >= version, m.updated
		m.mutex.Unlock()
		if isReached {
			return entry, nil
		}
		select {
		case <-ctx.Done():
			return store.Entry{}, context.Cause(ctx)
		case <-updated:
		}
	}
}

// storeInitialTopology commits the topology of the cluster file. After a restore, zone controllers that have kept running
// have the zones and durations under which the earlier generation holds its leases, and those take precedence.
func (e *topologyEditor) storeInitialTopology() (err error) {
	configured, generation := e.environment.Config.Topology, store.GetGeneration(e.term.epoch)
	initial := &config.StoredTopology{Topology: configured}
	if generation > store.FirstGeneration {
		if record := e.environment.FindZoneControllerTopology(e.term.ctx); record != nil {
			if initial, err = config.DecodeTopology(record); err != nil {
				return err
			}
			initial.GlobalControllers, initial.Target = configured.GlobalControllers, nil
		}
	}
	initial.Version = store.NewVersion(generation, 1)
	initial.VoterVersion = initial.Version
	if err := initial.CheckResolved(); err != nil {
		return err
	}
	return e.writeTopology(initial)
}

func (e *topologyEditor) writeTopology(topology *config.StoredTopology, operations ...clientv3.Op) error {
	record := topology.EncodeRecord()
	value, err := store.EncodeRecord(record)
	if err != nil {
		return err
	}
	if _, err := (*registry)(e.term).commit(e.term.ctx, append(operations, clientv3.OpPut(store.TopologyKey, value))...); err != nil {
		return err
	}
	return e.environment.AdoptTopology(record)
}

// commitTopology stores next, a modified copy, under the following version. It reports false if the
// original is no longer the stored topology, or if the write has failed, which ends the term.
func (e *topologyEditor) commitTopology(next config.StoredTopology, operations ...clientv3.Op) bool {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if next.Version != e.environment.GetTopology().Version {
		return false
	}
	if next.Version++; !next.IsChanging() {
		next.LostControllers = nil
	}
	e.waitReasons.Store(nil)
	if err := e.writeTopology(&next, operations...); err != nil {
		e.term.end(fmt.Errorf("store the topology: %w", err))
		return false
	}
	e.environment.Logger.Info("topology stored", "version", next.Version, "has_target", next.Target != nil, "has_previous_voters", next.Previous != nil)
	e.term.driver.NotifyRegistryChange()
	e.applyZones(&next)
	return true
}

func (e *topologyEditor) applyZones(topology *config.StoredTopology) {
	e.term.update(func(now time.Duration) {
		if !e.term.leader.SetZones(now, topology.Zones, topology.ListLeavingZones()) {
			e.term.end(errOverflowZonesChanged)
		}
	})
}
