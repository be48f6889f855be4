// Package membership keeps a forwarder or gateway in the cluster. It registers
// the node with the global leader, holds its node lease, sends its load reports
// and failed paths to the zone controllers, and registers again after a fence.
package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	// The interval between registration attempts doubles from the first value to
	// the second, so that a fleet that starts before the store does not flood it.
	minRegistrationRetryInterval = 50 * time.Millisecond
	maxRegistrationRetryInterval = time.Second
	// registrationWarningDelay keeps a normal cluster start out of the log.
	registrationWarningDelay = 5 * time.Second
	// stableIncarnationDuration is the lifetime of an incarnation after which earlier fences are not recent.
	stableIncarnationDuration = 15 * time.Minute
)

// EventKind is a change of a node's membership.
type EventKind string

// Each incarnation's events are Registered, any alternation of Acquired and
// Expired, and Fenced. Expired precedes Fenced if the lease was held.
const (
	// Registered announces a new incarnation, which holds no lease yet.
	Registered EventKind = "registered"
	// Acquired announces the first grant, or the resumption after Expired.
	Acquired EventKind = "acquired"
	// Expired follows the lease's expiry by up to one renewal interval.
	Expired EventKind = "expired"
	// Fenced ends the incarnation. The node must drop the state of all meetings
	// before OnEvent returns, because the next lease would validate it again.
	Fenced EventKind = "fenced"
)

// Event is the argument of Options.OnEvent.
type Event struct {
	Kind        EventKind
	Incarnation uint64
}

// Options configures a Membership. The callbacks are optional. CollectLoad and
// OnEvent run on the goroutine of Run, and do not delay the lease's renewal.
type Options struct {
	// Registration describes the node. Its RequestId is ignored.
	Registration *clusterpb.RegisterNodeRequest
	// HasProgress is called before each renewal, which is skipped if it returns
	// false. It must not block.
	HasProgress func() bool
	// CollectLoad is called every LoadReportInterval while the lease is held.
	CollectLoad func() *clusterpb.LoadReport
	OnEvent     func(Event)
	// RelaySocket must not block. A gateway has none.
	RelaySocket leasewire.Socket
}

// Membership is one process's registration and lease. Its methods are safe for
// concurrent use.
type Membership struct {
	environment  *node.Environment
	options      Options
	settings     atomic.Pointer[leaseSettings]
	eventCounter *prometheus.CounterVec

	// expiry is the holder's expiry, or zero without a holder.
	expiry      atomic.Int64
	incarnation atomic.Uint64
	// partitionExpiry is the result of lease.Holder.GetPartitionExpiry.
	partitionExpiry atomic.Int64
	// failedPaths has, as its keys, the lease.Path values for the next renewals.
	failedPaths        sync.Map
	loadReportRequests chan struct{}

	witness witness

	// Run sets these.
	receiver                  *leasewire.Receiver
	requestSender, loadSender *leasewire.Sender
}

// New returns the membership of the process of environment. Run starts it.
func New(environment *node.Environment, options Options) *Membership {
	metrics := promauto.With(environment.Metrics)
	membership := &Membership{
		environment:        environment,
		options:            options,
		loadReportRequests: make(chan struct{}, 1),
		witness: witness{
			voter: lease.NewWitness(clock.ReadBootTime(), environment.Name),
			codec: lease.NewCodec(environment.Secrets.ClusterKey), sender: leasewire.NewSender(environment, options.RelaySocket),
		},
		eventCounter: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "galemeet_lease_events_total", Help: "Registrations, acquisitions, expiries and fences of this node's lease.",
		}, []string{"kind"}),
	}
	membership.updateSettings()
	return membership
}

func (m *Membership) isGateway() bool {
	return m.options.Registration.GetNode().GetRole() == clusterpb.NodeRole_NODE_ROLE_GATEWAY
}

// HoldsLease reports whether the node may act. Call it after the contents of a
// batch are final, immediately before the system call that sends it.
func (m *Membership) HoldsLease() bool { return m.HoldsLeaseAt(clock.ReadBootTime()) }

// HoldsLeaseAt is HoldsLease for a caller that has just read clock.ReadBootTime.
func (m *Membership) HoldsLeaseAt(now time.Duration) bool { return int64(now) < m.expiry.Load() }

// IsZonePartitioned reports whether the zone's controllers still grant, but do not reach the other zones or their global leader.
func (m *Membership) IsZonePartitioned() bool {
	return int64(clock.ReadBootTime()) < m.partitionExpiry.Load()
}

// GetIncarnation returns the current incarnation, or zero while there is none.
func (m *Membership) GetIncarnation() uint64 { return m.incarnation.Load() }

