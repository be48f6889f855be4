// Package localcluster runs a whole cluster as child processes on loopback, and
// injects faults into it. The children exit when this process does, however it ends.
package localcluster

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
	"github.com/galewood-learning/galemeet/internal/localcluster/volatiledisk"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// Zone describes one zone of a local cluster.
type Zone struct {
	Name string
	// Overflow zones run no process until the global controller requests them.
	Overflow bool
	// A Spare zone is absent from the cluster file until Cluster.ChangeTopology adds it.
	Spare          bool
	ForwarderCount int
	// DeferredForwarderCount of the forwarders do not run until Process.Start is called.
	DeferredForwarderCount int
	GatewayCount           int
	// RecorderCount, unless it is zero, also makes the cluster record to a directory.
	RecorderCount int
	// TURNCount servers use TLS unless Options.PlainHTTP is set.
	TURNCount int
}

// Options describes a local cluster.
type Options struct {
	// Binary is the galemeet executable. The default is this process's.
	Binary string
	// Directory receives the cluster file, secrets, store data and logs/NAME.log.
	Directory string
	Zones     []Zone
	// ShardCount shards store the meetings from the start. The cluster file lists DeferredShardCount further ones, for AddShards.
	ShardCount, DeferredShardCount int
	// SpareControllerCount global controllers, and as many zone controllers, are available in each zone for Cluster.ChangeTopology.
	SpareControllerCount int
	// Configure, if set, adjusts the cluster file before it is written.
	Configure func(*config.Cluster)
	// WriteClusterFile, if set, replaces config.Cluster.Write, for a Binary that does not know every setting.
	WriteClusterFile func(cluster *config.Cluster, path string) error
	// PlainHTTP makes gateways serve clients without TLS.
	PlainHTTP bool
	// ExtraArguments, if set, returns further command-line arguments for a process.
	ExtraArguments func(*Process) []string

	// Veth, if set, has the network namespace in which the processes run.
	Veth *networkpath.Veth
	// VolatileDisks puts the store's data on a file system on which Process.DropUnsyncedWrites and Process.DelaySyncs work.
	VolatileDisks bool

	InterZoneRTT    time.Duration
	LoadReportDelay time.Duration
	// OverflowStartupDelay is the emulated boot time of an overflow zone's machines.
	OverflowStartupDelay time.Duration
	// OnOverflowRequest, if set, is called when a stopped overflow zone is asked to start.
	OnOverflowRequest func(zone string)

	// ControlCPUs pins controllers and gateways. GetForwarderCPUs pins the forwarder with
	// a cluster-wide index. Both are optional.
	ControlCPUs      []int
	GetForwarderCPUs func(forwarderIndex int) []int
}

// Cluster is a running local cluster. Its exported fields do not change after Start.
type Cluster struct {
	Config     *config.Cluster
	ConfigPath string
	// SecretsDirectory has the token keys, and RootCAs verifies the gateways' certificate.
	SecretsDirectory string
	RootCAs          *x509.CertPool
	// Processes has every process of every zone, running or not.
	Processes []*Process
	// Notes describes the conditions that a report of this cluster must state.
	Notes []string

	options   Options
	addresses *addressPlan
	network   networkState
	overflow  overflowSupervisor
	changes   topologyChanges
	stopOnce  sync.Once
	// disk is nil without Options.VolatileDisks.
	disk *volatiledisk.Disk
}

// Start runs the home zones and returns when each of their processes is ready.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	cluster := &Cluster{options: options}
	err = options.Veth.RunInServerNamespace(func() (err error) {
		cluster.addresses, err = reserveAddresses()
		return err
	})
	if err != nil {
		return nil, err
	}
	cluster.serveOverflowRequests()
	defer func() {
		if err != nil {
			cluster.Stop()
		}
	}()
	if err := cluster.planTopology(); err != nil {
		return nil, err
	}
	if err := cluster.writeFiles(); err != nil {
		return nil, err
	}
	if err := cluster.mountDisk(); err != nil {
		return nil, err
	}
	homeProcesses := cluster.Select(func(process *Process) bool { return !process.isDeferred && !process.isSpare && !process.zone.Overflow })
	controllers := slices.DeleteFunc(slices.Clone(homeProcesses), (*Process).holdsLease)
	leaseHolders := slices.DeleteFunc(homeProcesses, func(process *Process) bool { return !process.holdsLease() })
	for _, processes := range [][]*Process{controllers, leaseHolders} {
		if err := startProcesses(processes); err != nil {
			return nil, err
		}
		for _, process := range processes {
			if err := process.WaitUntilReady(ctx); err != nil {
				return nil, errors.Join(err, cluster.GetUnexpectedExits())
			}
		}
	}
	if options.ShardCount > 0 {
		if err := cluster.AddShards(ctx, options.ShardCount); err != nil {
			return nil, errors.Join(err, cluster.GetUnexpectedExits())
		}
		for _, member := range cluster.Select(func(process *Process) bool {
			return process.ShardNumber > 0 && process.ShardNumber <= options.ShardCount
		}) {
			if err := member.WaitUntilReady(ctx); err != nil {
				return nil, err
			}
		}
	}
	cluster.syncWrites(cluster.getDataDirectory())
	return cluster, nil
}

