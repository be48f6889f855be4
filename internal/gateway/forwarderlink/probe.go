package forwarderlink

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// probeInterval is also the wait for an answer after which a probe is reported.
const probeInterval = 500 * time.Millisecond

// SetProbeTargets replaces the forwarders whose control port is tested.
func (p *Pool) SetProbeTargets(targets []*clusterpb.Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for incarnation, cancel := range p.probes {
		if !slices.ContainsFunc(targets, func(target *clusterpb.Node) bool { return target.Incarnation == incarnation }) {
			cancel()
			delete(p.probes, incarnation)
		}
	}
	for _, target := range targets {
		if p.probes[target.Incarnation] == nil {
			ctx, cancel := context.WithCancel(context.Background())
			p.probes[target.Incarnation] = cancel
			p.workers.Go(func() { p.runProbes(ctx, target) })
		}
	}
}

func (p *Pool) runProbes(ctx context.Context, target *clusterpb.Node) {
	connection, err := p.dial(target.ControlAddress)
	if err != nil {
		p.logger.Error("cannot probe the forwarder's control address", "forwarder", target.Name, "error", err)
		return
	}
	defer connection.Close()
	var reports lease.SlowPathFilter
	// A probe has no timeout, because a late answer also shows that the path works.
	results := make(chan codes.Code, 1)
	startProbe := func() { p.workers.Go(func() { results <- sendProbe(ctx, connection, grpc.WaitForReady(true)) }) }
	for startProbe(); clock.Sleep(ctx, probeInterval); {
		select {
		case code := <-results:
			if code == codes.Unimplemented {
				reports.RecordAnswer()
			}
			startProbe()
		default:
			if reports.AllowReport(time.Now()) {
				p.reportFailedPath(lease.Path{Kind: lease.PathProbe, Target: target.Incarnation})
			}
		}
	}
}

// sendProbe returns codes.Unimplemented if a forwarder answers. Without grpc.WaitForReady, a refused connection gives codes.Unavailable.
func sendProbe(ctx context.Context, connection *grpc.ClientConn, options ...grpc.CallOption) codes.Code {
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, options...)
	return status.Code(err)
}

// AllowReport reports whether path may be reported as failed now. It is false if its target is a forwarder that has answered
// a request of any meeting within probeInterval. A request that it has not answered then waits in a queue.
func (p *Pool) AllowReport(path lease.Path) bool {
	p.mutex.Lock()
	l := p.links[path.Target]
	p.mutex.Unlock()
	if l == nil || path.Kind == lease.PathRefused {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	return now.Sub(l.lastAnswerTime) >= probeInterval && (path.Kind != lease.PathControl || l.controlReports.AllowReport(now))
}
