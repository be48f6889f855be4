package recovery

import (
	"context"
	"math"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestShardAdditionBeginsOnlyIfItsMembersCanStart(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	first, _ := s.newShardMember(0)
	s.newShardMember(1)
	s.newShardMember(2)
	sources := []seedSource{{members: s.cluster.GlobalControllers}}
	runCheck := func() error { return checkAddition(s.ctx, s.operator, s.client, 1, members, sources) }
	waitForError := func(expected string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) { assert.ErrorContains(c, runCheck(), expected) }, testTimeout, retryInterval)
	}

	occupant, err := net.Listen("tcp", members[1].StorePeerAddress)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(s.ctx, clusternet.PathCheckTimeout)
	defer cancel()
	require.Error(t, AddShards(ctx, s.operator, func(int) {}))
	shardCount, err := s.client.GetShards().ReadCount(s.ctx)
	require.NoError(t, err)
	require.Zero(t, shardCount, "the sources refuse writes for a shard that cannot start")
	waitForError("address already in use")
	require.NoError(t, occupant.Close())

	unreachable := nodetest.NewCluster(t, 3, "north").GlobalControllers
	sources[0].members = unreachable
	waitForError("cannot connect to " + unreachable[0].Address)
	require.NoError(t, os.MkdirAll(first.options.DataDirectory, 0o700))
	require.ErrorContains(t, first.checkNewShardMember(s.ctx, math.MaxInt64/2), "no room")

	// A failed member of a source prevents no addition.
	s.killMembers(0)
	require.NoError(t, beginAddition(s.ctx, s.operator, s.client, store.ShardLayout{}, s.cluster.Shards[0], 1))
	addition, err := s.client.ReadEntry(s.ctx, store.ShardAdditionKey)
	require.NoError(t, err)
	require.Equal(t, store.AdditionCancelable, string(addition.Value))
}

// isolatedGateway reaches no address.
type isolatedGateway struct {
	clusterpb.UnimplementedGatewayPathsServer
}

func (isolatedGateway) CheckShardAddition(context.Context, *clusterpb.CheckShardAdditionRequest) (*clusterpb.CheckShardAdditionResponse, error) {
	return &clusterpb.CheckShardAdditionResponse{}, nil
}

func TestShardAdditionNeedsThePathsOfEachRunningGateway(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	first, _ := s.newShardMember(0)
	s.newShardMember(1)
	s.newShardMember(2)
	secrets, err := pki.Load(s.cluster.ResolvePath(s.cluster.SecretsDirectory), pki.RoleGateway)
	require.NoError(t, err)
	network := clusternet.New(netip.MustParseAddr("127.0.0.1"), secrets, nil)
	listener, err := network.Listen(network.FormatAddress(0))
	require.NoError(t, err)
	server := network.NewServer(pki.RoleOperator, pki.RoleGlobalController)
	defer server.Stop()
	clusterpb.RegisterGatewayPathsServer(server, isolatedGateway{})
	go func() { _ = server.Serve(listener) }()
	registration, err := store.EncodeRecord(&clusterpb.NodeRecord{Node: &clusterpb.Node{Role: clusterpb.NodeRole_NODE_ROLE_GATEWAY, Name: "north-gateway", ControlAddress: listener.Addr().String()}})
	require.NoError(t, err)
	s.applyOperations(clientv3.OpPut(store.NodePrefix+"north-gateway", registration))
	runCheck := func() error {
		return checkAddition(s.ctx, s.operator, s.client, 1, members, []seedSource{{members: s.cluster.GlobalControllers}})
	}

	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.ErrorContains(c, runCheck(), `gateway "north-gateway" cannot connect to `+members[0].StoreClientAddress)
	}, testTimeout, retryInterval)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		err := checkAddition(s.ctx, first.firstStart.environment, s.client, 1, members, []seedSource{{members: s.cluster.GlobalControllers}})
		assert.ErrorContains(c, err, `gateway "north-gateway" cannot connect`, "the check of a repeated addition")
	}, testTimeout, retryInterval)
	server.Stop()
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.NoError(c, runCheck()) }, testTimeout, retryInterval)
}
