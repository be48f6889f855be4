package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// defaultGatewayCount leaves a zone's clients a gateway to reconnect to.
	defaultGatewayCount = 2
	// clusterStartTimeout is several times what 2,400 forwarders need on 32 cores.
	clusterStartTimeout = 5 * time.Minute
)

func (r *run) driveLocalCluster(ctx context.Context) (err error) {
	defer r.pinHarness()()
	if r.NetworkPath == networkpath.KindVeth {
		if r.veth, err = networkpath.CreateVeth(networkpath.VethOptions{SenderCPUs: r.cores.listForwarderCPUSets(), ReceiverCPUs: r.cores.harness}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.veth.Close()) }()
		r.manifest.Notes = append(r.manifest.Notes, networkpath.VethNote)
	}
	overflowRequests := make(chan overflowRequest, maxPendingOverflowRequestCount)
	if err := r.startCluster(ctx, overflowRequests); err != nil {
		return err
	}
	defer r.stopCluster()
	if err := r.saveStaleDisks(ctx, filterProcesses(r.cluster.SelectRole(pki.RoleGlobalController), isActive)); err != nil {
		return err
	}
	r.settings, r.secretsDirectory = getLocalSettings(r.cluster), r.cluster.SecretsDirectory
	r.settings.ReceivesSegmented = r.veth != nil
	for _, forwarder := range r.cluster.SelectRole(pki.RoleForwarder) {
		r.settings.ForwarderNames = append(r.settings.ForwarderNames, forwarder.Name)
	}
	if r.workers, err = r.startWorkers(ctx); err != nil {
		return err
	}
	defer r.workers.stop()
	if r.browsers, err = r.startBrowsers(ctx); err != nil {
		return err
	}
	defer r.browsers.Stop()
	storeClient, disconnect, err := connectToStore(ctx, r.cluster.Config)
	if err != nil {
		return err
	}
	defer disconnect()
	if err := r.setStartTime(time.Now().Add(startDelay)); err != nil {
		return err
	}
	r.browsers.SetStartTime(r.start)
	err = r.recordStoreLog(ctx, storeClient, func() error {
		return r.runWorkers(ctx, r.injectFaults, r.changeCluster, r.startDeferredForwarders, r.sampleNodes,
			func(ctx context.Context) { r.probeOverflowZones(ctx, overflowRequests) })
	})
	r.reportError(errors.Join(r.cluster.GetUnexpectedExits(), r.browsers.GetUnexpectedExits(), r.veth.CheckDelivery()))
	return err
}

// pinHarness assigns the cores and moves this process to the harness's. The result undoes that.
func (r *run) pinHarness() (unpin func()) {
	available := affinity.ListCPUs()
	r.cores = assignCores(r.plan.Scenario.Cluster, available)
	r.manifest.ForwarderCoreCount, r.manifest.ControlCoreCount = len(r.cores.forwarders), len(r.cores.control)
	if r.cores.note != "" {
		r.manifest.Notes = append(r.manifest.Notes, r.cores.note)
		r.printProgress("%s", r.cores.note)
	}
	// A server without CPUs of its own would inherit the harness's.
	if !r.cores.isComplete() {
		return func() {}
	}
	affinity.PinProcess(r.cores.harness)
	return func() { affinity.PinProcess(available) }
}

