// Package fairslots limits concurrent work so that no caller can make the others wait behind its backlog.
package fairslots

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Slots is a semaphore of which each caller holds or awaits only a part. The callers therefore take turns.
// It is safe for concurrent use.
type Slots struct {
	shared         *semaphore.Weighted
	countPerCaller int64

	mutex sync.Mutex
	// callers has an entry while a caller holds or awaits a slot.
	callers map[string]*callerSlots
}

type callerSlots struct {
	*semaphore.Weighted
	referenceCount int
}

// New returns totalCount free slots, of which one caller gets at most countPerCaller.
func New(totalCount, countPerCaller int64) *Slots {
	return &Slots{shared: semaphore.NewWeighted(totalCount), countPerCaller: countPerCaller, callers: map[string]*callerSlots{}}
}

// AcquireSlot waits for a slot, and returns the function that releases it. Its error is that of ctx.
func (s *Slots) AcquireSlot(ctx context.Context, callerKey string) (releaseSlot func(), err error) {
	own := s.addReferences(callerKey, 1)
	if err = own.Acquire(ctx, 1); err == nil {
		if err = s.shared.Acquire(ctx, 1); err != nil {
			own.Release(1)
		}
	}
	if err != nil {
		s.addReferences(callerKey, -1)
		return nil, err
	}
	return func() {
		s.shared.Release(1)
		own.Release(1)
		s.addReferences(callerKey, -1)
	}, nil
}

func (s *Slots) addReferences(callerKey string, count int) *callerSlots {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	own := s.callers[callerKey]
	if own == nil {
		own = &callerSlots{Weighted: semaphore.NewWeighted(s.countPerCaller)}
		s.callers[callerKey] = own
	}
	if own.referenceCount += count; own.referenceCount == 0 {
		delete(s.callers, callerKey)
	}
	return own
}
