package webhook

import (
	"errors"
	"time"
)

const (
	// minRetryInterval follows the first failure. Each further one doubles it, up to maxRetryInterval.
	minRetryInterval = 100 * time.Millisecond
	maxRetryInterval = 30 * time.Second
	// maxBatchBytes is below the default body limit of common web frameworks, 100 KB.
	maxBatchBytes = 64 << 10
	// minBatchBytes is less than two events.
	minBatchBytes = 256
)

// pacer decides the size of the webhook's next request, and the pause before it.
//
// Receivers refuse a large body in many ways: with 413, 400 or 500, by a reset or by a timeout. A body
// is therefore halved if it fails twice, which also isolates an event that the receiver rejects. Halving
// it at every failure would leave a receiver with sporadic failures at one event per request.
type pacer struct {
	batchBytes    int
	retryInterval time.Duration
	failureCount  int
}

// recordFailure returns the pause before the next request, and whether the body's only event may be the cause.
func (p *pacer) recordFailure(cause error, bodyBytes, eventCount int) (pause time.Duration, isIsolated bool) {
	refusal := &statusError{}
	errors.As(cause, &refusal)
	if !refusal.isThrottling() {
		if p.failureCount++; p.failureCount > 1 {
			p.batchBytes = bodyBytes / 2
		}
	}
	isIsolated = refusal.mayConcernBody() && eventCount == 1 && p.failureCount > 1
	if refusal.mayConcernBody() && !isIsolated {
		// The search for the event needs no backoff: it ends after about ten requests.
		return refusal.retryAfter, false
	}
	p.retryInterval = min(max(2*p.retryInterval, minRetryInterval), maxRetryInterval)
	return max(p.retryInterval, refusal.retryAfter), isIsolated
}

func (p *pacer) recordSuccess() {
	*p = pacer{batchBytes: min(max(p.batchBytes+p.batchBytes/8, minBatchBytes), maxBatchBytes)}
}
