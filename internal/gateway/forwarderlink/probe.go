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
	"github.com/galewood-learning/galemeet/internal/lease"
)

// probeInterval is also the timeout of a probe.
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
	for ctx.Err() == nil {
		nextProbe := time.After(probeInterval)
		if sendProbe(ctx, connection, probeInterval, grpc.WaitForReady(true)) == codes.DeadlineExceeded {
			p.reportFailedPath(lease.Path{Kind: lease.PathProbe, Target: target.Incarnation})
		}
		select {
		case <-ctx.Done():
		case <-nextProbe:
		}
	}
}

// sendProbe returns codes.Unimplemented if a forwarder answers. Without grpc.WaitForReady, a refused connection gives codes.Unavailable.
func sendProbe(ctx context.Context, connection *grpc.ClientConn, timeout time.Duration, options ...grpc.CallOption) codes.Code {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, options...)
	return status.Code(err)
}

// IsAnswering reports whether the forwarder has answered a request of any meeting within probeInterval.
// A request that it has not answered then waits in a queue, and is no sign of a failed path.
func (p *Pool) IsAnswering(incarnation uint64) bool {
	p.mutex.Lock()
	l := p.links[incarnation]
	p.mutex.Unlock()
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.lastAnswerTime) < probeInterval
}
