package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	// pollInterval paces the watch's reconnections and the checks of a drain.
	pollInterval = 20 * time.Millisecond
	// closeTimeout lets clients receive the request to reconnect before the process exits.
	closeTimeout = time.Second
	// maintenanceInterval separates the sweeps for unused links and routes.
	maintenanceInterval = 5 * time.Second
)

// handleMembershipEvent runs on the membership's goroutine, and must not block.
func (g *gateway) handleMembershipEvent(ctx context.Context, event membership.Event) {
	switch event.Kind {
	case membership.Registered:
		g.registry.setIncarnation(event.Incarnation)
		var watchContext context.Context
		watchContext, g.stopWatch = context.WithCancel(ctx)
		g.workers.Go(func() { g.watchAssignments(watchContext, event.Incarnation) })
	case membership.Acquired:
		g.endpoint.hasHeldLease.Store(true)
		g.publishStatus(!g.endpoint.isDraining.Load())
	case membership.Expired:
		// The meetings may get another owner now, and the clients must look for it.
		g.publishStatus(false)
		g.endpoint.closeAll()
		g.service.closeStreams()
	case membership.Fenced:
		g.stopWatch()
		g.registry.setIncarnation(0)
	}
}

// publishStatus does not read the lease, whose short lapse may have no event that would correct the status.
func (g *gateway) publishStatus(isReady bool) {
	g.environment.SetStatus(node.Status{Ready: isReady, Reason: "the gateway holds no lease, has no assignments from the global leader, or is stopping", PublicURL: g.options.PublicURL})
}

func (g *gateway) collectLoad() *clusterpb.LoadReport {
	return &clusterpb.LoadReport{Gateway: &clusterpb.GatewayLoad{
		Incarnation:       g.cluster.getIncarnation(),
		ConnectionCount:   uint32(g.endpoint.hub.GetCount()),
		OwnedMeetingCount: uint32(g.registry.getCount()),
		OwnedMemberCount:  uint32(g.metrics.memberCount.Load()),
		JoinCount:         g.metrics.joinCount.Load(),
		Draining:          g.endpoint.isDraining.Load(),

		IsRefusingConnections: g.endpoint.refusals.isRefusing(clock.ReadBootTime()),
	}}
}

func (g *gateway) watchAssignments(ctx context.Context, incarnation uint64) {
	for ctx.Err() == nil {
		err := g.receiveAssignments(ctx, incarnation)
		g.environment.Logger.Debug("assignment watch ended", "error", err)
		// The global leader is the store's leader, and an idle store client would notice its loss only by a timeout.
		g.store.RequestProbe()
		g.forwarders.SetProbeTargets(nil)
		g.reportLeaderSilence()
		clock.Sleep(ctx, pollInterval)
	}
}

func (g *gateway) receiveAssignments(ctx context.Context, incarnation uint64) error {
	stream, err := g.leader.WatchAssignments(ctx, &clusterpb.WatchAssignmentsRequest{GatewayIncarnation: incarnation})
	for err == nil {
		var update *clusterpb.AssignmentUpdate
		if update, err = stream.Recv(); err == nil {
			g.applyUpdate(update)
		}
	}
	return err
}

func (g *gateway) applyUpdate(update *clusterpb.AssignmentUpdate) {
	g.cluster.noteLeaderContact(update.ShardAvailability)
	g.cluster.recordLeaderTime(update.LeaderUnixMs)
	g.cluster.leaderClocks.recordTime(update.LeaderName, update.LeaderUnixMs)
	g.forwarders.SetProbeTargets(update.ProbeTargets)
	if update.HasRefusingGateway {
		g.cluster.fleetRefusals.recordRefusal(clock.ReadBootTime())
	}
	if update.Snapshot {
		g.registry.verifyUnlisted(update.Assignments)
	}
	for _, assignment := range update.Assignments {
		g.registry.applyAssignment(assignment)
	}
	if len(update.Gateways) > 0 {
		g.cluster.setGateways(update.Gateways)
		g.router.proxies.RetainLinks(update.Gateways)
		g.router.resolver.deleteRoutes(func(candidate route) bool {
			return !slices.ContainsFunc(update.Gateways, func(live *clusterpb.Node) bool { return live.Incarnation == candidate.owner.Incarnation })
		})
	}
}

func (g *gateway) runMaintenance(ctx context.Context) {
	for clock.Sleep(ctx, maintenanceInterval) {
		g.forwarders.CloseIdleLinks()
		now := time.Now()
		g.router.resolver.deleteRoutes(func(candidate route) bool { return now.After(candidate.expiryTime) })
	}
}

// drain hands the meetings to other gateways, and then sends the remaining clients away.
func (g *gateway) drain() {
	g.endpoint.isDraining.Store(true)
	g.publishStatus(false)
	g.cluster.membership.RequestLoadReport()
	ctx, cancel := context.WithTimeout(context.Background(), g.options.DrainTimeout)
	defer cancel()
	if g.cluster.hasSuccessor() {
		if _, err := g.leader.DrainIncarnation(ctx, &clusterpb.DrainIncarnationRequest{Incarnation: g.cluster.getIncarnation()}); err != nil {
			g.environment.Logger.Warn("the global leader did not take the drain request", "error", err)
		}
	}
	waitUntil(ctx, func() bool { return g.registry.getCount() == 0 || !g.cluster.hasSuccessor() })
	g.environment.Logger.Info("drain ended", "remaining_meeting_count", g.registry.getCount())

	g.endpoint.closeAll()
	closeContext, cancelClose := context.WithTimeout(context.Background(), closeTimeout)
	defer cancelClose()
	waitUntil(closeContext, func() bool { return g.endpoint.hub.GetCount() == 0 })
}

func waitUntil(ctx context.Context, isDone func() bool) {
	for !isDone() && clock.Sleep(ctx, pollInterval) {
	}
}
