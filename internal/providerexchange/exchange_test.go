package providerexchange

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const testTimeout = time.Minute

func startServer(t *testing.T, cluster *config.Cluster, zone string, index int) (stop func()) {
	environment := nodetest.NewEnvironment(t, cluster, pki.RoleZoneController, cluster.FindZone(zone).Controllers[index].Name)
	listener, err := environment.Network.Listen(cluster.GetControllerAddress(lease.ControllerID{Zone: zone, Index: index}).String())
	require.NoError(t, err)
	server, grpcServer := NewServer(environment), environment.Network.NewServer(pki.RoleZoneController, pki.RoleForwarder)
	clusterpb.RegisterProviderGroupsServer(grpcServer, server)
	return nodetest.StartTask(t, func(ctx context.Context) error {
		go func() { _ = grpcServer.Serve(listener) }()
		server.Run(ctx)
		grpcServer.Stop()
		return nil
	})
}

func startClient(t *testing.T, cluster *config.Cluster, zone string) *Client {
	environment := nodetest.NewEnvironment(t, cluster, pki.RoleForwarder, zone+"-forwarder")
	environment.Zone = zone
	client, err := NewClient(environment)
	require.NoError(t, err)
	nodetest.StartTask(t, func(ctx context.Context) error { client.Run(ctx); return nil })
	return client
}

func makeSummaries(limitedCount uint32) []providergroup.Summary {
	return []providergroup.Summary{{Key: 7, LimitedCount: limitedCount, ShareSumKbps: 300 * uint64(limitedCount)}}
}

func TestForwardersOfTwoZonesSeeOneTotalAlsoAfterControllerFailure(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, "north", "south")
	stopFirst := startServer(t, cluster, "north", 0)
	startServer(t, cluster, "north", 1)
	startServer(t, cluster, "south", 0)
	north, south := startClient(t, cluster, "north"), startClient(t, cluster, "south")
	waitForTotal := func(northCount uint32) {
		expected := makeSummaries(northCount + 10 + 100)[0]
		require.Eventually(t, func() bool {
			north.ExchangeSummaries(1, makeSummaries(10))
			northTotals, southTotals := north.ExchangeSummaries(0, makeSummaries(northCount)), south.ExchangeSummaries(0, makeSummaries(100))
			return northTotals[7] == expected && southTotals[7] == expected
		}, testTimeout, 20*time.Millisecond)
	}
	waitForTotal(1)
	stopFirst()
	waitForTotal(2)
}

func TestLoopsShareTotalsWithoutZoneController(t *testing.T) {
	client := startClient(t, nodetest.NewCluster(t, 1, "north"), "north")
	require.Eventually(t, func() bool {
		client.ExchangeSummaries(0, makeSummaries(1))
		return client.ExchangeSummaries(1, makeSummaries(2))[7].LimitedCount == 3
	}, testTimeout, 20*time.Millisecond)
}

func TestNetworkTableComesFromConfiguredFile(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, "north")
	environment := nodetest.NewEnvironment(t, cluster, pki.RoleForwarder, "forwarder")
	path := filepath.Join(t.TempDir(), "networks.txt")
	environment.Config.Forwarder.ProviderNetworksFile = path
	_, err := NewClient(environment)
	require.ErrorContains(t, err, "provider_networks_file")

	require.NoError(t, os.WriteFile(path, []byte("\ufeff# Providers\r\n10.0.0.0/8 AS64500\n"), 0o600))
	client, err := NewClient(environment)
	require.NoError(t, err)
	require.Equal(t, client.FindKey(netip.MustParseAddr("10.1.0.1")), client.FindKey(netip.MustParseAddr("10.2.0.1")))
}