// ReportFailedPath tells the global leader that path fails. Only a report that is repeated for seconds has an effect.
func (m *Membership) ReportFailedPath(path lease.Path) { m.failedPaths.LoadOrStore(path, nil) }

// takeFailedPaths returns the paths for one renewal. The others wait for the next.
func (m *Membership) takeFailedPaths() (paths []lease.Path) {
	for key := range m.failedPaths.Range {
		path, _ := key.(lease.Path)
		paths = append(paths, path)
	}
	slices.SortFunc(paths, func(a, b lease.Path) int { return cmp.Compare(b.Kind, a.Kind) })
	paths = paths[:min(len(paths), lease.MaxFailedPathCount)]
	for _, path := range paths {
		m.failedPaths.Delete(path)
	}
	return paths
}

// RequestLoadReport sends a load report soon. It does not block.
func (m *Membership) RequestLoadReport() {
	select {
	case m.loadReportRequests <- struct{}{}:
	default:
	}
}

// Run keeps the node registered and leased until ctx is canceled, and then
// returns nil. It fails if the global leader rejects the registration.
func (m *Membership) Run(ctx context.Context) error {
	if runtime.GOOS == "linux" {
		// The leader takes a registration for proof that the previous process with that name and address has ended.
		identity := sha256.Sum256(fmt.Append(nil, m.environment.Secrets.ClusterKey, m.environment.Identity))
		lock, err := net.Listen("unix", fmt.Sprintf("@galemeet-%x", identity))
		if err != nil {
			return fmt.Errorf("lock the name %q at %v, which fails if such a %s already runs: %w", m.environment.Name, m.environment.Address, m.environment.Role, err)
		}
		defer lock.Close()
	}
	socket, err := m.environment.Network.ListenPolled(0)
	if err != nil {
		return fmt.Errorf("open the lease socket: %w", err)
	}
	defer socket.Close()
	m.receiver = leasewire.NewReceiver(m.environment, socket)
	m.requestSender, m.loadSender = leasewire.NewSender(m.environment, socket), leasewire.NewSender(m.environment, socket)
	for fenceCount := uint32(0); ; fenceCount++ {
		request := &clusterpb.RegisterNodeRequest{Node: proto.CloneOf(m.options.Registration.GetNode()), RequestId: rand.Text(), RecentFenceCount: fenceCount}
		request.Node.Version = m.environment.Version
		incarnation, err := m.registerNode(ctx, request)
		if incarnation == 0 {
			return err
		}
		startTime := time.Now()
		if m.runSession(ctx, request, incarnation); time.Since(startTime) > stableIncarnationDuration {
			fenceCount = 0
		}
	}
}

// registerNode returns a new incarnation. It returns zero and no error if ctx is canceled.
func (m *Membership) registerNode(ctx context.Context, request *clusterpb.RegisterNodeRequest) (uint64, error) {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reporter.Go(func() { m.reportUnreachableLeader(ctx) })
	client := clusterpb.NewGlobalControllerClient(m.environment.GlobalLeader)
	retryInterval, warningTime := minRegistrationRetryInterval, time.Now().Add(registrationWarningDelay)
	for ctx.Err() == nil {
		response, err := client.RegisterNode(ctx, request)
		switch code := status.Code(err); {
		case code == codes.OK:
			return response.GetIncarnation(), nil
		case code == codes.InvalidArgument || code == codes.PermissionDenied:
			return 0, fmt.Errorf("register node %q: %w", m.environment.Name, err)
		case time.Now().After(warningTime):
			m.environment.Logger.Warn("registration failed; retrying", "error", errors.Join(err, m.environment.DiscoverTopology(ctx)))
			warningTime = time.Now().Add(registrationWarningDelay)
		}
		m.environment.SetStatus(node.Status{Reason: "registration failed: " + status.Convert(err).Message()})
		clock.Sleep(ctx, retryInterval/2+mathrand.N(retryInterval/2))
		retryInterval = min(2*retryInterval, maxRegistrationRetryInterval)
	}
	return 0, nil
}

// reportUnreachableLeader reports through the zone controllers until ctx is canceled, which the end of a registration does.
func (m *Membership) reportUnreachableLeader(ctx context.Context) {
	report := lease.Message{Type: lease.NodeRequest, Zone: m.environment.Zone, Session: lease.UnregisteredSession, FailedPaths: []lease.Path{{Kind: lease.PathLeaderOnly}}}
	for clock.Sleep(ctx, maxRegistrationRetryInterval) {
		if m.environment.GlobalLeader.ReachesFollower() {
			m.requestSender.SendMessage(report, m.settings.Load().voterAddresses...)
		}
	}
}
