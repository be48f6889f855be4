// Package globalcontroller runs one replica of the global controller: a member of
// the store, a mirror of the control records, and, while the member leads the
// store's Raft group, the leader that package core implements.
package globalcontroller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/recording/dispatch"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/diskprobe"
	"github.com/galewood-learning/galemeet/internal/store/recovery"
	"github.com/galewood-learning/galemeet/internal/turn/directory"
)

const (
	// termRetryInterval separates terms while the store rejects the leader's writes.
	termRetryInterval = 50 * time.Millisecond
	// maxFailedStartCount consecutive terms that do not start make the leader resign. It also paces
	// the transfers, which interrupt the store's writes, if no replica can start a term.
	maxFailedStartCount = 20
	// storeRequestTimeout is long because a failed write ends the term. A lost
	// leadership ends it sooner.
	storeRequestTimeout = 5 * time.Second
)

// Options configures Run.
type Options struct {
	// DataDirectory holds the store member's log and database.
	DataDirectory string
	// Bootstrap creates a new store if DataDirectory holds none.
	Bootstrap bool
	// Provisioner defaults to the commands in the cluster file.
	Provisioner provision.Provisioner
}

type replica struct {
	clusterpb.UnimplementedGlobalControllerServer
	environment  *node.Environment
	storeManager *recovery.Manager
	member       *store.Member
	mirror       *mirror
	shards       *store.Shards
	// shardMirrors starts with shard 1.
	shardMirrors [sharding.MaxShardCount]*mirror
	// hasReadShards is true once checkShardMirrors has succeeded.
	hasReadShards atomic.Bool
	provisioner   provision.Provisioner
	metrics       *metrics
	// term is nil unless this replica leads.
	term atomic.Pointer[term]
	// writeProbeErr is nil unless the last write of probeStoreWrites failed.
	writeProbeErr atomic.Pointer[error]
	// termStartErr is nil unless this replica's last term failed to start.
	termStartErr atomic.Pointer[error]
}

// Run serves until ctx is canceled, then hands over leadership and returns nil.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	settings, shardNumber := environment.Config.FindStoreMember(environment.Name)
	if settings == nil {
		return fmt.Errorf("the cluster file has no global controller with the name %q", environment.Name)
	}
	if options.Provisioner == nil && shardNumber == sharding.GlobalGroup {
		provisioner := provision.CommandProvisioner{Cluster: environment.Config}
		if err := provisioner.CheckCommands(); err != nil {
			return err
		}
		options.Provisioner = provisioner
	}
	self := &replica{environment: environment, provisioner: options.Provisioner}
	self.metrics = newMetrics(environment.Metrics, self.term.Load)
	err := self.run(ctx, settings.Address, options)
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// run serves gRPC before the member starts, because starting members consult each other.
func (r *replica) run(ctx context.Context, address string, options Options) error {
	listener, err := r.environment.Network.Listen(address)
	if err != nil {
		return err
	}
	defer listener.Close()
	memberOptions := store.MemberOptions{DataDirectory: options.DataDirectory, RequestTimeout: storeRequestTimeout}
	if options.Bootstrap {
		memberOptions.Mode = store.StartModeBootstrap
	}
	storeManager, err := recovery.New(r.environment, memberOptions)
	if err != nil {
		return err
	}
	r.storeManager = storeManager
	group, start, serve := r.environment, r.startGlobalMember, r.serveWithMember
	_, shardNumber := r.environment.Config.FindStoreMember(r.environment.Name)
	if shardNumber != sharding.GlobalGroup {
		group, start, serve = r.environment.SelectShardGroup(shardNumber), storeManager.StartMember, r.serveShardMember
	}
	server := r.environment.Network.NewServer(pki.RoleGlobalController, pki.RoleGateway, pki.RoleForwarder, pki.RoleRecorder, pki.RoleTURN, pki.RoleOperator)
	clusterpb.RegisterGlobalControllerServer(server, r)
	clusternet.RegisterLeadershipServer(server, func() bool { return r.term.Load() != nil })
	clusterpb.RegisterWitnessDirectoryServer(server, witnessDirectory{replica: r})
	clusterpb.RegisterShardReachabilityServer(server, shardReachability{replica: r})
	authorizeCaller := func(ctx context.Context, allowedRoles ...pki.Role) error {
		_, err := r.getTerm(ctx, allowedRoles...)
		return err
	}
	clusterpb.RegisterRecorderPlacementServer(server, dispatch.NewServer(authorizeCaller, r.getTermAge))
	clusterpb.RegisterMediaDirectoryServer(server, directory.NewServer(authorizeCaller))
	disk := &diskMonitor{environment: group, prober: diskprobe.Prober{Directory: options.DataDirectory}}
	clusterpb.RegisterStoreDiskServer(server, disk)
	storeManager.Register(server)
	r.registerTopologyServices(server)

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(listener) })
	tasks.Go(func() error { return r.recordPeersOfChanges(ctx, group) })
	tasks.Go(func() error {
		defer storeManager.Close()
		defer server.Stop() // It ends the exports, which would keep the database open.
		member, err := start(ctx)
		if err != nil {
			return err
		}
		registerStoreMetrics(r.environment.Metrics, member)
		tasks.Go(func() error { return disk.monitorDisk(ctx, member) })
		return r.waitIfRemoved(ctx, group, serve(ctx, member))
	})
	return tasks.Wait()
}

