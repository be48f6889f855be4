package providerexchange

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// sumLifetime lets the hundreds of forwarders of a zone share one summation.
const sumLifetime = providergroup.ExchangeInterval / 4

// Server is a zone controller's end of the exchange. It passes the sums of its own forwarders to
// every other zone controller, so each forwarder is counted once.
type Server struct {
	clusterpb.UnimplementedProviderGroupsServer
	name        string
	environment *node.Environment

	mutex sync.Mutex
	// activities holds one activity per peer, so that an unreachable zone delays no other.
	activities              []activity
	forwarders, controllers providergroup.Table
	// localTotals and fleetTotals are valid until sumExpiry, and are replaced rather than modified.
	localTotals, fleetTotals providergroup.Totals
	sumExpiry                time.Duration
}

// NewServer returns the server of the zone controller environment.
func NewServer(environment *node.Environment) *Server {
	return &Server{name: environment.Name, environment: environment}
}

// ExchangeSummaries implements clusterpb.ProviderGroupsServer.
func (s *Server) ExchangeSummaries(ctx context.Context, request *clusterpb.ExchangeSummariesRequest) (*clusterpb.ExchangeSummariesResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleForwarder, pki.RoleZoneController); err != nil {
		return nil, err
	}
	isForwarder := clusternet.RequireCallerRole(ctx, pki.RoleForwarder) == nil
	summaries := decodeSummaries(request.Summaries)
	response := &clusterpb.ExchangeSummariesResponse{}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := clock.ReadBootTime()
	if !isForwarder {
		s.controllers.Replace(now, request.Source, summaries)
		return response, nil
	}
	s.forwarders.Replace(now, request.Source, summaries)
	for _, a := range s.activities {
		a.signal()
	}
	s.refreshSums(now)
	for _, summary := range summaries {
		if total, exists := s.fleetTotals[summary.Key]; exists {
			response.Totals = append(response.Totals, encodeSummary(total))
		}
	}
	return response, nil
}

// GetTotals implements clusterpb.ProviderGroupsServer.
func (s *Server) GetTotals(ctx context.Context, _ *clusterpb.GetTotalsRequest) (*clusterpb.GetTotalsResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleGateway); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshSums(clock.ReadBootTime())
	response := &clusterpb.GetTotalsResponse{}
	for _, total := range s.fleetTotals {
		response.Totals = append(response.Totals, encodeSummary(total))
	}
	return response, nil
}

func (s *Server) refreshSums(now time.Duration) {
	if now < s.sumExpiry {
		return
	}
	s.localTotals, s.fleetTotals, s.sumExpiry = s.forwarders.SumTotals(now), s.controllers.SumTotals(now), now+sumLifetime
	for _, summary := range s.localTotals {
		s.fleetTotals.Add([]providergroup.Summary{summary})
	}
}

// Run passes the forwarders' sums to the other zone controllers until ctx ends.
func (s *Server) Run(ctx context.Context) {
	listOthers := func() []config.ZoneController {
		return slices.DeleteFunc(s.environment.GetTopology().ListZoneControllers(), func(controller config.ZoneController) bool { return controller.Name == s.name })
	}
	runWithPeers(ctx, s.environment, listOthers, s.sendSums)
}

func (s *Server) sendSums(ctx context.Context, peers []*peer) {
	var group sync.WaitGroup
	defer group.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activities = nil
	for _, p := range peers {
		a := newActivity()
		s.activities = append(s.activities, a)
		group.Go(func() {
			a.runWhileSignaled(ctx, func() {
				s.mutex.Lock()
				s.refreshSums(clock.ReadBootTime())
				local := s.localTotals
				s.mutex.Unlock()
				// A peer that is down, such as that of a stopped overflow zone, needs no summaries.
				_, _ = p.exchangeSummaries(ctx, s.name, local)
			})
		})
	}
}
