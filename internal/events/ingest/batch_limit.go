package ingest

import (
	"sync/atomic"
	"time"
)

const (
	// After a start or a failure, batches have minBatchEventCount, which any link that carries the live load completes.
	minBatchEventCount = 125
	maxBatchEventCount = 20_000
	// targetBatchDuration is the time that a batch's size may add to its database.Transaction.GetBulkDuration. A slower one is mistaken for a stalled client.
	targetBatchDuration = time.Second
)

// batchLimit adapts the size of transactions to the database's speed. Only getEventCount may be called concurrently.
type batchLimit struct {
	eventCount atomic.Int64
	// minDuration approximates the round trips in that duration, which no smaller batch would save.
	minDuration time.Duration
}

func (l *batchLimit) getEventCount() int { return max(minBatchEventCount, int(l.eventCount.Load())) }

func (l *batchLimit) reset() {
	l.eventCount.Store(0)
	l.minDuration = 0
}

func (l *batchLimit) recordInsertion(eventCount int, duration time.Duration) {
	if eventCount == 0 {
		return
	}
	if l.minDuration == 0 || duration < l.minDuration {
		l.minDuration = duration
	}
	switch limit, addedDuration := l.getEventCount(), duration-l.minDuration; {
	case addedDuration > targetBatchDuration:
		l.eventCount.Store(int64(min(limit, eventCount) / 2))
	case addedDuration < targetBatchDuration/2:
		l.eventCount.Store(int64(min(max(limit, 2*eventCount), maxBatchEventCount)))
	}
}
