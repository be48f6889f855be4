package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestDiscoveryPassesRemovedGlobalControllerThatAcceptsConnections(t *testing.T) {
	cluster := nodetest.NewCluster(t, 3, "north")
	startController := func(role pki.Role, name, address string) *node.Environment {
		environment := nodetest.NewEnvironment(t, cluster, role, name)
		listener, err := environment.Network.Listen(address)
		require.NoError(t, err)
		server := environment.Network.NewServer(pki.RoleGateway)
		environment.RegisterTopologySource(server)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		return environment
	}
	removed, voter := cluster.GlobalControllers[0], cluster.Zones[0].Controllers[0]
	startController(pki.RoleGlobalController, removed.Name, removed.Address)
	stored := &config.StoredTopology{Topology: *cluster.Clone(), Version: 7}
	stored.GlobalControllers = nodetest.NewCluster(t, 3, "north").GlobalControllers
	require.NoError(t, startController(pki.RoleZoneController, voter.Name, voter.Address).AdoptTopology(stored.EncodeRecord()))

	gateway := nodetest.NewEnvironment(t, cluster, pki.RoleGateway, "gateway")
	replica := gateway.GlobalLeader.ListReplicas()[0]
	replica.Connect()
	require.Eventually(t, func() bool { return replica.GetState() == connectivity.Ready }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return gateway.DiscoverTopology(t.Context()) == nil && gateway.GetTopology().Version == 7 }, 20*time.Second, 10*time.Millisecond)
	require.Equal(t, stored.GlobalControllers, gateway.ListGlobalControllers())
}
