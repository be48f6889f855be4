package webhook

import (
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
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
//
// Once an event is set aside, further rejections are likely. Until the bodies have their full size
// again, a refused one is bisected at once, and the next starts with the distance between rejections.
type pacer struct {
	batchBytes    int
	retryInterval time.Duration
	failureCount  int

	expectsRejections bool
	// suspectCount is the number of the next events that include a rejected one, or zero outside a bisection.
	suspectCount int
	// acceptedBytes counts from the last rejected event.
	acceptedBytes int
}

// selectEvents returns the start of backlog that the next request may have.
func (p *pacer) selectEvents(backlog []eventdb.QueuedEvent) []eventdb.QueuedEvent {
	if p.suspectCount == 0 {
		return backlog
	}
	return backlog[:min(len(backlog), max(1, p.suspectCount/2))]
}

// recordFailure returns the pause before the next request, and whether the body's only event may be the cause.
func (p *pacer) recordFailure(cause error, bodyBytes, eventCount int) (pause time.Duration, isIsolated bool) {
	refusal := &statusError{}
	errors.As(cause, &refusal)
	// A bisection's last request repeats the refusal of an earlier one.
	isRepeated := p.failureCount > 0 || p.suspectCount > 0
	switch {
	case refusal.isThrottling():
	case p.expectsRejections && refusal.mayConcernBody():
		p.failureCount, p.suspectCount = p.failureCount+1, eventCount
	default:
		if p.failureCount++; p.failureCount > 1 {
			p.batchBytes = bodyBytes / 2
		}
	}
	isIsolated = refusal.mayConcernBody() && eventCount == 1 && isRepeated
	if refusal.mayConcernBody() && !isIsolated {
		// The search for the event needs no backoff: it ends after about ten requests.
		return refusal.retryAfter, false
	}
	p.retryInterval = min(max(2*p.retryInterval, minRetryInterval), maxRetryInterval)
	return max(p.retryInterval, refusal.retryAfter), isIsolated
}

func (p *pacer) recordSuccess() {
	p.retryInterval, p.failureCount = 0, 0
	if p.suspectCount == 0 {
		p.batchBytes = min(max(p.batchBytes+p.batchBytes/8, minBatchBytes), maxBatchBytes)
		p.expectsRejections = p.expectsRejections && p.batchBytes < maxBatchBytes
	}
}

// recordDelivery is recordSuccess for a body with eventCount events of the backlog.
func (p *pacer) recordDelivery(bodyBytes, eventCount int) {
	p.recordSuccess()
	p.acceptedBytes = min(p.acceptedBytes+bodyBytes, maxBatchBytes)
	if p.suspectCount > 0 && p.suspectCount <= eventCount {
		// The bisection has found no rejected event, so the body's size or a sporadic failure was the cause.
		p.expectsRejections = false
	}
	p.suspectCount = max(0, p.suspectCount-eventCount)
}

// recordRejection follows an event that is set aside. In a run of them, the bodies shrink to one event.
func (p *pacer) recordRejection() {
	*p = pacer{batchBytes: max((p.batchBytes+p.acceptedBytes)/2, minBatchBytes), expectsRejections: true}
}
