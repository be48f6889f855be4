package recovery

import (
	"context"
	"sync/atomic"
)

// startProgress lets the global leader tell a slow copy from a stalled one. It is safe for concurrent use, and a nil pointer records nothing.
type startProgress struct {
	stepCount atomic.Uint64
	// waitCount is the number of network requests in progress. Each has its own timeout, after which it counts as a failure.
	waitCount atomic.Int32
	// isIsolated is true while the member has a seed and reaches no majority, so that its repeated attempts achieve nothing.
	isIsolated atomic.Bool
}

type startProgressKey struct{}

func withStartProgress(ctx context.Context, progress *startProgress) context.Context {
	return context.WithValue(ctx, startProgressKey{}, progress)
}

// getStartProgress returns nil unless ctx derives from that of Manager.StartMember.
func getStartProgress(ctx context.Context) *startProgress {
	progress, _ := ctx.Value(startProgressKey{}).(*startProgress)
	return progress
}

func (p *startProgress) recordStep() {
	if p != nil && !p.isIsolated.Load() {
		p.stepCount.Add(1)
	}
}

// beginWait makes the time until endWait count as progress. That wait must have a timeout, and must not use the disk.
func (p *startProgress) beginWait() (endWait func()) {
	if p == nil {
		return func() {}
	}
	p.waitCount.Add(1)
	return func() {
		p.recordStep()
		p.waitCount.Add(-1)
	}
}

// readCount returns the value of clusterpb.GetStartFailureResponse.ProgressCount.
func (p *startProgress) readCount() uint64 {
	if p.waitCount.Load() > 0 {
		p.recordStep()
	}
	return p.stepCount.Load() + 1
}
