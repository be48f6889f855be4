package forwarder

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// collectionDeferral outlasts the moves that relieve a forwarder.
const collectionDeferral = 3 * time.Second

// collectionDeferrer doubles GOGC for a while after an overload. Moves allocate enough to start
// a garbage collection, which stalls the loop of a starved process for over 100 ms.
type collectionDeferrer chan struct{}

// requestDeferral does not block.
func (d collectionDeferrer) requestDeferral() {
	select {
	case d <- struct{}{}:
	default:
	}
}

func (d collectionDeferrer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d:
			percent := debug.SetGCPercent(-1)
			debug.SetGCPercent(2 * percent)
			clock.Sleep(ctx, collectionDeferral)
			debug.SetGCPercent(percent)
		}
	}
}
