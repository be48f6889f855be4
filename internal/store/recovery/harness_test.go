package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration"
)

const (
	testTimeout = 2 * time.Minute
	// memberVariable makes the test binary run one member: "START_MODE NAME DIRECTORY".
	memberVariable = "GALEMEET_TEST_STORE_MEMBER"
	// smallDiskVariable gives each member a file system of its own, and its reserve without the maintenance interval.
	smallDiskVariable = "GALEMEET_TEST_SMALL_DISKS"
	intervalVariable  = "GALEMEET_TEST_CHECKPOINT_INTERVAL"
	keyPrefix         = "test/"
	// testCheckpointInterval makes checkpoints and compactions overlap every fault.
	testCheckpointInterval = 400 * time.Millisecond
)

// The start modes of a test member.
const (
	startBootstrap       = "bootstrap"
	startWithRecovery    = "with-recovery"
	startWithoutRecovery = "without-recovery"
	// startUnmigrated bootstraps a member without checkpoints, with the cluster ID of the earlier format.
	startUnmigrated = "unmigrated"
)

// storeSemaphore limits the concurrent test stores to one per 4 cores. The -parallel flag allows one test per core,
// but each store runs 3 or 5 member processes, which would starve the other tests during their testTimeout.
var storeSemaphore = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))

func TestMain(m *testing.M) {
	if arguments := strings.SplitN(os.Getenv(memberVariable), " ", 3); len(arguments) == 3 {
		debug.SetMaxStack(64 << 20) // The default lets a stack overflow use 1 GB.
		fmt.Fprintln(os.Stderr, runMemberProcess(arguments[0], arguments[1], arguments[2]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// runMemberProcess serves until it is killed, or until its parent closes standard input.
func runMemberProcess(startMode, name, directory string) error {
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1))
		os.Exit(1)
	}()
	cluster, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		return err
	}
	controller := cluster.FindGlobalController(name)
	identity := node.Identity{Role: pki.RoleGlobalController, Name: name, Zone: controller.Zone, Address: netip.MustParseAddrPort(controller.Address).Addr()}
	environment, err := node.NewEnvironment(identity, cluster, nil, slog.Default())
	if err != nil {
		return err
	}
	options := store.MemberOptions{DataDirectory: filepath.Join(directory, name)}
	if startMode == startBootstrap {
		options.Mode = store.StartModeBootstrap
	}
	manager, err := New(environment, options)
	if err != nil {
		return err
	}
	if manager.checkpointInterval, err = time.ParseDuration(os.Getenv(intervalVariable)); err != nil {
		return err
	}
	listener, err := environment.Network.Listen(controller.Address)
	if err != nil {
		return err
	}
	server := environment.Network.NewServer(pki.RoleGlobalController, pki.RoleOperator)
	manager.Register(server)
	failures := make(chan error)
	go func() { failures <- server.Serve(listener) }()
	if startMode == startUnmigrated {
		options := manager.options
		options.Mode, options.ClusterToken = store.StartModeBootstrap, migration.ClusterToken
		_, err = store.LaunchMember(options)
	} else if startMode == startWithoutRecovery {
		_, err = manager.launchMember(store.StartModeRestart)
	} else if _, err = manager.StartMember(context.Background()); err == nil && os.Getenv(smallDiskVariable) != "" {
		err = manager.member.HoldDiskReserve()
	}
	if err != nil {
		return err
	}
	if manager.member != nil {
		go func() {
			<-manager.member.Done()
			failures <- errClosed
		}()
	}
	return <-failures
}

// testStore is a store whose members are child processes, so that a kill is a real crash.
type testStore struct {
	t         *testing.T
	ctx       context.Context
	cluster   *config.Cluster
	operator  *node.Environment
	processes []*exec.Cmd
	// firstStartMode is empty for startBootstrap.
	firstStartMode string
	// checkpointInterval is zero for testCheckpointInterval.
	checkpointInterval time.Duration
	// client follows the leader. memberClients each reach one member.
	client        *store.Client
	memberClients []*store.Client
	// acknowledgedCount keys, numbered from 0, were acknowledged.
	acknowledgedCount int
}

