package failover

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// tickInterval bounds the delay between a lease's expiry and its failover.
	tickInterval = 10 * time.Millisecond
	// storeTimeout ends a store request that a lost Raft proposal would block for seconds.
	storeTimeout = 2 * time.Second
)

// Registry is the store, as the global leader presents it to the Driver.
type Registry interface {
	// ReadSnapshot is a linearizable read at one revision.
	ReadSnapshot(ctx context.Context) (Snapshot, error)
	// CommitFence commits fence under the leader's epoch, and returns a snapshot
	// that includes it.
	CommitFence(ctx context.Context, fence Fence) (Snapshot, error)
}

// Callbacks receive the Driver's results on the goroutine of Run. They must not block.
type Callbacks struct {
	// OnUnavailable receives Effects.Unavailable.
	OnUnavailable func(incarnations map[uint64]bool)
	// OnQuarantined receives Effects.QuarantinedNames.
	OnQuarantined func(names map[string]bool)
	// OnUnresponsiveNodes receives Effects.UnresponsiveNodes.
	OnUnresponsiveNodes func(incarnations map[uint64]bool)
	// OnAwaitingLeaseExpiry receives Effects.AwaitingLeaseExpiry and Effects.Demoted.
	OnAwaitingLeaseExpiry func(incarnations []uint64)
	// OnExpired receives Effects.Expired.
	OnExpired func(incarnations []uint64)
	// OnFailedPaths receives Effects.FailedPaths.
	OnFailedPaths func(paths []FailedPath)
	// OnProbeTargets receives Effects.ProbeTargets.
	OnProbeTargets func(incarnations []uint64)
	// OnResignation receives Effects.ResignationCause.
	OnResignation func(cause error)
	// OnRetired receives Effects.RetiringVersion.
	OnRetired func(configVersion uint64)
	// ListDraining returns the argument of Machine.SetDraining.
	ListDraining func() map[uint64]bool
	// OnLoad receives the load reports of active nodes, in order for each node.
	OnLoad func(loads []*clusterpb.NodeLoad)
}

type storeResult struct {
	fence    *Fence
	snapshot Snapshot
	err      error
}

type controllerResponse struct {
	link     *controllerLink
	response *clusterpb.SuperviseResponse
}

// Driver runs a Machine for one term of the global leader.
type Driver struct {
	environment *node.Environment
	registry    Registry
	callbacks   Callbacks

	registryChanged chan struct{}
	storeResults    chan storeResult
	responses       chan controllerResponse
	polls           chan queuedPoll
	directory       atomic.Pointer[publishedDirectory]
	contactErr      atomic.Pointer[error]

	// The other fields belong to the goroutine of Run.
	machine *Machine
	// topology is that of machine and links.
	topology *clusterpb.TopologyRecord
	links    map[lease.ControllerID]*controllerLink
	// loadSequences holds the sequence number of each node's last load report.
	loadSequences map[uint64]int64
	tasks         sync.WaitGroup
}

// NewDriver returns a driver for one call of Run.
func NewDriver(environment *node.Environment, registry Registry, callbacks Callbacks) *Driver {
	driver := &Driver{
		environment: environment, registry: registry, callbacks: callbacks,
		registryChanged: make(chan struct{}, 1),
		storeResults:    make(chan storeResult, 1),
		responses:       make(chan controllerResponse),
		links:           map[lease.ControllerID]*controllerLink{},
		loadSequences:   map[uint64]int64{},
		polls:           make(chan queuedPoll),
	}
	driver.publishDirectory(nil)
	return driver
}

// NotifyRegistryChange must follow every commit that adds, fences or deletes a
// member outside CommitFence. It does not block.
func (d *Driver) NotifyRegistryChange() {
	select {
	case d.registryChanged <- struct{}{}:
	default:
	}
}

// Run supervises the zone controllers until ctx is canceled, and then returns nil.
func (d *Driver) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer d.tasks.Wait()
	defer cancel()
	topology := d.environment.GetTopology()
	if err := d.linkControllers(ctx, topology); err != nil {
		return err
	}
	d.machine = NewMachine(clock.ReadBootTime(), topology.GetLeaseConfig())
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	drainTicker := time.NewTicker(idleQueryInterval)
	defer drainTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case queued := <-d.polls:
			// A fleet polls hundreds of times per second, so the next tick acts on it.
			d.handlePoll(ctx, clock.ReadBootTime(), queued)
			continue
		case <-ticker.C:
		case <-drainTicker.C:
			d.machine.SetDraining(d.callbacks.ListDraining())
			d.contactErr.Store(new(d.machine.checkControllerContact(clock.ReadBootTime())))
		case <-d.registryChanged:
			d.machine.NotifyRegistryChange()
		case result := <-d.storeResults:
			if result.err != nil {
				d.environment.Logger.Warn("failover store request failed", "is_fence", result.fence != nil, "error", result.err)
				d.machine.FailStoreRequest(clock.ReadBootTime())
			} else if err := d.handleSnapshot(ctx, result.snapshot); err != nil {
				return err
			}
		case received := <-d.responses:
			if d.links[received.link.id] == received.link {
				d.handleResponse(received.link.id, received.response)
			}
		}
		d.applyEffects(ctx, d.machine.AdvanceClock(clock.ReadBootTime()))
	}
}

// CheckControllerContact returns an error while too few zone controllers answer for any failover, after enough have answered once.
func (d *Driver) CheckControllerContact() error {
	if err := d.contactErr.Load(); err != nil {
		return *err
	}
	return nil
}

