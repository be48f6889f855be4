package node

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
)

// topologyRetryInterval follows a failed wait for a newer topology.
const topologyRetryInterval = 500 * time.Millisecond

// topologyUpdate is one version of a node's topology.
type topologyUpdate struct {
	// topology is nil while the node has only its cluster file.
	topology *config.StoredTopology
	// replaced is closed once the node has a newer version.
	replaced chan struct{}
}

// GetTopology returns the newest stored topology that the node has received, or else that of its cluster file.
func (e *Environment) GetTopology() *config.StoredTopology {
	topology, _ := e.WatchTopology()
	return topology
}

// WatchTopology is GetTopology with a channel that is closed once the result is outdated.
func (e *Environment) WatchTopology() (*config.StoredTopology, <-chan struct{}) {
	if e.parent != nil {
		topology, replaced := e.parent.WatchTopology()
		return cmp.Or(topology.SelectShardGroup(e.shardNumber), &config.StoredTopology{Topology: e.Config.Topology}), replaced
	}
	if e.topology.Load() == nil {
		e.topology.CompareAndSwap(nil, &topologyUpdate{replaced: make(chan struct{})})
	}
	update := e.topology.Load()
	if update.topology == nil {
		return &config.StoredTopology{Topology: e.Config.Topology}, update.replaced
	}
	return update.topology, update.replaced
}

// GetCluster returns the cluster file with the result of GetTopology.
func (e *Environment) GetCluster() *config.Cluster {
	cluster := *e.Config
	cluster.Topology = e.GetTopology().Topology
	return &cluster
}

// ListGlobalControllers returns those of GetTopology. The cluster file's entry with the same address
// takes precedence, because it may name this node's own route to that member of the store.
func (e *Environment) ListGlobalControllers() []config.GlobalController {
	controllers := slices.Clone(e.GetTopology().ListGlobalControllers())
	for _, configured := range e.Config.GlobalControllers {
		if index := slices.IndexFunc(controllers, configured.HasEqualAddress); index >= 0 {
			controllers[index].StoreClientAddress = configured.StoreClientAddress
		}
	}
	return controllers
}

// AdoptTopology makes a committed record the node's topology if it is newer. record may be nil.
func (e *Environment) AdoptTopology(record *clusterpb.TopologyRecord) error {
	e.topologyMutex.Lock()
	defer e.topologyMutex.Unlock()
	if record.GetVersion() <= e.GetTopology().Version {
		return nil
	}
	topology, err := config.DecodeTopology(record)
	if err != nil {
		return err
	}
	if err := e.GlobalLeader.SetControllers(topology.ListGlobalControllers()); err != nil {
		return err
	}
	close(e.topology.Swap(&topologyUpdate{topology, make(chan struct{})}).replaced)
	return nil
}

// RunPerTopology calls run with the result of selectValue. Whenever a new topology changes that result,
// it cancels run's context and calls it again. It returns the result of the first run that ends otherwise.
func RunPerTopology[Value any](ctx context.Context, environment *Environment, selectValue func() Value, run func(context.Context, Value) error) error {
	for {
		_, replaced := environment.WatchTopology()
		value := selectValue()
		runContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for isCurrent := true; isCurrent; isCurrent = reflect.DeepEqual(value, selectValue()) {
				select {
				case <-runContext.Done():
					return
				case <-replaced:
					_, replaced = environment.WatchTopology()
				}
			}
		}()
		err := run(runContext, value)
		isOutdated := runContext.Err() != nil && ctx.Err() == nil
		if cancel(); !isOutdated {
			return err
		}
	}
}

// FollowTopology makes the node adopt each topology that any global controller has, until Close.
func (e *Environment) FollowTopology() {
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	follower.Go(func() { e.followSources(ctx) })
	e.stopFollowing = func() {
		cancel()
		follower.Wait()
	}
}

func (e *Environment) followSources(ctx context.Context) {
	_ = RunPerTopology(ctx, e, e.ListGlobalControllers, func(ctx context.Context, _ []config.GlobalController) error {
		var followers sync.WaitGroup
		for _, replica := range e.GlobalLeader.ListReplicas() {
			followers.Go(func() { e.followSource(ctx, clusterpb.NewTopologySourceClient(replica)) })
		}
		followers.Wait()
		return nil
	})
}

func (e *Environment) followSource(ctx context.Context, source clusterpb.TopologySourceClient) {
	for ctx.Err() == nil {
		record, err := source.WaitForTopology(ctx, &clusterpb.WaitForTopologyRequest{KnownVersion: e.GetTopology().Version}, grpc.WaitForReady(true))
		if err == nil {
			if err = e.AdoptTopology(record); err == nil {
				continue
			}
			e.Logger.Error("topology was not adopted", "error", err)
		}
		clock.Sleep(ctx, topologyRetryInterval)
	}
}
