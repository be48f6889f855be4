package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/internal/clusternet"
)

// leadershipPollInterval bounds the delay in noticing a lost leadership: etcd
// notifies of a new leader, but not of having none.
const leadershipPollInterval = 50 * time.Millisecond

// Member is a running store member.
type Member struct {
	etcd          *embed.Etcd
	client        *Client
	dataDirectory string
	logger        *slog.Logger
	cancel        context.CancelFunc
	tasks         sync.WaitGroup
	closeOnce     sync.Once
	// foreignLock is the last defragmentationKey of another member that this one has found.
	foreignLock atomic.Pointer[observedLock]
}

// HasData reports whether dataDirectory holds a member's write-ahead log.
func HasData(dataDirectory string) bool {
	return wal.Exist(filepath.Join(dataDirectory, "member", "wal"))
}

// StartMember starts a member and returns once it serves requests, which needs a
// quorum. It does not check whether the data directory is stale.
func StartMember(ctx context.Context, options MemberOptions) (*Member, error) {
	member, err := LaunchMember(options)
	if err != nil {
		return nil, err
	}
	if err := member.WaitUntilReady(ctx); err != nil {
		member.Close()
		return nil, err
	}
	return member, nil
}

// LaunchMember starts a member without waiting for a quorum.
func LaunchMember(options MemberOptions) (*Member, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Mode == StartModeRestart && !HasData(options.DataDirectory) {
		return nil, fmt.Errorf("store member %q: data directory %s holds no store, and bootstrap was not requested",
			options.Name, options.DataDirectory)
	}
	config, err := newEtcdConfig(options)
	if err != nil {
		return nil, err
	}
	var guard stopGuard
	reads := newReadGuard(options.Logger)
	config.GRPCAdditionalServerOptions = append(clusternet.ListServerTuningOptions(), grpc.ChainStreamInterceptor(options.GroupName.interceptStream),
		grpc.ChainUnaryInterceptor(options.GroupName.interceptRequest, guard.intercept, reads.intercept, guard.interceptLimitedRange, new(groupMerger).intercept))
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start store member %q: %w", options.Name, err)
	}
	guard.server.Store(etcd.Server)
	ctx, cancel := context.WithCancel(context.Background())
	member := &Member{etcd: etcd, dataDirectory: options.DataDirectory, logger: options.Logger, cancel: cancel}
	member.client = newClient([]*clientv3.Client{reads.newInProcessClient(etcd.Server)}, ClientOptions{RequestTimeout: options.RequestTimeout})
	deadline, err := newElectionDeadline(etcd.Server)
	installer, installerErr := newBackendInstaller(etcd.Server, reads)
	if err = errors.Join(err, installerErr); err == nil {
		receiver := newProbeLimiter(deadline, deadline.node.Status, time.Duration(config.TickMs)*time.Millisecond)
		err = errors.Join(enableStreamTimeout(etcd.Server, receiver), installSnapshotTransport(etcd.Server, options.BuildSnapshot))
	}
	if err != nil {
		member.Close()
		return nil, fmt.Errorf("start store member %q: %w", options.Name, err)
	}
	member.tasks.Go(func() { deadline.runTicks(ctx, etcd.Server) })
	member.tasks.Go(func() { installer.runInstallations(ctx) })
	member.tasks.Go(func() { member.runMaintenance(ctx) })
	member.tasks.Go(func() { member.followDatabaseGrowth(ctx) })
	return member, nil
}

// WaitUntilReady returns once the member is a voter in a serving quorum and the
// store has a generation and Format.
func (m *Member) WaitUntilReady(ctx context.Context) error {
	select {
	case <-m.etcd.Server.ReadyNotify():
	case <-m.Done():
		return errors.New("store member stopped before it joined a quorum")
	case <-ctx.Done():
		return fmt.Errorf("wait for a store quorum: %w", ctx.Err())
	}
	return m.client.Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Txn(ctx).If(GuardVersion(GenerationKey, 0)...).
			Then(clientv3.OpPut(GenerationKey, FormatGeneration(FirstGeneration)), clientv3.OpPut(GenerationIDKey, rand.Text())).Else(clientv3.OpGet(GenerationKey)).Commit()
		if err != nil || response.Succeeded {
			return err
		}
		return upgradeFormat(ctx, etcd, response.Responses[0].GetResponseRange().Kvs[0].Value)
	})
}

