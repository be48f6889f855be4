package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	storeProbeInterval = 500 * time.Millisecond
	// storeSilenceTimeout lets the store client try each of three members.
	storeSilenceTimeout = 3 * time.Second
)

var errStoreUnreachable = &signaling.Error{Code: signaling.CodeUnavailable, Message: "this gateway cannot read the store; use another one"}

// reportLeaderSilence reports that this gateway has lost the global leader. That travels through
// the zone controllers: the leader moves this gateway's meetings, or resigns if most gateways have lost only it.
func (g *gateway) reportLeaderSilence() {
	if g.cluster.getLeaderSilence() <= 2*leaderSilenceTimeout {
		return
	}
	g.cluster.ReportFailedPath(lease.Path{Kind: lease.PathLeader})
	if g.environment.GlobalLeader.ReachesFollower() {
		g.cluster.ReportFailedPath(lease.Path{Kind: lease.PathLeaderOnly})
	}
}

func (g *gateway) mayBePartitioned() bool {
	return g.cluster.membership.IsZonePartitioned() || g.cluster.getLeaderSilence() > 2*leaderSilenceTimeout
}

// isLeaderAbsent reports whether the whole cluster lacks a global leader. A leader would fence a gateway
// that alone has lost it, and the zone controllers of a zone that has lost it say so.
func (g *gateway) isLeaderAbsent() bool {
	if !g.cluster.holdsLease() {
		return g.environment.GlobalLeader.ReachesOnlyFollowers()
	}
	return !g.cluster.membership.IsZonePartitioned() && g.cluster.getLeaderSilence() > 2*leaderSilenceTimeout
}

// probeStore repeats a linearizable read until ctx ends.
func (g *gateway) probeStore(ctx context.Context) {
	for isActive := true; isActive; isActive = clock.Sleep(ctx, storeProbeInterval) {
		g.storeProbeStartTime.Store(int64(clock.ReadBootTime()))
		// It retries until it succeeds or ctx ends.
		_, _ = g.store.ReadGeneration(ctx)
		g.storeProbeStartTime.Store(0)
	}
}

// reportStoreIsolation reports lease.PathStore for as long as checkStoreReads or a shard fails and most members of that group do not answer, until
// ctx ends. A slow store also fails checkStoreReads, on whichever gateways have had an attempt time out.
func (g *gateway) reportStoreIsolation(ctx context.Context) {
	for ctx.Err() == nil {
		intervalContext, cancel := context.WithTimeout(ctx, storeProbeInterval)
		isIsolated := g.checkStoreReads() != nil && !g.store.ReachesQuorum(intervalContext) ||
			slices.ContainsFunc(g.cluster.listFailingShards(), func(shard *store.Client) bool { return !shard.ReachesQuorum(intervalContext) })
		if g.isIsolatedFromStore.Store(isIsolated); isIsolated {
			g.cluster.ReportFailedPath(lease.Path{Kind: lease.PathStore})
		}
		<-intervalContext.Done()
		cancel()
	}
}

// checkStoreIsolation returns an error while reportStoreIsolation reports a failure.
func (g *gateway) checkStoreIsolation() error {
	if g.isIsolatedFromStore.Load() {
		return errStoreUnreachable
	}
	return nil
}

// checkStoreReads returns an error if the gateway cannot read a store that may be serving others. Without a
// quorum, the store has no leader, which could neither send heartbeats nor fence a gateway that misses them.
func (g *gateway) checkStoreReads() error {
	startTime := time.Duration(g.storeProbeStartTime.Load())
	if startTime != 0 && clock.ReadBootTime()-startTime > storeSilenceTimeout &&
		(g.cluster.getLeaderSilence() <= 2*leaderSilenceTimeout || !g.cluster.holdsLease()) {
		return errStoreUnreachable
	}
	return nil
}
