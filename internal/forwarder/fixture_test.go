package forwarder

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	testTimeout   = 25 * time.Second
	testMeetingID = "biology"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 5*time.Millisecond, description)
}

// testForwarder is a forwarder on loopback sockets whose lease and gateway the test controls.
type testForwarder struct {
	t             *testing.T
	registry      *registry
	node          *clusterpb.Node
	queue         *eventQueue
	isUnleased    atomic.Bool
	hasFailedPath atomic.Bool
	epochs        epochs

	mutex         sync.Mutex
	events        []*clusterpb.Event
	lastRequestID uint64
}

func (f *testForwarder) HoldsLease() bool { return !f.isUnleased.Load() }

func (f *testForwarder) ReportFailedPath(lease.Path) { f.hasFailedPath.Store(true) }

func startTestForwarder(t *testing.T, incarnation uint64, loopCount int, limitKbps uint64) *testForwarder {
	t.Helper()
	return startConfiguredForwarder(t, incarnation, Options{LoopCount: loopCount, MediaAddress: loopback, PublicAddresses: []netip.Addr{loopback}}, limitKbps)
}

func startConfiguredForwarder(t *testing.T, incarnation uint64, options Options, limitKbps uint64) *testForwarder {
	t.Helper()
	certificate, err := dtls.GenerateCertificate()
	require.NoError(t, err)
	sockets, err := openMediaSockets(options, false)
	require.NoError(t, err)
	datagrams, err := clusternet.New(loopback, nil, nil).ListenDatagrams(0)
	require.NoError(t, err)

	f := &testForwarder{t: t, queue: newEventQueue(2), epochs: epochs{assignment: 10, owner: 10}}
	f.node = &clusterpb.Node{Incarnation: incarnation, RelayAddress: datagrams.GetAddress().String()}
	cluster := config.NewCluster()
	cluster.Forwarder.EgressLimitMbps, cluster.Placement.FailoverReserve = float64(limitKbps)/1000, 0.1
	core := NewCore(CoreOptions{
		System: system.Real{}, Cluster: cluster, Lease: f, MediaSockets: sockets, SendRelayDatagram: datagrams.Send,
		ClusterKey: []byte("cluster key"), PublicAddresses: options.PublicAddresses, TCPPort: 443, Certificate: certificate,
	})
	f.registry = core.registry
	f.registry.startIncarnation(incarnation)

	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, loop := range core.Loops {
		group.Go(func() { _ = loop.Run(ctx) })
	}
	group.Go(func() { core.relays.receiveDatagrams(datagrams, func([]byte, netip.AddrPort) {}) })
	t.Cleanup(func() {
		cancel()
		require.NoError(t, datagrams.Close())
		group.Wait()
		closeSockets(t, sockets...)
	})
	return f
}

func newEventQueue(streamNumber uint64) *eventQueue {
	return &eventQueue{streamNumber: streamNumber, onEvent: func() {}}
}

func closeSockets(t *testing.T, sockets ...udp.Socket) {
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
}

// findLastEvent returns the newest event that matches, or nil.
func (f *testForwarder) findLastEvent(matches func(*clusterpb.Event) bool) *clusterpb.Event {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	events, _ := f.queue.takeEvents()
	f.events = append(f.events, events...)
	for index := len(f.events) - 1; index >= 0; index-- {
		if matches(f.events[index]) {
			return f.events[index]
		}
	}
	return nil
}

// execute sends a command with the forwarder's current epochs and waits for its answer.
func (f *testForwarder) execute(command *clusterpb.Command) (answer *clusterpb.Event) {
	f.t.Helper()
	f.lastRequestID++
	command.MeetingId, command.RequestId, command.ForwarderIncarnation = testMeetingID, f.lastRequestID, f.node.Incarnation
	command.Epoch, command.OwnerEpoch = f.epochs.assignment, f.epochs.owner
	f.registry.executeCommand(command, f.queue)
	waitUntil(f.t, "the command is answered", func() bool {
		answer = f.findLastEvent(func(event *clusterpb.Event) bool { return event.RequestId == command.RequestId })
		return answer != nil
	})
	return answer
}

func (f *testForwarder) executeSync(sync *clusterpb.SyncMeeting) *clusterpb.Event {
	f.t.Helper()
	if sync.Assignment == nil {
		sync.Assignment = &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: f.node}}}
	}
	return f.execute(&clusterpb.Command{Kind: &clusterpb.Command_SyncMeeting{SyncMeeting: sync}})
}

func (f *testForwarder) executeAdmit(admit *clusterpb.Admit) *clusterpb.Event {
	f.t.Helper()
	return f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Admit{Admit: admit}})
}

func (f *testForwarder) executeCommit(key *clusterpb.TransportKey) *clusterpb.Event {
	f.t.Helper()
	return f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Commit{Commit: key}})
}

func (f *testForwarder) executeClose() *clusterpb.Event {
	f.t.Helper()
	return f.execute(&clusterpb.Command{Kind: &clusterpb.Command_CloseMeeting{CloseMeeting: &clusterpb.CloseMeeting{}}})
}

// reserve admits a member without media that watches one tile at the top layer.
func (f *testForwarder) reserve(memberIndex uint32, class clusterpb.AdmissionClass) *clusterpb.Event {
	f.t.Helper()
	return f.executeAdmit(&clusterpb.Admit{Transport: &clusterpb.TransportKey{MemberIndex: memberIndex}, AdmissionClass: class, SlotLayers: []uint32{2}})
}

// syncAll gives every forwarder an assignment of all of them, with the clients as publishers.
func syncAll(forwarders []*testForwarder, publishers ...*testClient) {
	sync := &clusterpb.SyncMeeting{Assignment: &clusterpb.Assignment{}}
	for _, f := range forwarders {
		sync.Assignment.Forwarders = append(sync.Assignment.Forwarders, &clusterpb.AssignedForwarder{Node: f.node})
	}
	for _, c := range publishers {
		sync.Publishers = append(sync.Publishers, &clusterpb.Publisher{
			Transport: c.key, ForwarderIncarnation: c.forwarder.node.Incarnation, Microphone: true, Camera: true,
		})
	}
	for _, f := range forwarders {
		require.Nil(f.t, f.executeSync(sync).GetRefusal())
	}
}
