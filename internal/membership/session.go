package membership

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// LoadReportInterval is the interval between a node's load reports, rounded up
// to a multiple of the renewal interval.
const LoadReportInterval = 500 * time.Millisecond

// session is the state of one incarnation that only the goroutine of Run uses.
type session struct {
	membership  *Membership
	sender      *leasewire.Sender
	incarnation uint64
	// isHolding is the state that the last event announced.
	isHolding        bool
	nextLoadReportAt time.Duration
	// loadVoterIndex is the controller that got the last load report.
	loadVoterIndex int
}

// holdLease renews the lease until the incarnation is fenced or ctx is canceled.
func (s *session) holdLease(ctx context.Context) {
	s.setHolder(lease.NewNodeHolder(s.membership.environment.Zone, s.incarnation), s.incarnation)
	defer s.setHolder(nil, 0)
	s.emitEvent(Registered)
	ticker := time.NewTicker(s.membership.renewalInterval)
	defer ticker.Stop()
	s.sendRequest()
	for s.announceState() {
		s.sendLoadReportIfDue()
		select {
		case <-ctx.Done():
			return
		case <-s.membership.stateChanged:
		case <-ticker.C:
			s.sendRequest()
		}
	}
	s.membership.incarnation.Store(0)
	s.emitEvent(Fenced)
}

func (s *session) setHolder(holder *lease.Holder, incarnation uint64) {
	m := s.membership
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holder, m.suspects = holder, nil
	m.expiry.Store(0)
	m.incarnation.Store(incarnation)
}

// announceState emits Acquired or Expired after a change. It returns false if
// the incarnation is fenced.
func (s *session) announceState() bool {
	m := s.membership
	m.mutex.Lock()
	isHolding, isFenced := m.holder.HoldsLease(clock.ReadBootTime()), m.holder.IsFenced()
	m.mutex.Unlock()
	switch {
	case isHolding && !s.isHolding:
		s.emitEvent(Acquired)
	case !isHolding && s.isHolding:
		s.emitEvent(Expired)
	}
	s.isHolding = isHolding
	return !isFenced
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

func (s *session) sendRequest() {
	m := s.membership
	if m.options.HasProgress != nil && !m.options.HasProgress() {
		return
	}
	m.mutex.Lock()
	request := m.holder.BuildRequest(clock.ReadBootTime())
	request.Suspects, m.suspects = m.suspects, nil
	m.mutex.Unlock()
	s.sender.SendMessage(request, m.voterAddresses...)
}

// sendLoadReportIfDue sends a report to one controller. The reports rotate over
// the controllers that answer, so a controller that cannot reach the global
// leader delays only a third of them.
func (s *session) sendLoadReportIfDue() {
	m := s.membership
	if m.options.CollectLoad == nil || !s.isHolding {
		return
	}
	now := clock.ReadBootTime()
	if !m.isLoadReportRequested.Swap(false) && now < s.nextLoadReportAt {
		return
	}
	s.nextLoadReportAt = now + LoadReportInterval - m.renewalInterval/2
	var fragments []lease.Message
	report, err := proto.Marshal(m.options.CollectLoad())
	if err == nil {
		fragments, err = lease.SplitLoadReport(now, m.environment.Zone, s.incarnation, report)
	}
	if err != nil {
		m.environment.Logger.Error("load report was not sent", "error", err)
		return
	}
	s.advanceLoadVoter(now)
	for _, fragment := range fragments {
		s.sender.SendMessage(fragment, m.voterAddresses[s.loadVoterIndex])
	}
}

func (s *session) advanceLoadVoter(now time.Duration) {
	m := s.membership
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for range lease.ControllersPerZone {
		s.loadVoterIndex = (s.loadVoterIndex + 1) % lease.ControllersPerZone
		if m.holder.HasGrantFrom(s.loadVoterIndex, now) {
			return
		}
	}
}
