// Package lookupqueue batches a gateway's lookups of assignments. It has no I/O, so the gateway and the simulator share it.
//
// After the loss of a zone, hundreds of thousands of resumes poll for their meetings' next owners. The batches
// in flight bound the leader's queue, so the polls slow down instead of the leader (journal/closure-day.md).
package lookupqueue

import "time"

const (
	// MaxBatchLength bounds the time for which one batch occupies the leader to about half a millisecond.
	MaxBatchLength = 256
	// CommitWaitTimeout is how long a batch waits at the leader for the lookups whose assignments are being written.
	// A slow shard delays the lookups of the others by at most this.
	CommitWaitTimeout = 100 * time.Millisecond
	// maxBatchesInFlight lets a lookup start at once under a moderate load.
	maxBatchesInFlight = 4
)

// Queue holds the lookups that wait for a batch. The zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	lookups       []T
	inFlightCount int
}

// AddLookup appends lookup.
func (q *Queue[T]) AddLookup(lookup T) { q.lookups = append(q.lookups, lookup) }

// TakeBatch removes the oldest lookups, or returns nil if no batch may start. The caller calls FinishBatch for each batch.
func (q *Queue[T]) TakeBatch() (batch []T) {
	if len(q.lookups) == 0 || q.inFlightCount == maxBatchesInFlight {
		return nil
	}
	length := min(len(q.lookups), MaxBatchLength)
	batch, q.lookups = q.lookups[:length:length], q.lookups[length:]
	q.inFlightCount++
	return batch
}

// FinishBatch reports that the leader has answered a batch, or that its call has failed.
func (q *Queue[T]) FinishBatch() { q.inFlightCount-- }
