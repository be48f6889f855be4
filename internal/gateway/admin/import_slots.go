package admin

import (
	"context"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/fairslots"
)

var errImportInProgress = &signaling.Error{Code: signaling.CodeOverloaded, Message: "other imports of schedules are in progress"}

// importSlot admits one request with several schedules at a time, so that imports occupy a small part of the store.
type importSlot struct{ slots *fairslots.Slots }

func newImportSlot() *importSlot { return &importSlot{fairslots.New(1, 1)} }

// acquireSlot waits for at most CallTimeout, and returns the function that releases the slot.
func (s *importSlot) acquireSlot(ctx context.Context, caller *auth.Caller) (func(), error) {
	return waitForSlot(ctx, s.slots, getCallerKey(caller), errImportInProgress)
}
