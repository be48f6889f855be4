// Package recovery starts a store member so that an empty or stale disk cannot lose
// acknowledged writes. It also migrates a store of an earlier format, and takes and restores backups.
//
// A rolled-back data directory is internally consistent, and etcd lets its member
// vote. A Manager therefore trusts no disk. Before every start it replaces the data
// directory with a log that is at least as up to date as anything the member can
// have acknowledged:
//
//   - If the other members have a leader, one of them commits a write, which proves
//     that they form a quorum without this member, and exports its database.
//   - Otherwise the member collects log positions from three of three members, or
//     four of five, and adopts the highest log, which may be its own.
//   - The first process of a new shard's member has nothing to lose, and needs only a majority (see firstStartClaim).
//
// Each member decides alone, keeps its Raft ID, verifies the copy and installs it with a
// rename. A start never changes the set of voters, so a crash at any point is harmless.
// A copy is a checkpoint and the log after it (see package checkpoint). A corrupt database counts as a lost disk.
// A running member that cannot send its copy counts as absent if the others suffice. If the disk has room, the
// replaced data stays in the subdirectory "previous" until the member serves.
//
// Members that have never had a store create one within 30 s of `galemeet bootstrap`, if all of them answer.
//
// Replaying that log must depend on the keys alone. The store's clients therefore use no etcd leases
// or alarms, and read no earlier revision in a transaction that writes.
package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
	"github.com/galewood-learning/galemeet/internal/store/diskprobe"
)

const (
	retryInterval = 100 * time.Millisecond
	// logInterval paces the log entries of a member that cannot start yet.
	logInterval = 3 * time.Second
)

// Manager owns one global controller's data directory and store member.
type Manager struct {
	clusterpb.UnimplementedStoreRecoveryServer
	environment *node.Environment
	options     store.MemberOptions
	directory   dataDirectory
	// configured has the addresses of the cluster file that a new store needs. Until the start, resolvePeers replaces it, identity and options.Peers.
	configured         *config.Topology
	lookUpHost         config.LookUpFunc
	identity           clusterIdentity
	checkpointInterval time.Duration
	// readSeed and firstStart are nil for a member of the global group.
	readSeed   func(ctx context.Context, databasePath string) (*shardSeed, error)
	firstStart *firstStartClaim
	// releasedIndex is the last log entry that no checkpoint of the running member needs.
	releasedIndex atomic.Uint64
	// stopCheckpoints and stopAbsenceWatch are nil until the member has started.
	stopCheckpoints, stopAbsenceWatch func()
	// stopEmulation is nil unless the network is emulated.
	stopEmulation func()
	// bootstrapDeadline is the boot time at which the permission of AllowBootstrap ends.
	bootstrapDeadline atomic.Int64
	// bootstrapGeneration and bootstrapPeakUnixMs are those of the last AllowBootstrap.
	bootstrapGeneration atomic.Uint64
	bootstrapPeakUnixMs atomic.Int64
	verification        verificationCache
	stoppedLog          logCache
	// corruptSourceName names the member whose copy failed verification in StartMember's last attempt, or is empty.
	corruptSourceName string
	// failedSourceNames lists the running members whose export has failed. They count as absent while the other members suffice for a start.
	failedSourceNames []string
	// absentMemberDeadline ends StartMember's wait of absentMemberTimeout. It is zero before that wait.
	absentMemberDeadline time.Time
	recordedPeersMutex   sync.Mutex
	// startFailure is never nil.
	startFailure atomic.Pointer[clusterpb.GetStartFailureResponse]
	progress     startProgress
	diskProber   diskprobe.Prober
	// unusableWarning paces the warning of an unusable data directory.
	unusableWarning rate.Sometimes
	// snapshotWarning paces the warning of a Raft snapshot that cannot be built.
	snapshotWarning rate.Sometimes

	// mutex is held for writing while the directory is replaced or the member starts or stops.
	mutex sync.RWMutex
	// member is nil until it has started.
	member   *store.Member
	isClosed bool
	// portListeners hold the member's ports from reservePorts until its start.
	portListeners []net.Listener
}

// New returns the manager of the store member that environment names. It takes
// the name, addresses, TLS files and logger of options from environment.
// store.StartModeBootstrap allows a new store if no member has ever had one.
func New(environment *node.Environment, options store.MemberOptions) (*Manager, error) {
	if _, shardNumber := environment.Config.FindStoreMember(environment.Name); shardNumber != sharding.GlobalGroup {
		return newShardManager(environment, shardNumber, options)
	}
	options, err := completeOptions(environment.Config, environment.Name, options)
	if err != nil {
		return nil, err
	}
	options.TLS.CertificateFile, options.TLS.KeyFile = environment.Secrets.CertificateFile, environment.Secrets.KeyFile
	options.TLS.AuthorityFile, options.Logger = environment.Secrets.AuthorityFile, environment.Logger
	manager := &Manager{environment: environment, options: options, directory: dataDirectory(options.DataDirectory), checkpointInterval: checkpoint.DefaultInterval}
	manager.options.GroupName = store.FormatGroupName(environment.GetShardNumber())
	manager.configured, manager.lookUpHost = &environment.Config.Topology, net.DefaultResolver.LookupNetIP
	manager.startFailure.Store(&clusterpb.GetStartFailureResponse{FailureId: rand.Text()})
	manager.diskProber.Directory = options.DataDirectory
	manager.unusableWarning.Interval, manager.snapshotWarning.Interval = logInterval, logInterval
	if manager.identity, err = computeIdentity(options); err != nil {
		return nil, err
	}
	if err := manager.directory.completeInterruptedInstall(); err != nil {
		return nil, err
	}
	return manager, nil
}

