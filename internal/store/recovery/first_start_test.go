package recovery

import (
	"context"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// newShardMember returns a new manager, as after a restart, for the member of shard 1 with index. stop releases its addresses.
func (s *testStore) newShardMember(index int) (manager *Manager, stop func()) {
	member := s.cluster.Shards[0].Members[index]
	return s.serveManager(member, filepath.Join(s.cluster.Directory, member.Name))
}

// serveManager returns a manager that answers its peers, and has not started its member.
func (s *testStore) serveManager(member config.GlobalController, directoryPath string) (manager *Manager, stop func()) {
	identity := node.Identity{Role: pki.RoleGlobalController, Name: member.Name, Zone: member.Zone, Address: netip.MustParseAddrPort(member.Address).Addr()}
	environment, err := node.NewEnvironment(identity, s.cluster, nil, slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	manager, err = New(environment, store.MemberOptions{DataDirectory: directoryPath})
	require.NoError(s.t, err)
	listener, err := environment.Network.Listen(member.Address)
	require.NoError(s.t, err)
	server := environment.Network.NewServer(pki.RoleGlobalController, pki.RoleOperator)
	manager.Register(server)
	go func() { _ = server.Serve(listener) }()
	stop = func() {
		server.Stop()
		manager.Close()
	}
	s.t.Cleanup(func() {
		stop()
		_ = environment.Close()
	})
	return manager, stop
}

func TestNewShardStartsWithoutItsThirdMember(t *testing.T) {
	s := startTestStore(t, 3)
	const movedKey = store.SchedulePrefix + "math"
	s.planShard()
	record, err := encodeShardRecord(s.cluster.Shards[0])
	require.NoError(t, err)
	s.applyOperations(clientv3.OpPut(movedKey, "schedule"))
	s.applyOperations(clientv3.OpPut(store.GetShardKey(1), record), clientv3.OpPut(store.ShardAdditionKey, store.AdditionCopying))

	first, stopFirst := s.newShardMember(0)
	second, stopSecond := s.newShardMember(1)
	var starts errgroup.Group
	for _, manager := range []*Manager{first, second} {
		starts.Go(func() error {
			_, err := manager.StartMember(s.ctx)
			return err
		})
	}
	require.NoError(t, starts.Wait())
	entry, err := first.member.GetClient().ReadEntry(s.ctx, movedKey)
	require.NoError(t, err)
	require.Equal(t, "schedule", string(entry.Value))

	// A member that has voted and lost its disk must not form a quorum with one that has never run.
	stopFirst()
	stopSecond()
	require.NoError(t, os.RemoveAll(second.options.DataDirectory))
	second, _ = s.newShardMember(1)
	s.newShardMember(2)
	peers, closePeers, err := dialPeers(second.environment, second.options.Name)
	require.NoError(t, err)
	defer closePeers()
	_, err = second.prepareDirectory(s.ctx, peers)
	require.ErrorContains(t, err, "bootstrap needs all 3")
}

func TestShardMemberKeepsItsGlobalClientUntilAFailure(t *testing.T) {
	identity := node.Identity{Role: pki.RoleOperator, Name: "operator"}
	environment, err := node.NewEnvironment(identity, nodetest.NewCluster(t, 3, "north"), nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer environment.Close()
	claim := newFirstStartClaim(environment, 1)
	defer claim.replaceIdleClient(nil)
	getClient := func(result error) (client *store.Client) {
		require.ErrorIs(t, claim.runOnGlobalGroup(t.Context(), func(_ context.Context, global *store.Client) error {
			client = global
			return result
		}), result)
		return client
	}
	first := getClient(nil)
	require.Same(t, first, getClient(io.EOF))
	require.NotSame(t, first, getClient(nil))
}
