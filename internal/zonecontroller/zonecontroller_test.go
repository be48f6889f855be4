package zonecontroller

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	testTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

// testZone runs three zone controllers, a failover driver over a store in memory,
// and one forwarder's membership, all on real sockets.
type testZone struct {
	clusterpb.UnimplementedGlobalControllerServer
	t       *testing.T
	cluster *config.Cluster
	driver  *failover.Driver

	controllers     [lease.ControllersPerZone]*node.Environment
	stopControllers [lease.ControllersPerZone]func()
	stopLeader      func()
	forwarder       *node.Environment
	member          *membership.Membership
	isStalled       atomic.Bool

	mutex    sync.Mutex
	snapshot failover.Snapshot
	events   []membership.Event
	expired  []uint64
	loads    []*clusterpb.NodeLoad
	// recentFenceCount is that of the latest registration.
	recentFenceCount uint32
}

func startTestZone(t *testing.T) *testZone {
	t.Parallel()
	z := &testZone{t: t, cluster: nodetest.NewCluster(t, 3, "north"), snapshot: failover.Snapshot{Version: 1}}
	z.cluster.Lease.NodeDuration = 2 * time.Second
	for index := range z.controllers {
		z.startController(index)
	}
	z.startLeader()
	z.forwarder = nodetest.NewEnvironment(t, z.cluster, pki.RoleForwarder, "forwarder")
	z.member = membership.New(z.forwarder, membership.Options{
		Registration: &clusterpb.RegisterNodeRequest{Node: &clusterpb.Node{Zone: "north"}},
		HasProgress:  func() bool { return !z.isStalled.Load() },
		CollectLoad: func() *clusterpb.LoadReport {
			// The report needs several datagrams.
			return &clusterpb.LoadReport{Forwarder: &clusterpb.ForwarderLoad{Meetings: slices.Repeat([]*clusterpb.MeetingLoad{{MeetingId: "meeting"}}, 500)}}
		},
		OnEvent: func(event membership.Event) { z.update(func() { z.events = append(z.events, event) }) },
	})
	nodetest.StartTask(t, z.member.Run)
	z.waitUntil(func() bool { return len(z.events) == 2 })
	return z
}

func (z *testZone) startController(index int) {
	environment := nodetest.NewEnvironment(z.t, z.cluster, pki.RoleZoneController, z.cluster.Zones[0].Controllers[index].Name)
	z.controllers[index] = environment
	z.stopControllers[index] = nodetest.StartTask(z.t, func(ctx context.Context) error { return Run(ctx, environment, Options{}) })
}

func (z *testZone) startLeader() {
	environment := nodetest.NewEnvironment(z.t, z.cluster, pki.RoleGlobalController, "global-0")
	z.driver = failover.NewDriver(environment, z, failover.Callbacks{
		OnAwaitingLeaseExpiry: func([]uint64) {},
		OnQuarantined:         func(map[string]bool) {},
		OnUnresponsiveNodes:   func(map[uint64]bool) {},
		OnProbeTargets:        func([]uint64) {},
		OnResignation:         func(error) {},
		ListDraining:          func() map[uint64]bool { return nil },
		OnUnavailable:         func(map[uint64]bool) {},
		OnLoad:                func(loads []*clusterpb.NodeLoad) { z.update(func() { z.loads = append(z.loads, loads...) }) },
		OnExpired: func(incarnations []uint64) {
			if z.member.HoldsLease() && slices.Contains(incarnations, z.member.GetIncarnation()) {
				z.t.Errorf("incarnations %v expired while one holds its lease", incarnations)
			}
			z.update(func() { z.expired = append(z.expired, incarnations...) })
		},
	})
	listener, err := environment.Network.Listen(z.cluster.GlobalControllers[0].Address)
	require.NoError(z.t, err)
	server := environment.Network.NewServer(pki.RoleForwarder)
	clusterpb.RegisterGlobalControllerServer(server, z)
	go func() { _ = server.Serve(listener) }()
	z.stopLeader = nodetest.StartTask(z.t, func(ctx context.Context) error {
		defer server.Stop()
		return z.driver.Run(ctx)
	})
}

func (z *testZone) update(change func()) {
	z.mutex.Lock()
	defer z.mutex.Unlock()
	change()
}

func (z *testZone) waitUntil(condition func() bool) {
	z.t.Helper()
	require.Eventually(z.t, func() (isTrue bool) {
		z.update(func() { isTrue = condition() })
		return isTrue
	}, testTimeout, pollInterval)
}

func (z *testZone) requireEvents(expected ...membership.EventKind) {
	z.t.Helper()
	var kinds []membership.EventKind
	z.waitUntil(func() bool {
		kinds = nil
		for _, event := range z.events {
			kinds = append(kinds, event.Kind)
		}
		return len(kinds) >= len(expected)
	})
	require.Equal(z.t, expected, kinds)
}

func (z *testZone) RegisterNode(_ context.Context, request *clusterpb.RegisterNodeRequest) (*clusterpb.RegisterNodeResponse, error) {
	defer z.driver.NotifyRegistryChange()
	z.mutex.Lock()
	defer z.mutex.Unlock()
	z.recentFenceCount = request.RecentFenceCount
	z.snapshot.Version++
	z.snapshot.Members = append(slices.Clone(z.snapshot.Members), failover.Member{Incarnation: z.snapshot.Version, Zone: request.GetNode().GetZone()})
	return &clusterpb.RegisterNodeResponse{Incarnation: z.snapshot.Version}, nil
}

