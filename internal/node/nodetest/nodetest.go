// Package nodetest builds the environments of nodes that run inside a test process.
package nodetest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// The ports lie below the ephemeral range, where any socket could take one while
// its node is stopped, and above those of package localcluster.
const firstPort, portCount = 29300, 3400

// NewCluster writes the cluster file and secrets of a cluster with free loopback
// addresses. The global controllers are named global-0, global-1 and so on, and
// the zone controllers ZONE-0 to ZONE-2.
func NewCluster(t testing.TB, globalControllerCount int, homeZones ...string) *config.Cluster {
	t.Helper()
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	// The listeners stay open until the end, so that all ports differ.
	var listeners []net.Listener
	defer func() {
		for _, listener := range listeners {
			require.NoError(t, listener.Close())
		}
	}()
	// A process that a parallel test forks holds these listeners until its exec, so they avoid the nodes' addresses.
	probeAddress := ChooseAddress()
	findFreeAddress := func(address netip.Addr) string {
		var listener net.Listener
		for attempt := 0; listener == nil; attempt++ {
			var err error
			listener, err = net.Listen("tcp", netip.AddrPortFrom(probeAddress, uint16(firstPort+rand.N(portCount))).String())
			require.True(t, err == nil || attempt < 100, "no free port: %v", err)
		}
		listeners = append(listeners, listener)
		return netip.AddrPortFrom(address, listener.Addr().(*net.TCPAddr).AddrPort().Port()).String()
	}
	for index := range globalControllerCount {
		address := ChooseAddress()
		cluster.GlobalControllers = append(cluster.GlobalControllers, config.GlobalController{
			Name: fmt.Sprintf("global-%d", index), Zone: homeZones[index%len(homeZones)],
			Address: findFreeAddress(address), StoreClientAddress: findFreeAddress(address), StorePeerAddress: findFreeAddress(address),
		})
	}
	for _, name := range homeZones {
		zone := config.Zone{Name: name, Role: config.ZoneRoleHome}
		for index := range config.ZoneControllerCount {
			zone.Controllers = append(zone.Controllers,
				config.ZoneController{Name: fmt.Sprintf("%s-%d", name, index), Address: findFreeAddress(ChooseAddress())})
		}
		cluster.Zones = append(cluster.Zones, zone)
	}
	require.NoError(t, pki.Generate(cluster.ResolvePath(cluster.SecretsDirectory), nil))
	require.NoError(t, cluster.Write(filepath.Join(cluster.Directory, config.FileName)))
	return cluster
}

// ChooseAddress returns a loopback address that, on Linux, other tests are unlikely to use.
func ChooseAddress() netip.Addr {
	if runtime.GOOS != "linux" {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.AddrFrom4([4]byte{127, 250, byte(rand.N(256)), byte(1 + rand.N(254))})
}

// NewEnvironment returns the environment of a node, with an emulated network that
// starts without faults. A node that is not a controller is in the first zone.
func NewEnvironment(t testing.TB, cluster *config.Cluster, role pki.Role, name string) *node.Environment {
	t.Helper()
	identity := node.Identity{Role: role, Name: name, Zone: cluster.Zones[0].Name, Address: ChooseAddress()}
	if controller, _ := cluster.FindStoreMember(name); controller != nil {
		identity.Zone, identity.Address = controller.Zone, netip.MustParseAddrPort(controller.Address).Addr()
	} else if controller, zone := cluster.FindZoneController(name); controller != nil {
		identity.Zone, identity.Address = zone.Name, netip.MustParseAddrPort(controller.Address).Addr()
	}
	environment, err := node.NewEnvironment(identity, cluster, clusternet.NewEmulation(clusternet.Conditions{}), slog.New(slog.NewTextHandler(t.Output(), nil)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, environment.Close()) })
	return environment
}

// StartTask calls run in a goroutine. The returned function, which also runs when
// the test ends, cancels its context and expects it to return nil.
func StartTask(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}