func startTestStore(t *testing.T, memberCount int, preparations ...func(*testStore)) *testStore {
	t.Parallel()
	storeSemaphore <- struct{}{}
	t.Cleanup(func() { <-storeSemaphore })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	s := &testStore{t: t, ctx: ctx, cluster: nodetest.NewCluster(t, memberCount, "north"), processes: make([]*exec.Cmd, memberCount)}
	s.operator = nodetest.NewEnvironment(t, s.cluster, pki.RoleOperator, "")
	for _, prepare := range preparations {
		prepare(s)
	}
	t.Cleanup(func() { s.killMembers(s.listMembers()...) })
	var addresses []string
	for _, controller := range s.cluster.GlobalControllers {
		addresses = append(addresses, controller.StoreClientAddress)
		s.memberClients = append(s.memberClients, s.newClient(controller.StoreClientAddress))
	}
	s.client = s.newClient(addresses...)
	s.startMembers(cmp.Or(s.firstStartMode, startBootstrap), s.listMembers()...)
	s.writeKeys(10)
	s.requireKeysOn(s.listMembers()...)
	return s
}

func (s *testStore) newClient(addresses ...string) *store.Client {
	client, err := store.NewClient(store.ClientOptions{Addresses: addresses, TLS: s.operator.Network.NewTLSConfig(), RequestTimeout: 2 * time.Second})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, client.Close()) })
	return client
}

func (s *testStore) listMembers() []int {
	return []int{0, 1, 2, 3, 4}[:len(s.processes)]
}

func (s *testStore) getDirectory(member int) string {
	return filepath.Join(s.cluster.Directory, s.cluster.GlobalControllers[member].Name)
}

func (s *testStore) startMembers(startMode string, members ...int) {
	for _, member := range members {
		process := exec.Command(os.Args[0])
		process.Env = append(os.Environ(), fmt.Sprintf("%s=%s %s %s", memberVariable, startMode, s.cluster.GlobalControllers[member].Name, s.cluster.Directory))
		process.Env = append(process.Env, fmt.Sprint(intervalVariable, "=", cmp.Or(s.checkpointInterval, testCheckpointInterval)))
		process.Stderr = s.t.Output()
		_, err := process.StdinPipe()
		require.NoError(s.t, err)
		require.NoError(s.t, process.Start())
		s.processes[member] = process
	}
}

// killMembers sends every signal before it waits for any process.
func (s *testStore) killMembers(members ...int) {
	var exits sync.WaitGroup
	defer exits.Wait()
	for _, member := range members {
		if process := s.processes[member]; process != nil {
			s.processes[member] = nil
			_ = process.Process.Kill() // It fails only if the process has exited.
			exits.Go(func() { _ = process.Wait() })
		}
	}
}

// saveDisk copies the directory of a stopped member, and returns a function that puts the copy back.
func (s *testStore) saveDisk(member int) (restoreDisk func()) {
	copyPath := s.t.TempDir()
	require.NoError(s.t, os.CopyFS(copyPath, os.DirFS(s.getDirectory(member))))
	return func() {
		s.eraseDisk(member)
		require.NoError(s.t, os.CopyFS(s.getDirectory(member), os.DirFS(copyPath)))
	}
}

func (s *testStore) eraseDisk(member int) { require.NoError(s.t, os.RemoveAll(s.getDirectory(member))) }

func (s *testStore) writeKey(ctx context.Context) error {
	err := s.client.Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, fmt.Sprintf("%s%08d", keyPrefix, s.acknowledgedCount), strconv.Itoa(s.acknowledgedCount))
		return err
	})
	if err == nil {
		s.acknowledgedCount++
	}
	return err
}

func (s *testStore) writeKeys(count int) {
	for range count {
		require.NoError(s.t, s.writeKey(s.ctx))
	}
}

// countAcknowledgedKeys is a linearizable read through member.
func (s *testStore) countAcknowledgedKeys(member int) (count int) {
	require.NoError(s.t, s.memberClients[member].Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Get(ctx, keyPrefix, clientv3.WithRange(fmt.Sprintf("%s%08d", keyPrefix, s.acknowledgedCount)), clientv3.WithCountOnly())
		if err == nil {
			count = int(response.Count)
		}
		return err
	}))
	return count
}

func (s *testStore) requireKeysOn(members ...int) {
	s.t.Helper()
	for _, member := range members {
		require.Equal(s.t, s.acknowledgedCount, s.countAcknowledgedKeys(member), "acknowledged keys on member %d", member)
	}
}

