package meeting

import (
	"context"
	"runtime"
)

// minPacedMessageBytes is below the size of every offer, and above that of most other messages.
const minPacedMessageBytes = 1024

// parseSlots bounds the goroutines that parse offers. The Go scheduler has no priorities, so thousands of runnable
// ones would delay heartbeats and lease renewals by seconds. Clients would then reconnect, which adds load.
var parseSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// acquireParseSlot waits for a slot in order of arrival. It returns false if ctx ends first.
func acquireParseSlot(ctx context.Context) bool {
	select {
	case parseSlots <- struct{}{}:
		return true
	default:
	}
	select {
	case parseSlots <- struct{}{}:
		// A goroutine that a release wakes would otherwise run before all others.
		runtime.Gosched()
		return true
	case <-ctx.Done():
		return false
	}
}

func releaseParseSlot() { <-parseSlots }

// WaitForQueuedParses returns when each message that now waits for a parse slot has got one. A new connection
// adds several parses, so without this backpressure the queue would grow until every join in it had timed out.
func WaitForQueuedParses() {
	acquireParseSlot(context.Background())
	releaseParseSlot()
}