func (r *run) startCluster(ctx context.Context, overflowRequests chan<- overflowRequest) (err error) {
	planned := r.plan.Scenario.Cluster
	options := localcluster.Options{
		Binary: r.Binary, Directory: r.HistoryDirectory, Veth: r.veth,
		InterZoneRTT: planned.InterZoneRTT, LoadReportDelay: planned.LoadReportDelay, OverflowStartupDelay: planned.OverflowStartupDelay,
		VolatileDisks: slices.ContainsFunc(r.plan.Scenario.Faults, func(fault scenario.Fault) bool {
			return fault.Type == scenario.FaultPowerLoss || fault.Type == scenario.FaultSlowDisk
		}),
		ShardCount: planned.ShardCount, DeferredShardCount: r.plan.Scenario.CountAddedShards(),
		ControlCPUs: r.cores.control, GetForwarderCPUs: r.cores.getForwarderCPUs,
		SpareControllerCount: addedGlobalControllerCount * len(r.plan.Scenario.ClusterChanges),
		Configure: func(cluster *config.Cluster) {
			cluster.Forwarder.EgressLimitMbps, cluster.Placement.Rebalancing = planned.ForwarderEgressLimitMbps, planned.Rebalancing
			cluster.Placement.Policy = cmp.Or(r.PlacementPolicy, cluster.Placement.Policy)
			cluster.Forwarder.DisableProviderGroups = r.DisableProviderGroups
		},
		OnOverflowRequest: func(zone string) {
			select {
			case overflowRequests <- overflowRequest{zone, time.Now()}:
			default:
			}
		},
	}
	forwarderCount := 0
	for _, zone := range planned.Zones {
		options.Zones = append(options.Zones, localcluster.Zone{
			Name: zone.Name, Spare: r.plan.Scenario.IsZoneAdded(zone.Name), Overflow: zone.Role == scenario.RoleOverflow, GatewayCount: cmp.Or(zone.GatewayCount, defaultGatewayCount),
			ForwarderCount: zone.ForwarderCount, DeferredForwarderCount: zone.ForwarderCount - zone.InitialForwarderCount,
		})
		forwarderCount += zone.ForwarderCount
	}
	if r.Configure != nil {
		r.Configure(&options)
	}
	r.printProgress("Scenario %s, seed %d, scale %g: %d sessions in %d meetings on %d forwarders for %v",
		r.plan.Scenario.Name, r.Seed, r.Scale, len(r.plan.Sessions), len(r.plan.Meetings), forwarderCount, r.plan.Scenario.Duration)
	ctx, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	if r.cluster, err = localcluster.Start(ctx, options); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	r.manifest.Notes = append(r.manifest.Notes, r.cluster.Notes...)
	return nil
}

// stopCluster ends the servers and removes their disks and keys. Their logs and the cluster file stay.
func (r *run) stopCluster() {
	r.cluster.Stop()
	dataDirectory := filepath.Dir(r.cluster.SelectRole(pki.RoleGlobalController)[0].DataDirectory)
	if err := errors.Join(os.RemoveAll(dataDirectory), os.RemoveAll(r.cluster.SecretsDirectory)); err != nil {
		r.printProgress("warning: %v", err)
	}
}

// getLocalSettings returns what a generator needs to reach the home zones of cluster.
func getLocalSettings(cluster *localcluster.Cluster) generator.Settings {
	settings := generator.Settings{IsLoopback: true, GatewayURLs: map[string][]string{}}
	for _, zone := range cluster.Config.Zones {
		if zone.Role == config.ZoneRoleHome {
			settings.GatewayURLs[zone.Name] = cluster.GetGatewayURLs(zone.Name)
		}
	}
	return settings
}

// saveStaleDisks copies the disks of members at their start, because a copy pauses its process.
func (r *run) saveStaleDisks(ctx context.Context, members processList) error {
	if !slices.ContainsFunc(r.plan.Scenario.Faults, func(fault scenario.Fault) bool { return fault.Disk == scenario.DiskStale }) {
		return nil
	}
	for _, controller := range members {
		if err := errors.Join(controller.WaitUntilReady(ctx), controller.SaveDisk()); err != nil {
			return fmt.Errorf("save the disk of %s: %w", controller.Name, err)
		}
	}
	return nil
}

func (r *run) startDeferredForwarders(ctx context.Context) {
	for _, zone := range r.plan.Scenario.Cluster.Zones {
		deferred := selectRole(r.cluster.SelectZone(zone.Name), pki.RoleForwarder)[zone.InitialForwarderCount:]
		if len(deferred) == 0 {
			continue
		}
		r.tasks.Go(func() {
			if r.sleepUntil(ctx, zone.RemainingForwardersStart) {
				r.printEvent("start %s", describeProcesses(deferred))
				r.reportError(applyToAll(deferred, (*localcluster.Process).Start))
			}
		})
	}
}
