package forwarder

import (
	"cmp"
	"math"
	"net/netip"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
	"github.com/galewood-learning/galemeet/internal/turn"
)

// Lease is the part of engine.Host that the node's membership implements.
type Lease interface {
	HoldsLease() bool
	ReportFailedPath(path lease.Path)
}

// CoreOptions has everything through which a Core reaches its machine and its cluster.
type CoreOptions struct {
	System  system.System
	Cluster *config.Cluster
	Lease   Lease
	// MediaSockets has one socket per event loop.
	MediaSockets      []udp.Socket
	SendRelayDatagram func(datagram []byte, destination netip.AddrPort)
	ClusterKey        []byte
	PublicAddresses   []netip.Addr
	TCPPort           uint16

	// CostFactor is that of budget.Options. The default is 1.
	CostFactor float64
	// InterfaceKbps, unless zero, is the egress limit if the cluster file has none.
	InterfaceKbps int64
	// ReadCoreCount returns the CPU time per second that the process may use. The default is one core per loop.
	ReadCoreCount func() float64

	// These are the fields of engine.Config.
	Certificate        *dtls.Certificate
	StartHandshake     dtls.StartFunc
	Cores              []int
	Providers          engine.ProviderExchange
	OnOverload         func()
	FindBridgedClient  func(origin netip.AddrPort) (netip.Addr, bool)
	OnPanic            panics.Handler
	CloseBridgedClient func(origin netip.AddrPort)
}

// Core is a forwarder without I/O of its own: admission, the meetings, the relays and the event loops.
// Run connects it to the machine, and the simulator to virtual time.
type Core struct {
	// Loops are run by the caller.
	Loops       []*engine.Loop
	relays      *relaySocket
	registry    *registry
	streamCount atomic.Uint64
	onPanic     panics.Handler
}

// NewCore returns a forwarder that has no incarnation yet.
func NewCore(options CoreOptions) *Core {
	settings := options.Cluster.Forwarder
	limitKbps := cmp.Or(int64(math.Ceil(settings.EgressLimitMbps*1000)), options.InterfaceKbps)
	if options.ReadCoreCount == nil {
		options.ReadCoreCount = func() float64 { return math.Inf(1) }
	}
	capacity := budget.New(budget.Options{
		LoopCount: len(options.MediaSockets), CoreCount: options.ReadCoreCount(), CostFactor: cmp.Or(options.CostFactor, 1),
		EgressKbps: limitKbps, FailoverReserve: options.Cluster.Placement.FailoverReserve,
	})
	c := &Core{relays: newRelaySocket(options.SendRelayDatagram, options.ClusterKey, options.Lease), onPanic: options.OnPanic}
	loopConfig := engine.Config{
		System:             options.System,
		Host:               c.relays,
		Certificate:        options.Certificate,
		StartHandshake:     options.StartHandshake,
		Egress:             overload.NewEgressLimiter(uint64(limitKbps)),
		Cores:              options.Cores,
		MaxPaddingShare:    settings.MaxPaddingShare,
		OnOverload:         options.OnOverload,
		FindBridgedClient:  options.FindBridgedClient,
		TURNAddressKey:     turn.DeriveAddressKey(options.ClusterKey),
		OnPanic:            options.OnPanic,
		CloseBridgedClient: options.CloseBridgedClient,
	}
	if !settings.DisableProviderGroups {
		loopConfig.Providers = options.Providers
	}
	c.Loops = engine.NewLoops(loopConfig, options.MediaSockets)
	c.registry = newRegistry(registryConfig{
		system:          options.System,
		loops:           c.Loops,
		relays:          c.relays,
		fingerprint:     options.Certificate.Fingerprint,
		publicAddresses: options.PublicAddresses,
		tcpPort:         options.TCPPort,
		budget:          capacity,
		readCoreCount:   options.ReadCoreCount,
	})
	return c
}

// BuildRegistration returns what the forwarder tells the global leader about itself.
func (c *Core) BuildRegistration(name, zone, controlAddress, relayAddress string) *clusterpb.Node {
	return &clusterpb.Node{
		Role:           clusterpb.NodeRole_NODE_ROLE_FORWARDER,
		Name:           name,
		Zone:           zone,
		ControlAddress: controlAddress,
		RelayAddress:   relayAddress,
		CapacityKbps:   c.registry.getCapacityKbps(),
	}
}

// StartIncarnation accepts the commands for incarnation.
func (c *Core) StartIncarnation(incarnation uint64) { c.registry.startIncarnation(incarnation) }

// StartDraining marks the following load reports.
func (c *Core) StartDraining() { c.registry.startDraining() }

// CountMeetings returns the number of meetings that the forwarder serves.
func (c *Core) CountMeetings() int { return c.registry.countMeetings() }

// CollectLoad measures the load since the last call.
func (c *Core) CollectLoad() *clusterpb.ForwarderLoad {
	return c.registry.collectLoad(c.registry.system.ReadWallClock())
}

// HasProgress reports whether every loop runs on schedule.
func (c *Core) HasProgress() bool {
	for _, loop := range c.Loops {
		if !loop.HasProgress() {
			return false
		}
	}
	return true
}

// HandleRelayDatagram handles a datagram of the relay socket, which it modifies.
func (c *Core) HandleRelayDatagram(datagram []byte) { c.relays.handleDatagram(datagram) }

// ControlStream is the forwarder's end of one gateway's stream.
type ControlStream struct {
	registry *registry
	queue    *eventQueue
}

// OpenStream accepts a stream. onEvent is called when TakeEvents has something new, and must not block.
func (c *Core) OpenStream(onEvent func()) ControlStream {
	return ControlStream{c.registry, &eventQueue{streamNumber: c.streamCount.Add(1), onEvent: onEvent}}
}

// ExecuteCommand returns false if a newer stream of the same owner has replaced this one.
func (s ControlStream) ExecuteCommand(command *clusterpb.Command) bool {
	return s.registry.executeCommand(command, s.queue)
}

// TakeEvents removes the next batch of events. It returns false if the stream has overflowed.
func (s ControlStream) TakeEvents() ([]*clusterpb.Event, bool) { return s.queue.takeEvents() }

// Close discards all further events.
func (s ControlStream) Close() { s.queue.close() }

// CountTransports returns the number of admissions that a meeting has here.
func (c *Core) CountTransports(meetingID string) int {
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	if m := c.registry.meetings[meetingID]; m != nil {
		return len(m.transports)
	}
	return 0
}