// findLeader returns the leader and the other members.
func (s *testStore) findLeader() (leader int, followers []int) {
	for {
		require.NoError(s.t, s.ctx.Err())
		for member, client := range s.memberClients {
			var status *etcdserverpb.StatusResponse
			err := client.Attempt(s.ctx, func(ctx context.Context, etcd *clientv3.Client) (err error) {
				status, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
				return err
			})
			if err == nil && status.GetLeader() == status.GetHeader().GetMemberId() {
				return member, append(s.listMembers()[:member], s.listMembers()[member+1:]...)
			}
		}
	}
}

// requireMembersWaiting expects that members answer, and still wait after many attempts to start.
func (s *testStore) requireMembersWaiting(members ...int) {
	peers, closePeers, err := dialPeers(s.operator, "")
	require.NoError(s.t, err)
	defer closePeers()
	for answerCount := 0; answerCount < 15*len(members); time.Sleep(retryInterval) {
		require.NoError(s.t, s.ctx.Err())
		for _, member := range members {
			if status, err := peers[member].client.GetLogStatus(s.ctx, &clusterpb.GetLogStatusRequest{}); err == nil {
				require.False(s.t, status.GetRunning(), "member %d has started", member)
				answerCount++
			}
		}
	}
}

// newManager returns a manager in this process for the stopped member.
func (s *testStore) newManager(member int) *Manager {
	controller := s.cluster.GlobalControllers[member]
	identity := node.Identity{Role: pki.RoleGlobalController, Name: controller.Name, Zone: controller.Zone, Address: netip.MustParseAddrPort(controller.Address).Addr()}
	environment, err := node.NewEnvironment(identity, s.cluster, nil, slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = environment.Close() })
	manager, err := New(environment, store.MemberOptions{DataDirectory: s.getDirectory(member)})
	require.NoError(s.t, err)
	return manager
}

func (s *testStore) writeOfflineBackup(directory, path string) error {
	return WriteOfflineBackup(s.ctx, s.operator.Logger, OfflineBackupOptions{DataDirectory: directory, BackupPath: path})
}

// applyOperations commits operations in one transaction, and returns its revision.
func (s *testStore) applyOperations(operations ...clientv3.Op) (revision int64) {
	require.NoError(s.t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Txn(ctx).Then(operations...).Commit()
		if err == nil {
			revision = response.Header.Revision
		}
		return err
	}))
	return revision
}

// waitForCheckpoint returns once the files of all running members have a checkpoint that includes every earlier write.
func (s *testStore) waitForCheckpoint() {
	peers, closePeers, err := dialPeers(s.operator, "")
	require.NoError(s.t, err)
	defer closePeers()
	expectedRevision := s.applyOperations(clientv3.OpDelete(barrierKey))
	for member, process := range s.processes {
		for revision := int64(0); process != nil && revision < expectedRevision; time.Sleep(retryInterval) {
			require.NoError(s.t, s.ctx.Err())
			// An export flushes the database. The loop repeats a failed one.
			_ = receiveExport(s.ctx, peers[member].client, true, func(message *clusterpb.ExportStateResponse) error {
				revision = max(revision, message.GetHeader().GetBase().GetCheckpoint().GetRevision())
				return nil
			})
		}
	}
}

func (s *testStore) disableCheckpoints() { s.checkpointInterval = 2 * testTimeout }

// restartWithoutCheckpoints keeps the last checkpoint of members, and prevents the next one.
func (s *testStore) restartWithoutCheckpoints(members ...int) {
	s.killMembers(members...)
	s.disableCheckpoints()
	s.startMembers(startWithRecovery, members...)
	s.requireKeysOn(members...)
}

// waitForDatabaseFiles returns once the database files of all running members have every earlier write.
func (s *testStore) waitForDatabaseFiles() {
	// The second value reaches a file only after the transaction with the first has been committed.
	for range 2 {
		value := rand.Text()
		s.applyOperations(clientv3.OpPut("last-write", value))
		for member, process := range s.processes {
			for content := []byte(nil); process != nil && !bytes.Contains(content, []byte(value)); content, _ = os.ReadFile(s.getDatabasePath(member)) {
				require.NoError(s.t, waitForPoll(s.ctx))
			}
		}
	}
}
