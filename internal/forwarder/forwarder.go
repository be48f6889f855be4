// Package forwarder runs the forwarder role. It connects the gateways' control
// streams, the node lease and the relay socket to the event loops of package engine.
package forwarder

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/machine"
	"github.com/galewood-learning/galemeet/internal/hugepages"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/providerexchange"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/turn/directory"
)

const (
	// loopHeapBytes is the heap of a full loop.
	loopHeapBytes = 192 << 20
	// maxHugePageLoopCount keeps the advised address range within the kernel's overcommit limit.
	maxHugePageLoopCount = 10
)

// Options are the settings of one forwarder process. A port of zero selects a free one.
type Options struct {
	ControlPort uint16
	RelayPort   uint16
	// TCPPort serves clients whose network blocks UDP.
	TCPPort uint16
	// UsesDefaultTCPPort replaces TCPPort by one that suits PublicAddresses.
	UsesDefaultTCPPort bool
	// MediaPort is the UDP port of the first event loop. Each further loop takes the next one that browsers accept.
	MediaPort uint16
	// MediaAddress is the local address of the media sockets. The default is the node's address.
	MediaAddress netip.Addr
	// PublicAddresses are the addresses that clients send media to. The default is MediaAddress.
	PublicAddresses []netip.Addr
	// LoopCount is the number of event loops. The default is GOMAXPROCS.
	LoopCount int
	// DrainTimeout bounds the wait for the meetings to move after SIGTERM.
	DrainTimeout time.Duration
}

// forwarder is the state of one process.
type forwarder struct {
	*membership.Membership
	*Core
	environment *node.Environment
	providers   *providerexchange.Client
	relief      reliefRequester
	collections collectionDeferrer
}

// Run serves until ctx is canceled and the meetings have moved away, or until a socket fails.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	if err := options.applyDefaults(environment.Address); err != nil {
		return err
	}
	if options.LoopCount > 1 || len(engine.ListPermittedCores()) == 1 {
		// Huge pages save 3% of the CPU, and most page faults of a failover. Forwarders
		// with one loop that share their cores are many, and need the memory instead.
		hugepages.AdviseHeap(min(options.LoopCount, maxHugePageLoopCount) * loopHeapBytes)
	}
	var sockets ports
	defer sockets.close()
	certificate, err := dtls.GenerateCertificate()
	if err == nil {
		err = sockets.open(environment, options)
	}
	if err != nil {
		return err
	}
	providers, err := providerexchange.NewClient(environment)
	if err != nil {
		return err
	}
	costFactor, err := machine.MeasureCostFactor(environment.Address, environment.Config.Forwarder.DisableSegmentation)
	if err != nil {
		return fmt.Errorf("measure the cost of sending: %w", err)
	}
	return newForwarder(environment, options, certificate, &sockets, providers, costFactor).serve(ctx, &sockets, options)
}

func newForwarder(
	environment *node.Environment, options Options, certificate *dtls.Certificate, sockets *ports, providers *providerexchange.Client, costFactor float64,
) *forwarder {
	root, egressAddress := os.DirFS("/"), options.MediaAddress
	if egressAddress.IsUnspecified() {
		egressAddress = environment.Address
	}
	f := &forwarder{environment: environment, providers: providers, collections: make(collectionDeferrer)}
	f.Core = NewCore(CoreOptions{
		System:             system.Real{},
		Cluster:            environment.Config,
		Lease:              f,
		MediaSockets:       sockets.media,
		SendRelayDatagram:  sockets.relay.Send,
		ClusterKey:         environment.Secrets.ClusterKey,
		PublicAddresses:    options.PublicAddresses,
		TCPPort:            sockets.bridge.GetAddress().Port(),
		CostFactor:         costFactor,
		InterfaceKbps:      machine.ReadInterfaceKbps(root, egressAddress),
		ReadCoreCount:      func() float64 { return min(machine.ReadCPUQuota(root), float64(runtime.NumCPU())) },
		Certificate:        certificate,
		Cores:              engine.ListPermittedCores(),
		Providers:          providers,
		OnOverload:         f.handleOverload,
		OnPanic:            panics.NewHandler(environment.Logger, environment.Metrics),
		FindBridgedClient:  sockets.bridge.FindClient,
		CloseBridgedClient: sockets.bridge.CloseClient,
	})
	f.createMembership(sockets)
	environment.SetReadinessCheck(f.registry.checkReachability)
	environment.Metrics.MustRegister(&metricsCollector{f.Loops, f.registry, sockets.bridge})
	return f
}

func (f *forwarder) serve(ctx context.Context, sockets *ports, options Options) error {
	// The node keeps serving while it drains, so its goroutines outlive ctx.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serveContext := errgroup.WithContext(serveContext)
	for _, loop := range f.Loops {
		group.Go(func() error { return loop.Run(serveContext) })
	}
	server := f.environment.Network.NewServer(pki.RoleGateway)
	clusterpb.RegisterForwarderServer(server, &controlServer{core: f.Core})
	group.Go(func() error { return server.Serve(sockets.control) })
	group.Go(func() error { f.relays.receiveDatagrams(sockets.relay, f.HandleWitnessDatagram); return nil })
	group.Go(func() error { f.relief.run(serveContext, f.environment.GlobalLeader); return nil })
	group.Go(func() error { f.collections.run(serveContext); return nil })
	group.Go(func() error { f.providers.Run(serveContext); return nil })
	group.Go(func() error { sockets.bridge.Run(serveContext); return nil })
	group.Go(func() error {
		leader := clusterpb.NewMediaDirectoryClient(f.environment.GlobalLeader)
		directory.AnnounceForwarder(serveContext, leader, sockets.describeEndpoint(f.environment.Name, options.PublicAddresses))
		return nil
	})
	group.Go(func() error { return f.Run(serveContext) })

	select {
	case <-ctx.Done():
		f.drainMeetings(serveContext, options.DrainTimeout)
	case <-serveContext.Done():
	}
	f.registry.stop()
	stopServing()
	server.Stop()
	_ = sockets.relay.Close()
	return ignoreServerStopped(group.Wait())
}

func (o *Options) applyDefaults(nodeAddress netip.Addr) error {
	if o.LoopCount == 0 {
		o.LoopCount = runtime.GOMAXPROCS(0)
	}
	if o.LoopCount < 0 || o.LoopCount > math.MaxUint16 || len(o.listMediaPorts()) < o.LoopCount {
		return fmt.Errorf("%d event loops do not fit the ports from media port %d", o.LoopCount, o.MediaPort)
	}
	if !o.MediaAddress.IsValid() {
		o.MediaAddress = nodeAddress
	}
	if len(o.PublicAddresses) == 0 && o.MediaAddress.IsUnspecified() {
		return fmt.Errorf("the media address %s needs a public address for clients", o.MediaAddress)
	}
	if len(o.PublicAddresses) == 0 {
		o.PublicAddresses = []netip.Addr{o.MediaAddress}
	}
	return o.selectTCPPort()
}