func (c *Cluster) writeFiles() error {
	c.ConfigPath = filepath.Join(c.options.Directory, config.FileName)
	c.Config.Directory = c.options.Directory
	c.SecretsDirectory = c.Config.ResolvePath(c.Config.SecretsDirectory)
	var publicHosts []string
	for _, process := range slices.Concat(c.SelectRole(pki.RoleGateway), c.SelectRole(pki.RoleTURN)) {
		publicHosts = append(publicHosts, process.Address.String())
	}
	if c.options.Configure != nil {
		c.options.Configure(c.Config)
	}
	writeClusterFile := c.options.WriteClusterFile
	if writeClusterFile == nil {
		writeClusterFile = (*config.Cluster).Write
	}
	err := errors.Join(
		c.Config.Validate(),
		os.MkdirAll(filepath.Join(c.options.Directory, "logs"), 0o755),
		pki.Generate(c.SecretsDirectory, publicHosts),
		writeClusterFile(c.Config, c.ConfigPath),
	)
	if err != nil {
		return fmt.Errorf("prepare local cluster in %s: %w", c.options.Directory, err)
	}
	c.RootCAs, err = pki.LoadAuthorities(c.SecretsDirectory)
	return err
}

func startProcesses(processes []*Process) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, process := range processes {
		group.Go(process.Start)
	}
	return group.Wait()
}

// Select returns the processes for which matches is true.
func (c *Cluster) Select(matches func(*Process) bool) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return !matches(process) })
}

// SelectRole returns the processes with role.
func (c *Cluster) SelectRole(role pki.Role) []*Process {
	return c.Select(func(process *Process) bool { return process.Role == role })
}

// SelectZone returns all processes of a zone, including its global controllers.
func (c *Cluster) SelectZone(zone string) []*Process {
	return c.Select(func(process *Process) bool { return process.Zone == zone })
}

// Find returns the process with name, or nil.
func (c *Cluster) Find(name string) *Process {
	return c.findFirst(func(process *Process) bool { return process.Name == name })
}

// FindGlobalLeader returns the running, unpaused global controller that reports itself as leader, or nil.
func (c *Cluster) FindGlobalLeader() *Process {
	return c.findFirst(func(process *Process) bool { return process.GetStatus().Leader && !process.IsPaused() })
}

func (c *Cluster) findFirst(matches func(*Process) bool) *Process {
	if index := slices.IndexFunc(c.Processes, matches); index >= 0 {
		return c.Processes[index]
	}
	return nil
}

// GetGatewayURLs returns the base URLs of a zone's gateways, or with an empty zone of all home zones' gateways.
func (c *Cluster) GetGatewayURLs(zone string) []string {
	var urls []string
	for _, gateway := range c.SelectRole(pki.RoleGateway) {
		if gateway.Zone == zone || (zone == "" && !gateway.zone.Overflow && !gateway.isSpare) {
			urls = append(urls, gateway.PublicURL)
		}
	}
	return urls
}

// GetUnexpectedExits returns an error for each process that ended without Kill or Terminate.
func (c *Cluster) GetUnexpectedExits() error {
	var errs []error
	for _, process := range c.Processes {
		errs = append(errs, process.getUnexpectedExit())
	}
	return errors.Join(errs...)
}

// Stop kills every process and waits for it. No process can start afterwards.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.overflow.stop()
		for _, process := range c.Processes {
			process.disableRestart()
		}
		KillAll(c.Processes)
		c.unmountDisk()
		_ = c.addresses.listener.Close()
	})
}

// KillAll kills the processes at the same time and waits for them.
func KillAll(processes []*Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(process.Kill)
	}
	group.Wait()
}
