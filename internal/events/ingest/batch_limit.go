package ingest

import (
	"sync/atomic"
	"time"
)

const (
	// A term starts with batches of minBatchEventCount, which any link that carries the live load completes.
	minBatchEventCount = 125
	maxBatchEventCount = 20_000
	// targetBatchDuration is the time that a batch's size may add to a transaction. A slower one is mistaken for a stalled client.
	targetBatchDuration = time.Second
)

// batchLimit adapts the size of a term's batches to the database's speed. Only one goroutine may call recordInsertion.
type batchLimit struct {
	eventCount atomic.Int64
	// minDuration approximates the round trips of a transaction, which no smaller batch would save.
	minDuration time.Duration
}

func (l *batchLimit) getEventCount() int { return max(minBatchEventCount, int(l.eventCount.Load())) }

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
