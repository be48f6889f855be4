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

// SetProbeTargets replaces the forwarders whose control port is tested. reportFailedPath receives each failure.
func (p *Pool) SetProbeTargets(targets []*clusterpb.Node, reportFailedPath func(lease.Path)) {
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
			p.workers.Go(func() { p.runProbes(ctx, target, reportFailedPath) })
		}
	}
}

func (p *Pool) runProbes(ctx context.Context, target *clusterpb.Node, reportFailedPath func(lease.Path)) {
	connection, err := p.dial(target.ControlAddress)
	if err != nil {
		p.logger.Error("cannot probe the forwarder's control address", "forwarder", target.Name, "error", err)
		return
	}
	defer connection.Close()
	for ctx.Err() == nil {
		probeContext, cancel := context.WithTimeout(ctx, probeInterval)
		// Any answer shows that the path works. A forwarder answers UNIMPLEMENTED.
		_, err := grpc_health_v1.NewHealthClient(connection).Check(probeContext, &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
		if status.Code(err) == codes.DeadlineExceeded {
			reportFailedPath(lease.Path{Kind: lease.PathProbe, Target: target.Incarnation})
		}
		<-probeContext.Done()
		cancel()
	}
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