// linkControllers keeps a link to each controller of topology, and of the zones that it is removing.
func (d *Driver) linkControllers(ctx context.Context, topology *config.StoredTopology) error {
	controllers := map[lease.ControllerID]config.ZoneController{}
	for _, zone := range slices.Concat(cmp.Or(topology.Previous, &topology.Topology).Zones, topology.Zones) {
		for index, controller := range zone.Controllers {
			controllers[lease.ControllerID{Zone: zone.Name, Index: index}] = controller
		}
	}
	for id, link := range d.links {
		if link.controller == controllers[id] {
			delete(controllers, id)
		} else {
			link.stop()
			delete(d.links, id)
		}
	}
	for id, controller := range controllers {
		connection, err := d.environment.Network.Dial(controller.Address, pki.RoleZoneController)
		if err != nil {
			return fmt.Errorf("dial zone controller %v: %w", controller, err)
		}
		linkContext, stop := context.WithCancel(ctx)
		link := &controllerLink{id: id, controller: controller, connection: connection, queries: make(chan *clusterpb.SuperviseRequest, 1), responses: d.responses, stop: stop}
		d.links[id] = link
		d.tasks.Go(func() { link.run(linkContext) })
	}
	d.topology = topology.EncodeRecord()
	return nil
}

func (d *Driver) applyEffects(ctx context.Context, effects Effects) {
	if request := effects.StoreRequest; request != nil {
		d.tasks.Go(func() { d.storeResults <- d.executeStoreRequest(ctx, request) })
	}
	for _, query := range effects.Queries {
		d.links[query.Controller].sendQuery(query, d.topology)
	}
	if effects.Directory != nil {
		d.publishDirectory(effects.Directory)
	}
	if effects.Unavailable != nil {
		d.callbacks.OnUnavailable(effects.Unavailable)
	}
	if effects.QuarantinedNames != nil {
		d.callbacks.OnQuarantined(effects.QuarantinedNames)
	}
	if effects.UnresponsiveNodes != nil {
		d.callbacks.OnUnresponsiveNodes(effects.UnresponsiveNodes)
	}
	if effects.FailedPaths != nil {
		d.callbacks.OnFailedPaths(effects.FailedPaths)
	}
	if len(effects.AwaitingLeaseExpiry) > 0 {
		d.environment.Logger.Warn("fenced leases have not expired yet; moving their meetings", "incarnations", effects.AwaitingLeaseExpiry)
		d.callbacks.OnAwaitingLeaseExpiry(effects.AwaitingLeaseExpiry)
	}
	if len(effects.Demoted) > 0 {
		d.environment.Logger.Warn("gateways cannot reach the store or other nodes; moving their meetings", "incarnations", effects.Demoted)
		d.callbacks.OnAwaitingLeaseExpiry(effects.Demoted)
	}
	if effects.ProbeTargets != nil {
		d.callbacks.OnProbeTargets(effects.ProbeTargets)
	}
	if effects.ResignationCause != nil {
		d.callbacks.OnResignation(effects.ResignationCause)
	}
	if effects.RetiringVersion != 0 {
		d.callbacks.OnRetired(effects.RetiringVersion)
	}
	if len(effects.Expired) > 0 {
		d.environment.Logger.Info("fenced leases expired", "incarnations", effects.Expired)
		d.callbacks.OnExpired(effects.Expired)
	}
}

func (d *Driver) executeStoreRequest(ctx context.Context, request *StoreRequest) storeResult {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	result := storeResult{fence: request.Fence}
	if request.Fence == nil {
		result.snapshot, result.err = d.registry.ReadSnapshot(ctx)
	} else {
		d.logFence(request.Fence)
		result.snapshot, result.err = d.registry.CommitFence(ctx, *request.Fence)
	}
	return result
}

func (d *Driver) logFence(fence *Fence) {
	if fence.Committee != nil {
		d.environment.Logger.Info("storing the witnesses", "names", fence.Committee.Names)
	} else if len(fence.RetiredCommitteeIDs) == 0 {
		d.environment.Logger.Warn("fencing", "incarnations", fence.Incarnations, "whole_zone", fence.Zone)
	}
}

func (d *Driver) handleSnapshot(ctx context.Context, snapshot Snapshot) error {
	if record := snapshot.Topology; record.GetVersion() > d.topology.GetVersion() {
		topology, err := config.DecodeTopology(record)
		if err == nil {
			err = d.linkControllers(ctx, topology)
		}
		if err != nil {
			return err
		}
		d.machine.SetConfig(clock.ReadBootTime(), topology.GetLeaseConfig())
	}
	d.machine.CompleteStoreRequest(clock.ReadBootTime(), snapshot)
	maps.DeleteFunc(d.loadSequences, func(incarnation uint64, _ int64) bool { return d.machine.isFenced(incarnation) })
	return nil
}

func (d *Driver) handleResponse(controller lease.ControllerID, response *clusterpb.SuperviseResponse) {
	if response.GetReport() != nil {
		d.machine.HandleReport(clock.ReadBootTime(), controller, response.GetRound(), leasewire.DecodeReport(response.GetReport()))
	}
	var loads []*clusterpb.NodeLoad
	for _, load := range response.GetLoads() {
		if incarnation := load.GetIncarnation(); load.GetSequenceNumber() > d.loadSequences[incarnation] && !d.machine.isFenced(incarnation) {
			d.loadSequences[incarnation] = load.GetSequenceNumber()
			loads = append(loads, load)
		}
	}
	if len(loads) > 0 {
		d.callbacks.OnLoad(loads)
	}
}