func (z *testZone) ReadSnapshot(ctx context.Context) (failover.Snapshot, error) {
	return z.CommitFence(ctx, failover.Fence{})
}

func (z *testZone) CommitFence(_ context.Context, fence failover.Fence) (failover.Snapshot, error) {
	z.mutex.Lock()
	defer z.mutex.Unlock()
	z.snapshot.Version++
	z.snapshot.Members = slices.Clone(z.snapshot.Members)
	for index, member := range z.snapshot.Members {
		if member.FencedVersion == 0 && slices.Contains(fence.Incarnations, member.Incarnation) {
			z.snapshot.Members[index].FencedVersion = z.snapshot.Version
		}
	}
	return z.snapshot, nil
}

func (z *testZone) setForwarderPath(path clusternet.Path) {
	z.forwarder.Network.Emulation.SetConditions(clusternet.Conditions{Rules: []clusternet.Rule{{Peers: netip.MustParsePrefix("0.0.0.0/0"), Path: path}}})
}

func TestFailedNodeIsFencedAndRegistersAgain(t *testing.T) {
	for name, setFault := range map[string]func(z *testZone, isActive bool){
		"event loop stalls":   func(z *testZone, isActive bool) { z.isStalled.Store(isActive) },
		"inbound partition":   func(z *testZone, isActive bool) { z.setForwarderPath(clusternet.Path{DropInbound: isActive}) },
		"one controller down": func(z *testZone, isActive bool) { z.stopControllers[0](); z.isStalled.Store(isActive) },
	} {
		t.Run(name, func(t *testing.T) {
			z := startTestZone(t)
			incarnation := z.member.GetIncarnation()
			setFault(z, true)
			z.waitUntil(func() bool { return slices.Contains(z.expired, incarnation) })
			setFault(z, false)
			z.requireEvents(membership.Registered, membership.Acquired, membership.Expired, membership.Fenced, membership.Registered, membership.Acquired)
			require.Greater(t, z.member.GetIncarnation(), incarnation)
			z.update(func() { require.EqualValues(t, 1, z.recentFenceCount) })
		})
	}
}

func TestControllersRestartInTurnAndNodeResumesWithoutGlobalLeader(t *testing.T) {
	z := startTestZone(t)
	z.waitUntil(func() bool {
		return z.controllers[0].IsReady() && z.controllers[1].IsReady() && z.controllers[2].IsReady()
	})
	z.stopLeader()
	for index := range z.controllers {
		z.stopControllers[index]()
		z.startController(index)
		z.waitUntil(z.controllers[index].IsReady)
	}
	z.isStalled.Store(true)
	z.requireEvents(membership.Registered, membership.Acquired, membership.Expired)
	z.isStalled.Store(false)
	z.requireEvents(membership.Registered, membership.Acquired, membership.Expired, membership.Acquired)
}

func TestControllerIsNotReadyBeforeItGrantsFullLeases(t *testing.T) {
	z := startTestZone(t)
	z.stopControllers[0]()
	startTime := time.Now()
	z.startController(0)
	z.waitUntil(z.controllers[0].IsReady)
	// The zone lease starts at 1 s and grows by 0.5 s every 0.5 s. A slow machine only delays that.
	require.GreaterOrEqual(t, time.Since(startTime), z.cluster.Lease.NodeDuration-time.Second)
}

func TestLoadReportDelayAppliesToLoadsAndNotToSuspicions(t *testing.T) {
	z := startTestZone(t)
	setDelay := func(delay time.Duration) {
		for _, controller := range z.controllers {
			controller.Network.Emulation.SetConditions(clusternet.Conditions{LoadReportDelay: delay})
		}
	}
	setDelay(300 * time.Millisecond)
	z.waitUntil(func() bool {
		return slices.ContainsFunc(z.loads, func(load *clusterpb.NodeLoad) bool {
			return load.AgeMs >= 300 && len(load.Report.Forwarder.Meetings) == 500
		})
	})
	setDelay(time.Hour)
	z.isStalled.Store(true)
	z.waitUntil(func() bool { return len(z.expired) > 0 })
}

func TestInvalidDatagramIsCountedAndDropped(t *testing.T) {
	z := startTestZone(t)
	connection, err := net.Dial("udp", z.cluster.Zones[0].Controllers[0].Address)
	require.NoError(t, err)
	defer connection.Close()
	z.waitUntil(z.controllers[0].IsReady)
	for _, length := range []int{1, 100, 2 * lease.MaxDatagramBytes} {
		_, err = connection.Write(make([]byte, length))
		require.NoError(t, err)
	}
	z.waitUntil(func() bool {
		return getCounter(z.controllers[0].Metrics, "galemeet_lease_dropped_datagrams_total") == 3
	})
	require.True(t, z.controllers[0].IsReady())
}

func getCounter(registry prometheus.Gatherer, name string) float64 {
	families, _ := registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}
