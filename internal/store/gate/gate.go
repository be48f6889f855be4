// Package gate starts a store member so that an empty or stale disk cannot lose
// acknowledged writes, and takes and restores backups.
//
// A rolled-back data directory is internally consistent, and etcd lets its member
// vote. The gate therefore trusts no disk. Before every start it replaces the data
// directory with a log that is at least as up to date as anything the member can
// have acknowledged:
//
//   - If the other members have a leader, one of them commits a write, which proves
//     that they form a quorum without this member, and exports its database.
//   - Otherwise the member collects log positions from three of three members, or
//     four of five, and adopts the highest log, which may be its own.
//
// Each member decides alone, keeps its Raft ID, verifies the copy and installs it with a
// rename. The set of voters never changes, so a crash at any point is harmless.
// A damaged database counts as a lost disk.
package gate

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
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
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	retryInterval = 100 * time.Millisecond
	// logInterval paces the log entries of a member that cannot start yet.
	logInterval = 3 * time.Second
)

// Gate owns one global controller's data directory and store member.
type Gate struct {
	clusterpb.UnimplementedStoreGateServer
	environment *node.Environment
	options     store.MemberOptions
	directory   dataDirectory
	identity    clusterIdentity
	// stopEmulation is nil unless the network is emulated.
	stopEmulation func()
	// bootstrapDeadline is the boot time at which the permission of AllowBootstrap ends.
	bootstrapDeadline atomic.Int64
	verification      verificationCache
	stoppedLog        logCache
	// damagedSourceName names the member whose copy failed verification in StartMember's last attempt, or is empty.
	damagedSourceName string
	// failedSourceNames lists the running members whose export has failed. They count as absent while the other members suffice for a start.
	failedSourceNames []string
	// absentMemberDeadline ends StartMember's wait of absentMemberTimeout. It is zero before that wait.
	absentMemberDeadline time.Time
	// unusableWarning paces the warning of an unusable data directory.
	unusableWarning rate.Sometimes
	// snapshotWarning paces the warning of a Raft snapshot that cannot be verified.
	snapshotWarning rate.Sometimes

	// mutex is held for writing while the directory is replaced or the member starts or stops.
	mutex sync.RWMutex
	// member is nil until the gate has opened.
	member   *store.Member
	isClosed bool
}

// New returns the gate of the global controller that environment names. It takes
// the name, addresses, TLS files and logger of options from environment.
// store.StartModeBootstrap allows a new store if no member has ever had one.
func New(environment *node.Environment, options store.MemberOptions) (*Gate, error) {
	options, err := completeOptions(environment.Config, environment.Name, options)
	if err != nil {
		return nil, err
	}
	options.TLS.CertificateFile, options.TLS.KeyFile = environment.Secrets.CertificateFile, environment.Secrets.KeyFile
	options.TLS.AuthorityFile, options.Logger = environment.Secrets.AuthorityFile, environment.Logger
	gate := &Gate{environment: environment, options: options, directory: dataDirectory(options.DataDirectory)}
	gate.unusableWarning.Interval, gate.snapshotWarning.Interval = logInterval, logInterval
	if gate.identity, err = computeIdentity(options); err != nil {
		return nil, err
	}
	if err := gate.directory.completeInterruptedInstall(); err != nil {
		return nil, err
	}
	return gate, nil
}

func completeOptions(cluster *config.Cluster, name string, options store.MemberOptions) (store.MemberOptions, error) {
	controller := cluster.FindGlobalController(name)
	if controller == nil {
		return options, fmt.Errorf("the cluster file has no global controller with the name %q", name)
	}
	options.Name, options.ClientAddress, options.Peers = name, controller.StoreClientAddress, nil
	options.TLS = &store.TLSFiles{
		ServerName:  pki.ServerName,
		PeerNames:   []string{string(pki.RoleGlobalController)},
		ClientNames: []string{string(pki.RoleGlobalController), string(pki.RoleGateway), string(pki.RoleOperator)},
	}
	for _, peer := range cluster.GlobalControllers {
		options.Peers = append(options.Peers, store.Peer{Name: peer.Name, Address: peer.StorePeerAddress})
	}
	return options, nil
}

// Register adds the gate's service to server, which must serve during StartMember.
func (g *Gate) Register(server *grpc.Server) { clusterpb.RegisterStoreGateServer(server, g) }

// StartMember waits until it is safe to vote, starts the member, and returns once
// it serves. Close stops it.
func (g *Gate) StartMember(ctx context.Context) (*store.Member, error) {
	peers, closePeers, err := dialGates(g.environment, g.options.Name)
	if err != nil {
		return nil, err
	}
	defer closePeers()
	logTime := time.Now().Add(logInterval)
	for {
		mode, err := g.prepareDirectory(ctx, peers)
		if err == nil {
			err = g.directory.makeRoomForCopy()
		}
		if err == nil {
			member, err := g.launchMember(mode)
			if err != nil {
				return nil, err
			}
			if err := member.WaitUntilReady(ctx); err != nil {
				return nil, err
			}
			if err := os.RemoveAll(g.directory.getPath(previousDirectory)); err != nil {
				g.environment.Logger.Error("replaced store data cannot be deleted", "error", err)
			}
			return member, nil
		}
		if time.Now().After(logTime) {
			logTime = time.Now().Add(logInterval)
			g.environment.Logger.Warn("store member cannot start yet", "reason", err)
		}
		if !clock.Sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("start store member %q: %w", g.options.Name, errors.Join(ctx.Err(), err))
		}
	}
}

func (g *Gate) launchMember(mode store.StartMode) (*store.Member, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	options, isEmulated := g.options, g.environment.Network.Emulation != nil
	options.Mode, options.AcceptSnapshot = mode, g.acceptSnapshot
	if isEmulated {
		options.PeerListenAddress = netip.AddrPortFrom(g.environment.Address, 0).String()
	}
	g.stoppedLog.releaseLog()
	member, err := store.LaunchMember(options)
	if err != nil {
		return nil, err
	}
	g.member = member
	if isEmulated {
		g.stopEmulation, err = emulatePeerNetwork(g.environment, member)
	}
	return member, err
}

// Close stops the member, if it was started. StartMember must have returned.
func (g *Gate) Close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.member != nil {
		g.member.Close()
	}
	if g.stopEmulation != nil {
		g.stopEmulation()
	}
	g.member, g.stopEmulation, g.isClosed = nil, nil, true
}

// peer is the gate of another member.
type peer struct {
	name   string
	client clusterpb.StoreGateClient
}

// dialGates returns a client for every global controller except excludedName.
func dialGates(environment *node.Environment, excludedName string) (peers []peer, closePeers func(), err error) {
	var connections []*grpc.ClientConn
	closePeers = func() {
		for _, connection := range connections {
			_ = connection.Close() // It fails only if it is already closed.
		}
	}
	for _, controller := range environment.Config.GlobalControllers {
		if controller.Name == excludedName {
			continue
		}
		connection, err := environment.Network.Dial(controller.Address, pki.RoleGlobalController)
		if err != nil {
			closePeers()
			return nil, nil, fmt.Errorf("dial global controller %q: %w", controller.Name, err)
		}
		connections = append(connections, connection)
		peers = append(peers, peer{name: controller.Name, client: clusterpb.NewStoreGateClient(connection)})
	}
	return peers, closePeers, nil
}
