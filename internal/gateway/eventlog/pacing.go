package eventlog

import "time"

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
// therefore counts as too large if it fails twice. Halving it at every failure would leave a receiver
// with sporadic failures at one event per request.
type pacer struct {
	batchBytes    int
	retryInterval time.Duration
}

func (p *pacer) recordFailure(bodyBytes int) {
	if p.retryInterval > 0 {
		p.batchBytes = max(bodyBytes/2, minBatchBytes)
	}
	p.retryInterval = min(max(2*p.retryInterval, minRetryInterval), maxRetryInterval)
}

func (p *pacer) recordSuccess() {
	p.batchBytes, p.retryInterval = min(p.batchBytes+p.batchBytes/8, maxBatchBytes), 0
}
