package membership

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// LoadReportInterval is the interval between a node's load reports.
const LoadReportInterval = 500 * time.Millisecond

// firstLeaseReportTimeout bounds the delay of the first Acquired event. A load report has the same effect as the call.
const firstLeaseReportTimeout = 250 * time.Millisecond

// session is one incarnation. The goroutine of Run calls the node's callbacks, and
// a second one renews the lease. They share no lock, so neither can delay the other.
type session struct {
	membership  *Membership
	incarnation uint64
	// registration is the answered request. It is nil once the first lease has been reported.
	registration *clusterpb.RegisterNodeRequest
	// holder belongs to the renewing goroutine.
	holder *lease.WitnessedHolder
	// permit is one that holder has not applied yet, or nil.
	permit atomic.Pointer[receivedPermit]
	// stateChanged tells Run that isFenced is set or isHolding is outdated.
	stateChanged chan struct{}
	isFenced     atomic.Bool
	// isHolding is the state that the last event announced.
	isHolding atomic.Bool
	// grantedAt has the time of the last request that each voter granted.
	grantedAt [lease.ControllersPerZone]atomic.Int64
	// loadVoterIndex is the controller that got the last load report.
	loadVoterIndex int
}

// runSession holds the lease of incarnation until it is fenced or ctx is canceled.
func (m *Membership) runSession(ctx context.Context, registration *clusterpb.RegisterNodeRequest, incarnation uint64) {
	s := &session{
		membership: m, incarnation: incarnation, registration: registration, stateChanged: make(chan struct{}, 1),
		holder: &lease.WitnessedHolder{Holder: lease.NewNodeHolder(m.environment.Zone, incarnation, m.updateSettings().leaseDuration)},
	}
	m.incarnation.Store(incarnation)
	s.emitEvent(Registered)
	renewalContext, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() { s.renewLease(renewalContext) })
	if !m.isGateway() {
		renewal.Go(func() { s.pollWitnesses(renewalContext) })
	}
	s.announceChanges(ctx)
	stopRenewal()
	renewal.Wait()
	m.expiry.Store(0)
	m.incarnation.Store(0)
	if s.isFenced.Load() {
		s.emitEvent(Fenced)
	}
}

// announceChanges emits events and load reports until the incarnation is fenced or ctx is canceled.
func (s *session) announceChanges(ctx context.Context) {
	ticker := time.NewTicker(LoadReportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.sendLoadReport()
		case <-s.membership.loadReportRequests:
			s.sendLoadReport()
		case <-s.stateChanged:
			// The expiry is zero before isFenced is set, so Expired comes first.
			isFenced := s.isFenced.Load()
			s.announceLease(ctx, s.membership.HoldsLease())
			if isFenced {
				return
			}
		}
	}
}

func (s *session) announceLease(ctx context.Context, isHolding bool) {
	switch wasHolding := s.isHolding.Swap(isHolding); {
	case isHolding && !wasHolding:
		s.reportFirstLease(ctx)
		s.emitEvent(Acquired)
		s.sendLoadReport()
	case !isHolding && wasHolding:
		s.emitEvent(Expired)
	}
}

// reportFirstLease lets the global leader place meetings on the node before that declares itself ready.
func (s *session) reportFirstLease(ctx context.Context) {
	if s.registration == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, firstLeaseReportTimeout)
	defer cancel()
	s.registration.LeasedIncarnation = s.incarnation
	_, _ = clusterpb.NewGlobalControllerClient(s.membership.environment.GlobalLeader).RegisterNode(ctx, s.registration)
	s.registration = nil
}

func (s *session) emitEvent(kind EventKind) {
	m := s.membership
	level := slog.LevelInfo
	if kind == Expired || kind == Fenced {
		level = slog.LevelWarn
	}
	m.environment.Logger.Log(context.Background(), level, "node lease "+string(kind), "incarnation", s.incarnation)
	m.eventCounter.WithLabelValues(string(kind)).Inc()
	if m.options.OnEvent != nil {
		m.options.OnEvent(Event{Kind: kind, Incarnation: s.incarnation})
	}
}

// sendLoadReport sends a report to one controller. The reports rotate over the
// controllers that answer, so a controller that cannot reach the global leader
// loses only a third of them.
func (s *session) sendLoadReport() {
	m, settings := s.membership, s.membership.settings.Load()
	if m.options.CollectLoad == nil || !s.isHolding.Load() {
		return
	}
	var fragments []lease.Message
	report, err := proto.Marshal(m.options.CollectLoad())
	now := clock.ReadBootTime()
	if err == nil {
		fragments, err = lease.SplitLoadReport(now, m.environment.Zone, s.incarnation, report)
	}
	if err != nil {
		m.environment.Logger.Error("load report was not sent", "error", err)
		return
	}
	for range lease.ControllersPerZone {
		s.loadVoterIndex = (s.loadVoterIndex + 1) % lease.ControllersPerZone
		if now-time.Duration(s.grantedAt[s.loadVoterIndex].Load()) < settings.leaseDuration {
			break
		}
	}
	for _, fragment := range fragments {
		m.loadSender.SendMessage(fragment, settings.voterAddresses[s.loadVoterIndex])
	}
}