// upgradeFormat makes every read and commit of an earlier release fail from now on. storedValue is that of GenerationKey.
func upgradeFormat(ctx context.Context, etcd *clientv3.Client, storedValue []byte) (err error) {
	if upgraded := string(UpgradeGeneration(storedValue)); upgraded != string(storedValue) {
		_, err = etcd.Txn(ctx).If(clientv3.Compare(clientv3.Value(GenerationKey), "=", string(storedValue))).Then(clientv3.OpPut(GenerationKey, upgraded)).Commit()
	}
	return err
}

// Close hands over leadership if the member has it, and stops the member. It may be repeated.
func (m *Member) Close() { m.closeOnce.Do(m.stopServer) }

func (m *Member) stopServer() {
	m.cancel()
	m.tasks.Wait()
	_ = m.client.Close() // An in-process client has no connection whose closing could fail.
	select {
	case <-m.etcd.Server.ReadyNotify():
		// etcd's Close also transfers, but waits 6 s for any lost client, and 6 s for a silent successor.
		_ = m.transferBeforeStop(context.Background())
	default:
		// etcd's Close waits until the server is ready or stopping, and without a quorum it never becomes ready.
		m.etcd.Server.HardStop()
	}
	m.etcd.Close()
}

// Done is closed when the member stops, by Close or by a fatal error such as its
// removal from the cluster.
func (m *Member) Done() <-chan struct{} { return m.etcd.Server.StopNotify() }

// GetClient returns a client that calls this member in process. Close closes it.
func (m *Member) GetClient() *Client { return m.client }

// GetClientAddress returns the address on which a member without TLS accepts clients.
func (m *Member) GetClientAddress() string { return m.etcd.Clients[0].Addr().String() }

// GetPeerListenAddress returns the address on which the member accepts its peers.
func (m *Member) GetPeerListenAddress() string { return m.etcd.Peers[0].Addr().String() }

// GetServer returns the etcd server, for membership changes and backups.
func (m *Member) GetServer() *etcdserver.EtcdServer { return m.etcd.Server }

// IsLeader reports whether the member believes that it leads the Raft group. The
// belief can be stale, so every write must still be guarded.
func (m *Member) IsLeader() bool { return m.etcd.Server.Leader() == m.etcd.Server.MemberID() }

// GetLeaderName returns the name of the Raft leader, or "" if none is known.
func (m *Member) GetLeaderName() string {
	if leader := m.etcd.Server.Cluster().Member(m.etcd.Server.Leader()); leader != nil {
		return leader.Name
	}
	return ""
}

// WaitForLeadership returns once IsLeader equals isLeader, or with ctx's error.
func (m *Member) WaitForLeadership(ctx context.Context, isLeader bool) error {
	ticker := time.NewTicker(leadershipPollInterval)
	defer ticker.Stop()
	for {
		leaderChanged := m.etcd.Server.LeaderChangedNotify()
		if m.IsLeader() == isLeader {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-leaderChanged:
		case <-ticker.C:
		}
	}
}

// SetPeerBlocked drops, or stops dropping, the Raft messages between this member
// and the named one. It emulates a network partition: etcd opens its own peer
// connections, which no dial function can intercept.
func (m *Member) SetPeerBlocked(peerName string, isBlocked bool) {
	for _, peer := range m.etcd.Server.Cluster().Members() {
		switch {
		case peer.Name != peerName:
		case isBlocked:
			m.etcd.Server.CutPeer(peer.ID)
		default:
			m.etcd.Server.MendPeer(peer.ID)
		}
	}
}