func completeOptions(cluster *config.Cluster, name string, options store.MemberOptions) (store.MemberOptions, error) {
	controller := cluster.FindGlobalController(name)
	if controller == nil {
		return options, fmt.Errorf("the cluster file has no global controller with the name %q", name)
	}
	options.Name, options.ClientAddress, options.Peers = name, controller.StoreClientAddress, listRaftPeers(cluster.GlobalControllers)
	options.TLS = &store.TLSFiles{
		ServerName:  pki.ServerName,
		PeerNames:   []string{string(pki.RoleGlobalController)},
		ClientNames: []string{string(pki.RoleGlobalController), string(pki.RoleGateway), string(pki.RoleOperator)},
	}
	return options, nil
}

// Register adds the manager's service to server, which must serve during StartMember.
func (m *Manager) Register(server *grpc.Server) { clusterpb.RegisterStoreRecoveryServer(server, m) }

// StartMember waits until it is safe to vote, starts the member, and returns once
// it serves. Close stops it.
func (m *Manager) StartMember(ctx context.Context) (*store.Member, error) {
	var peers []peer
	var dialed []config.GlobalController
	closePeers, logTime := func() {}, time.Now().Add(logInterval)
	defer func() { closePeers() }()
	if m.firstStart != nil {
		defer m.startAdditionRetries(ctx)()
		defer m.firstStart.replaceIdleClient(nil)
	}
	for {
		if current := listPeers(m.configured.GlobalControllers, m.directory.readRecordedPeers(), m.options.Name); !slices.Equal(current, dialed) {
			newPeers, closeNewPeers, err := dialMembers(m.environment.Network, m.environment.GetShardNumber(), current)
			if err != nil {
				return nil, err
			}
			closePeers()
			peers, closePeers, dialed = newPeers, closeNewPeers, current
		}
		mode, err := m.prepareDirectory(withStartProgress(ctx, &m.progress), peers)
		if err == nil {
			err = m.directory.makeRoomForCopy()
		}
		if err == nil {
			member, err := m.launchMember(mode)
			if err != nil {
				return nil, err
			}
			if err := member.WaitUntilReady(ctx); err != nil {
				return nil, err
			}
			if err := os.RemoveAll(m.directory.getPath(previousDirectory)); err != nil {
				m.environment.Logger.Error("replaced store data cannot be deleted", "error", err)
			}
			m.recordStartedPeers(member)
			m.restoreDiskReserve(member, mode)
			return member, nil
		}
		if !errors.Is(err, errRestoreLacksQuorum) {
			m.startFailure.Store(&clusterpb.GetStartFailureResponse{FailureId: rand.Text(), Reason: err.Error()})
		}
		if unresolvedErr := m.configured.CheckResolved(); unresolvedErr != nil {
			err = fmt.Errorf("%w; %w", err, unresolvedErr)
		}
		m.environment.SetStatus(node.Status{Reason: "the store member cannot start yet: " + err.Error()})
		if time.Now().After(logTime) {
			logTime = time.Now().Add(logInterval)
			m.environment.Logger.Warn("store member cannot start yet", "reason", err)
		}
		if !clock.Sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("start store member %q: %w", m.options.Name, errors.Join(ctx.Err(), err))
		}
		if err := m.resolvePeers(); err != nil {
			return nil, err
		}
	}
}

// restoreDiskReserve replaces the reserve that a start releases. That of a new, empty store can wait for the member's maintenance.
func (m *Manager) restoreDiskReserve(member *store.Member, mode store.StartMode) {
	if mode == store.StartModeBootstrap {
		return
	}
	if err := member.HoldDiskReserve(); err != nil {
		m.environment.Logger.Error("store member has no disk reserve", "error", err)
	}
}

func (m *Manager) launchMember(mode store.StartMode) (*store.Member, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	options, isEmulated := m.options, m.environment.Network.Emulation != nil
	options.Mode, options.BuildSnapshot = mode, m.buildSnapshot
	if isEmulated {
		options.PeerListenAddress = netip.AddrPortFrom(m.environment.Address, 0).String()
	}
	m.stoppedLog.releaseLog()
	m.releasePortsLocked()
	member, err := store.LaunchMember(options)
	if err != nil {
		return nil, err
	}
	m.member, m.stopCheckpoints, m.stopAbsenceWatch = member, m.startCheckpoints(member), m.startAbsenceWatch()
	if isEmulated {
		m.stopEmulation, err = emulatePeerNetwork(m.environment, member)
	}
	return member, err
}

// startCheckpoints runs member's part of the checkpoints, and stops member if they show that its database is corrupt.
func (m *Manager) startCheckpoints(member *store.Member) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	logger := m.environment.Logger
	releaseLog := func(index uint64) {
		m.releasedIndex.Store(index)
		if err := m.directory.deleteLogSegments(index); err != nil {
			logger.Error("old segments of the store's log cannot be deleted", "error", err)
		}
	}
	var task sync.WaitGroup
	task.Go(func() {
		if err := checkpoint.Run(ctx, member, checkpoint.Options{Interval: m.checkpointInterval, Logger: logger, ReleaseLog: releaseLog}); err != nil {
			logger.Error("store member stops, and its next start replaces its database", "error", err)
			member.Close()
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// Close stops the member, if it was started. StartMember must have returned.
func (m *Manager) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.member != nil {
		m.stopAbsenceWatch()
		m.stopCheckpoints()
		m.member.Close()
	}
	if m.stopEmulation != nil {
		m.stopEmulation()
	}
	if m.firstStart != nil {
		m.firstStart.replaceIdleClient(nil)
	}
	m.releasePortsLocked()
	m.member, m.stopEmulation, m.isClosed = nil, nil, true
}
