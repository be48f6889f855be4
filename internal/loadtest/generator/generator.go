package generator

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/system"
)

const (
	// mediaGracePeriod lets the pictures that were captured at the end of the plan arrive.
	mediaGracePeriod = 600 * time.Millisecond
	// JoinGracePeriod lets a join that started at the end of the plan finish.
	JoinGracePeriod = 5 * time.Second
)

// Part selects one of Count parts. The zero value selects everything.
type Part struct{ Index, Count int }

func (p Part) getCount() int { return max(1, p.Count) }

// Settings are the options that a coordinator can send to a worker process.
type Settings struct {
	// Shard selects whole meetings, for generators on separate machines.
	Shard Part
	// Worker selects participants within the shard, for processes on one machine.
	Worker Part
	// LoopCount is the number of event loops. All workers of a shard have the same number.
	LoopCount int
	// GatewayURLs has the base URLs of each zone's gateways. Clients start in their meeting's origin zone.
	GatewayURLs map[string][]string
	// MeetingIDPrefix separates the meetings of several runs on one cluster.
	MeetingIDPrefix string
	// PinnedZone, if set, is the zone in which every meeting must start.
	PinnedZone string
	// IsLoopback means that the cluster runs on this machine. On Linux each client then uses its
	// planned 127.x address on shared sockets. Otherwise each client has a socket of its own.
	IsLoopback bool
	// ReceivesSegmented makes the generator split the forwarders' messages in place of the kernel. It is for the
	// network path veth only: on loopback, it would relieve the forwarders (journal/veth-path.md).
	ReceivesSegmented bool
	// ForwarderNames lists the forwarders whose egress limit is emulated, equally for all workers.
	ForwarderNames []string
	// SharedMemoryPath names the file through which several workers share their queues.
	SharedMemoryPath string
	// HistoryDirectory receives one file per loop. If it is empty, nothing is recorded.
	HistoryDirectory string
}

// UsesSharedSockets reports whether each client has its planned 127.x address in place of its own socket.
func (s Settings) UsesSharedSockets() bool { return s.IsLoopback && hasLoopbackRange }

// Options configures New.
type Options struct {
	Settings
	Plan    *scenario.Plan
	Keyring *auth.Keyring
	// RootCAs verifies the gateways. Nil selects the system's roots.
	RootCAs *x509.CertPool
	// OnPicture, if set, is called on a loop for each decodable picture.
	OnPicture func()
	// Virtual, if set, replaces Keyring, the clock and the sockets of a loopback run. See StartVirtual.
	Virtual VirtualCluster
}

// UsesSharedSockets is always true in the simulator.
func (o *Options) UsesSharedSockets() bool { return o.Virtual != nil || o.Settings.UsesSharedSockets() }

// Generator runs one worker's participants, once.
type Generator struct {
	options   Options
	system    system.System
	tlsConfig *tls.Config
	queues    *sharedQueues
	loops     []*loop
	// start is time 0 of the plan. It has a monotonic reading.
	start time.Time
	// virtualStart replaces start in the simulator.
	virtualStart time.Duration
	// lifetime ends when Run returns.
	lifetime context.Context
}

// New opens the sockets and history files. The caller must call Run, which releases them.
func New(options Options) (*Generator, error) {
	if len(options.GatewayURLs) == 0 {
		return nil, errors.New("generator: Options.GatewayURLs is empty")
	}
	queues, err := newSharedQueues(options)
	if err != nil {
		return nil, err
	}
	g := &Generator{options: options, queues: queues, tlsConfig: &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS13}}
	g.system = cmp.Or[system.System](options.Virtual, system.Real{})
	loopCount := max(1, options.LoopCount)
	groups := distributeParticipants(ListParticipants(options.Plan, options.Shard), options.Worker.getCount()*loopCount)
	for index, participants := range groups[options.Worker.Index*loopCount:][:loopCount] {
		loop, err := newLoop(g, fmt.Sprintf("shard-%d%s%d-loop-%d", options.Shard.Index, history.WorkerNameSeparator, options.Worker.Index, index), participants)
		if err != nil {
			return nil, errors.Join(err, g.releaseResources())
		}
		g.loops = append(g.loops, loop)
	}
	return g, nil
}

// Run executes the plan with start as its time 0, until the plan ends or ctx does.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.start, g.lifetime = AddMonotonicReading(start), ctx
	var group sync.WaitGroup
	for _, loop := range g.loops {
		group.Go(func() { loop.run(ctx) })
	}
	group.Wait()
	return g.releaseResources()
}

// AddMonotonicReading returns a time equal to wallTime that later changes of the wall clock do not move.
func AddMonotonicReading(wallTime time.Time) time.Time {
	// A thread that is preempted between the two clock reads of time.Now would shift the result.
	const maxReadDuration = 20 * time.Microsecond
	for {
		before, now := time.Now(), time.Now()
		if time.Since(before) < maxReadDuration {
			return now.Add(wallTime.Sub(now))
		}
	}
}

func (g *Generator) readClock() time.Duration {
	if g.options.Virtual != nil {
		return g.system.ReadClock() - g.virtualStart
	}
	return time.Since(g.start)
}

func (g *Generator) releaseResources() error {
	var errs []error
	for _, loop := range g.loops {
		errs = append(errs, loop.releaseResources())
	}
	return errors.Join(append(errs, g.queues.unmap())...)
}

// CollectStatus returns the current counts of all loops. It is safe for concurrent use.
func (g *Generator) CollectStatus() Status {
	var total Status
	for _, loop := range g.loops {
		loop.statusMutex.Lock()
		total.Add(loop.status)
		loop.statusMutex.Unlock()
	}
	return total
}
