package globalcontroller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// topologyRetryInterval separates the attempts at a step whose conditions do not hold yet.
const topologyRetryInterval = 250 * time.Millisecond

// topologyEditor brings the stored topology to its target during one term. Each step follows
// from the stored topology and the store's members alone, so the next leader continues after a crash.
type topologyEditor struct {
	term        *term
	environment *node.Environment
	commitMutex sync.Mutex
	// retiredVersion is the last failover.Effects.RetiringVersion.
	retiredVersion atomic.Uint64
	// waitReasons is nil unless the last step could not be taken.
	waitReasons atomic.Pointer[error]
}

// run takes steps until the term ends.
func (e *topologyEditor) run() {
	if err := e.addShards(e.term.shardRecords[:e.term.committedShardCount]); err != nil {
		e.term.end(err)
	}
	e.commitMutex.Lock()
	e.applyZones(e.environment.GetTopology())
	e.commitMutex.Unlock()
	for {
		topology, replaced := e.environment.WatchTopology()
		var retry <-chan time.Time
		if topology.IsChanging() {
			e.waitReasons.Store(new(e.takeStep(topology)))
			retry = time.After(topologyRetryInterval)
		}
		select {
		case <-e.term.ctx.Done():
			return
		case <-replaced:
		case <-retry:
		}
	}
}

// takeStep returns what the next step waits for, or nil if it was taken.
func (e *topologyEditor) takeStep(topology *config.StoredTopology) error {
	next := *topology
	switch {
	case topology.Previous != nil && e.retiredVersion.Load() != topology.VoterVersion:
		return errors.New("the leases of the previous zone controllers and durations have not expired; that needs most of the home zones' previous controllers, or --lost")
	case topology.Previous != nil:
		next.Previous = nil
	case len(topology.ListChangingGroups()) > 0 || topology.HasEqualVoters(topology.Target):
		return e.changeStoreMembers(topology)
	default:
		return e.changeVoters(topology)
	}
	e.commitTopology(next)
	return nil
}

// advanceGroup makes one change of the etcd group with shardNumber, provided that all of target answer.
func (e *topologyEditor) advanceGroup(shardNumber int, target []config.GlobalController) (isComplete bool, err error) {
	statuses := e.environment.ProbeControllers(e.term.ctx, &config.Topology{GlobalControllers: target})
	var members []store.TargetMember
	var errs []error
	for _, member := range target {
		members = append(members, store.TargetMember{PeerAddress: member.StorePeerAddress, ReadinessErr: statuses.CheckReady(member.Name, member.Address)})
		errs = append(errs, statuses.CheckResponsive(member.Name, member.Address))
	}
	checkChange := func() error { return errors.Join(append(errs, e.term.confirmLeadership(e.term.ctx))...) }
	return e.term.replica.shards.GetClient(shardNumber).AdvanceMembership(e.term.ctx, members, checkChange)
}

// changeStoreMembers is also the last step of every change.
func (e *topologyEditor) changeStoreMembers(topology *config.StoredTopology) error {
	// A group without a change may be down.
	for _, number := range topology.ListChangingGroups() {
		if isComplete, err := e.advanceGroup(number, *topology.Target.ListStoreGroups()[number]); !isComplete {
			return err
		}
	}
	var deletions []clientv3.Op
	for _, controller := range topology.GlobalControllers {
		if topology.Target.FindGlobalController(controller.Name) == nil {
			deletions = append(deletions, store.NewClockDeletion(controller.Name))
		}
	}
	next := *topology
	next.UnconfirmedGroups = nil
	if next.GlobalControllers, next.Shards = topology.Target.GlobalControllers, topology.Target.Shards; topology.HasEqualVoters(topology.Target) {
		next.Target = nil
	}
	e.commitTopology(next, deletions...)
	return nil
}

// changeVoters begins the next step of the zones and lease durations.
func (e *topologyEditor) changeVoters(topology *config.StoredTopology) error {
	statuses := e.environment.ProbeControllers(e.term.ctx, &config.Topology{Zones: slices.Concat(topology.Zones, topology.Target.Zones)})
	checkController := func(controller config.ZoneController) error {
		return statuses.CheckResponsive(controller.Name, controller.Address)
	}
	next := topology.PlanVoterStep(func(controller config.ZoneController) bool { return checkController(controller) == nil })
	// The meetings of a leaving zone may need a zone that this step adds.
	occupied := e.listOccupiedZones(topology)
	next.Zones = topology.SortZones(append(next.Zones, occupied...))
	if next.HasEqualVoters(&topology.Topology) && len(occupied) > 0 {
		return fmt.Errorf("zone %s still has meetings, or is an overflow zone that has not stopped; the other zones need room for them", occupied[0].Name)
	}
	if err := checkVoterStep(next, checkController); err != nil {
		return err
	}
	e.commitTopology(*next)
	return nil
}

// listOccupiedZones returns the leaving zones that are neither lost nor vacated.
func (e *topologyEditor) listOccupiedZones(topology *config.StoredTopology) (zones []config.Zone) {
	for _, name := range topology.ListLeavingZones() {
		zone, isVacated := topology.FindZone(name), false
		e.term.update(func(now time.Duration) { isVacated = e.term.leader.IsZoneVacated(now, name) })
		mayRun := slices.ContainsFunc(zone.Controllers, func(controller config.ZoneController) bool {
			return !slices.Contains(topology.LostControllers, controller)
		})
		if mayRun && !isVacated {
			zones = append(zones, *zone)
		}
	}
	return zones
}

// checkVoterStep returns an error unless the new voters of next all answer, and enough others do to hold leases and end the step.
func checkVoterStep(next *config.StoredTopology, checkController func(config.ZoneController) error) error {
	checkQuorum := func(topology *config.Topology, quorum lease.Quorum) error {
		var errs []error
		for _, id := range quorum.Voters {
			if err := checkController(topology.FindZone(id.Zone).Controllers[id.Index]); err != nil {
				errs = append(errs, err)
			}
		}
		if len(quorum.Voters)-len(errs) >= quorum.Count {
			return nil
		}
		return errors.Join(errs...)
	}
	leaseConfig := next.GetLeaseConfig()
	added := slices.DeleteFunc(leaseConfig.ListZoneVoters(), func(id lease.ControllerID) bool {
		return slices.Contains(leaseConfig.Previous.HomeZones, id.Zone) && !slices.Contains(leaseConfig.Previous.Replaced, id)
	})
	return cmp.Or(
		checkQuorum(&next.Topology, lease.Quorum{Voters: added, Count: len(added)}),
		checkQuorum(&next.Topology, leaseConfig.ListZoneFenceQuorums()[0]),
		checkQuorum(next.Previous, leaseConfig.Previous.GetRetirementQuorum()),
	)
}
