package globalcontroller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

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
	record, err := store.DecodeTopologyRecord(entry)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreadableRecords, err)
	}
	return environment.AdoptTopology(record)
}

// followStoredTopology passes each topology that the replica's member commits to the environment, until ctx ends.
func (r *replica) followStoredTopology(ctx context.Context) error {
	return r.member.GetClient().Follow(ctx, store.TopologyKey, func(update store.Update) (err error) {
		for _, entry := range update.Entries {
			err = errors.Join(err, adoptStoredTopology(r.environment, entry))
		}
		return err
	})
}

// waitIfRemoved returns serveErr, the cause for which the replica has stopped serving, unless group
// no longer has it. It then waits for its operator, because a supervisor would restart it after an exit.
func (r *replica) waitIfRemoved(ctx context.Context, group *node.Environment, serveErr error) error {
	topology, self := group.GetTopology(), group.Config.FindGlobalController(group.Name)
	if slices.ContainsFunc(cmp.Or(topology.Target, &topology.Topology).GlobalControllers, self.HasEqualAddress) {
		return serveErr
	}
	const reason = "this store member was removed; stop it and delete its data directory"
	r.environment.Logger.Warn(reason)
	r.environment.SetStatus(node.Status{Reason: reason})
	r.member.Close()
	<-ctx.Done()
	return ctx.Err()
}

// recordPeersOfChanges lets the store manager find the members of every change of group, until ctx ends.
func (r *replica) recordPeersOfChanges(ctx context.Context, group *node.Environment) error {
	return node.RunPerTopology(ctx, group, group.GetTopology, func(ctx context.Context, topology *config.StoredTopology) error {
		r.recordPeers(topology)
		<-ctx.Done()
		return ctx.Err()
	})
}

func (r *replica) recordPeers(topology *config.StoredTopology) {
	if topology.Target == nil || slices.Equal(topology.GlobalControllers, topology.Target.GlobalControllers) {
		return
	}
	if err := r.storeManager.RecordPeers(topology.ListGlobalControllers()); err != nil {
		r.environment.Logger.Error("the other store members were not recorded; keep the cluster file current", "error", err)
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
	configured, generation := *e.environment.Config.Resolve(net.DefaultResolver.LookupNetIP), store.GetGeneration(e.term.epoch)
	initial := &config.StoredTopology{Topology: configured}
	if generation > store.FirstGeneration {
		if record := e.environment.FindZoneControllerTopology(e.term.ctx); record != nil {
			if initial, err = config.DecodeTopology(record); err != nil {
				return err
			}
			initial.GlobalControllers, initial.Target, initial.UnconfirmedGroups = configured.GlobalControllers, nil, nil
		}
	}
	initial.Version = store.NewVersion(generation, 1)
	initial.VoterVersion, initial.Shards = initial.Version, nil // See addShards.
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

// addShards copies the shards that the topology lacks from records, which galemeet shard add and a restore write before a term.
// No addition among them may be cancelable.
func (e *topologyEditor) addShards(records []store.Entry) error {
	for {
		next := *e.environment.GetTopology()
		shards, err := store.AppendAddedShards(next.Shards, records)
		if err != nil || len(shards) == len(next.Shards) || e.term.ctx.Err() != nil {
			return err
		}
		if next.Shards = shards; next.Target != nil {
			next.Target = next.Target.Clone()
			next.Target.Shards = append(next.Target.Shards, shards[len(next.Target.Shards):]...)
		}
		e.commitTopology(next)
	}
}