// serveWithMember mirrors the store and leads when elected, until ctx ends or member stops.
func (r *replica) serveWithMember(ctx context.Context, member *store.Member) error {
	r.member = member
	r.createMirrors()
	defer r.shards.Close()
	r.environment.SetReadinessCheck(func() error { return cmp.Or(r.checkStore(), r.checkShardMirrors()) })
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.followStore(ctx) })
	tasks.Go(func() error { return r.followStoredTopology(ctx) })
	tasks.Go(func() error { return r.exchangeClocks(ctx) })
	tasks.Go(func() error { return r.probeStoreWrites(ctx) })
	tasks.Go(func() error {
		// A rolling restart must not continue before this replica could start a term.
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.mirror.loaded:
		}
		r.environment.SetStatus(node.Status{Ready: true})
		return r.leadWhenElected(ctx)
	})
	tasks.Go(func() error { return r.waitForMemberStop(ctx) })
	return tasks.Wait()
}

func (r *replica) waitForMemberStop(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-r.member.Done():
		return errors.New("the store member stopped")
	}
}

// checkStore returns an error while the store cannot commit a join.
func (r *replica) checkStore() error {
	switch {
	case r.member.GetLeaderName() == "":
		return errors.New("the store has no leader")
	case r.member.HasAlarm():
		return errors.New("the store has an alarm and refuses writes")
	}
	// Unreadable records outlast the leadership, until a restart replaces the database.
	if err := r.termStartErr.Load(); err != nil && (r.member.IsLeader() || errors.Is(*err, errUnreadableRecords)) {
		return *err
	}
	if err := r.writeProbeErr.Load(); err != nil {
		return *err
	}
	if current := r.term.Load(); current != nil {
		return current.driver.CheckControllerContact()
	}
	return nil
}

// leadWhenElected runs terms for as long as this replica's member leads the store.
func (r *replica) leadWhenElected(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() { r.resignWhileDatabaseStalls(ctx) })
	defer monitor.Wait()
	defer cancel()
	for failedStartCount := 0; ; {
		if err := r.member.WaitForLeadership(ctx, true); err != nil {
			return err
		}
		err := r.runTerm(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		r.environment.Logger.Warn("leader term ended", "cause", err)
		// An alarm applies to all members, so no other replica could start a term either.
		if r.termStartErr.Load() == nil || !r.member.IsLeader() || r.member.HasAlarm() {
			failedStartCount = 0
		} else if failedStartCount++; failedStartCount%maxFailedStartCount == 0 || errors.Is(err, context.DeadlineExceeded) {
			// A start times out if this member's database is stalled, which Raft does not notice.
			r.resignLeadership(err)
		}
		clock.Sleep(ctx, termRetryInterval)
	}
}
