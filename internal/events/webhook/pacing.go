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

// pacer decides the size of the webhook's next request, the pause before it, and which events are set aside.
//
// Receivers refuse a large body in many ways: with 413, 400 or 500, by a reset or by a timeout. A body
// is therefore halved if it fails twice, which also isolates an event that the receiver rejects. Halving
// it at every failure would leave a receiver with sporadic failures at one event per request.
type pacer struct {
	batchBytes    int
	retryInterval time.Duration
	// failureCount counts the failures since the last success or the last event that was set aside.
	failureCount int
	// hasSetAside means that an event, and not the size, has caused the last failures.
	hasSetAside bool
}

// recordFailure returns the pause before the next request, and whether the body's only event is rejected.
func (p *pacer) recordFailure(cause error, bodyBytes, eventCount int) (pause time.Duration, isRejected bool) {
	refusal := &statusError{}
	errors.As(cause, &refusal)
	if !refusal.isThrottling() {
		if p.failureCount++; p.failureCount > 1 {
			p.batchBytes = bodyBytes / 2
		}
	}
	if refusal.mayConcernBody() {
		// The search for the event needs no backoff: it ends after about ten requests.
		if eventCount > 1 || p.failureCount == 1 {
			return refusal.retryAfter, false
		}
		isRejected, p.hasSetAside, p.failureCount = true, true, 0
	}
	p.retryInterval = min(max(2*p.retryInterval, minRetryInterval), maxRetryInterval)
	return max(p.retryInterval, refusal.retryAfter), isRejected
}

func (p *pacer) recordSuccess() {
	if p.hasSetAside {
		p.batchBytes = maxBatchBytes
	}
	*p = pacer{batchBytes: min(max(p.batchBytes+p.batchBytes/8, minBatchBytes), maxBatchBytes)}
}
