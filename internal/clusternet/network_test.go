package clusternet

import (
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

var loopback = netip.MustParseAddr("127.0.0.1")

// createCluster returns a constructor of networks that share one authority.
func createCluster(t *testing.T) func(pki.Role) *Network {
	directory := filepath.Join(t.TempDir(), "secrets")
	require.NoError(t, pki.Generate(directory, nil))
	return func(role pki.Role) *Network {
		secrets, err := pki.Load(directory, role)
		require.NoError(t, err)
		return New(loopback, secrets, nil)
	}
}

func listenOnFreePort(t *testing.T, network *Network) net.Listener {
	listener, err := network.Listen(network.FormatAddress(0))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serveHealth(t *testing.T, network *Network, allowedRole pki.Role) string {
	listener := listenOnFreePort(t, network)
	server := network.NewServer(allowedRole)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestAuthenticateBothEndsByRole(t *testing.T) {
	newNetwork := createCluster(t)
	address := serveHealth(t, newNetwork(pki.RoleForwarder), pki.RoleGateway)
	callServer := func(network *Network, serverRole pki.Role) error {
		connection, err := network.Dial(address, serverRole)
		require.NoError(t, err)
		defer connection.Close()
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		return err
	}
	require.NoError(t, callServer(newNetwork(pki.RoleGateway), pki.RoleForwarder))
	require.Error(t, callServer(newNetwork(pki.RoleZoneController), pki.RoleForwarder), "caller of another role")
	require.Error(t, callServer(createCluster(t)(pki.RoleGateway), pki.RoleForwarder), "caller of another cluster")
	require.ErrorContains(t, callServer(newNetwork(pki.RoleGateway), pki.RoleGlobalController), "peer certificate has role")
}

func TestSkipDeadAndSilentReplicas(t *testing.T) {
	newNetwork := createCluster(t)
	network := newNetwork(pki.RoleGateway)
	deadListener := listenOnFreePort(t, network)
	require.NoError(t, deadListener.Close())
	connection, err := network.DialLeader([]config.GlobalController{
		{Address: deadListener.Addr().String()},
		{Address: listenOnFreePort(t, network).Addr().String()},
		{Address: serveHealth(t, newNetwork(pki.RoleGlobalController), pki.RoleGateway)},
	})
	require.NoError(t, err)
	defer connection.Close()
	client := grpc_health_v1.NewHealthClient(connection)
	require.Eventually(t, func() bool {
		_, err := client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		return err == nil
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, 2, connection.leaderIndex.Load())
}

func TestTimeoutOfAStreamEndsTheCallsToItsReplica(t *testing.T) {
	newNetwork := createCluster(t)
	network := newNetwork(pki.RoleGateway)
	connection, err := network.DialLeader([]config.GlobalController{{Address: listenOnFreePort(t, network).Addr().String()}})
	require.NoError(t, err)
	defer connection.Close()
	scope := connection.getCallScope(connection.ListReplicas()[0])
	_, err = grpc_health_v1.NewHealthClient(connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.Error(t, err)
	require.Eventually(t, func() bool { return scope.ctx.Err() != nil }, time.Minute, time.Millisecond)
	require.NoError(t, connection.getCallScope(connection.ListReplicas()[0]).ctx.Err(), "later calls try the replica again")
}

func TestSilentStreamFollowsSuccessorOfItsLeader(t *testing.T) {
	newNetwork := createCluster(t)
	network, serverNetwork := newNetwork(pki.RoleGateway), newNetwork(pki.RoleGlobalController)
	// The first replica sends one message on a stream, and is then silent.
	controllers := []config.GlobalController{{Address: serveHealth(t, serverNetwork, pki.RoleGateway)}}
	for _, isLeader := range []bool{false, true} {
		listener, server := listenOnFreePort(t, serverNetwork), serverNetwork.NewServer(pki.RoleGateway)
		RegisterLeadershipServer(server, func() bool { return isLeader })
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		controllers = append(controllers, config.GlobalController{Address: listener.Addr().String()})
	}
	connection, err := network.DialLeader(controllers)
	require.NoError(t, err)
	defer connection.Close()
	// A timeout selects the next replica, and only the search the last. A stall of this process can prevent one search.
	require.Eventually(t, func() bool {
		connection.leaderIndex.Store(0)
		stream, err := grpc_health_v1.NewHealthClient(connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		for err == nil {
			_, err = stream.Recv()
		}
		return connection.leaderIndex.Load() == 2
	}, 20*time.Second, time.Millisecond)
}

func TestDelayAndStallEmulatedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getConditions := func(path Path) Conditions {
			return Conditions{Rules: []Rule{{Peers: netip.MustParsePrefix("127.0.0.0/8"), Path: path}}}
		}
		emulation := NewEmulation(getConditions(Path{OutboundDelay: 10 * time.Millisecond}))
		local, remote := net.Pipe()
		connection := emulation.WrapConnection(local, loopback)
		defer connection.Close()
		measureDelivery := func() time.Duration {
			startTime := time.Now()
			for _, part := range []string{"a", "b"} {
				_, err := io.WriteString(connection, part)
				require.NoError(t, err)
			}
			received := make([]byte, 2)
			_, err := io.ReadFull(remote, received)
			require.NoError(t, err)
			require.Equal(t, "ab", string(received))
			return time.Since(startTime)
		}
		require.Equal(t, 10*time.Millisecond, measureDelivery())

		emulation.SetConditions(getConditions(Path{DropOutbound: true}))
		time.AfterFunc(time.Second, func() { emulation.SetConditions(Conditions{}) })
		require.Equal(t, time.Second, measureDelivery())
	})
}
