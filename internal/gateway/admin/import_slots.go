package admin

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

var errImportInProgress = &signaling.Error{Code: signaling.CodeOverloaded, Message: "other imports of schedules are in progress"}

// importSlot admits one request with several schedules at a time, so that imports occupy a small part of the store.
type importSlot struct {
	shared *semaphore.Weighted
	// callerSlots has one semaphore per caller. Only its holder waits for shared, so callers take turns.
	callerSlots sync.Map
}

func newImportSlot() *importSlot { return &importSlot{shared: semaphore.NewWeighted(1)} }

// acquireSlot waits for at most CallTimeout, and returns the function that releases the slot.
func (s *importSlot) acquireSlot(ctx context.Context, caller *auth.Caller) (func(), error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	stored, _ := s.callerSlots.LoadOrStore([2]string{caller.ID, caller.MeetingIDPrefix}, semaphore.NewWeighted(1))
	own := stored.(*semaphore.Weighted)
	if own.Acquire(ctx, 1) != nil {
		return nil, errImportInProgress
	}
	if s.shared.Acquire(ctx, 1) != nil {
		own.Release(1)
		return nil, errImportInProgress
	}
	return func() {
		s.shared.Release(1)
		own.Release(1)
	}, nil
}
