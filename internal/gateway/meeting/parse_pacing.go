package meeting

import "runtime"

// minPacedMessageBytes is below the size of every offer, and above that of most other messages.
const minPacedMessageBytes = 1024

// parseSlots bounds the goroutines that parse offers. The Go scheduler has no priorities, so thousands of runnable
// ones would delay heartbeats and lease renewals by seconds. Clients would then reconnect, which adds load.
var parseSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// acquireParseSlot blocks until a message of byteCount may be parsed.
func acquireParseSlot(byteCount int) (release func()) {
	if byteCount < minPacedMessageBytes {
		return func() {}
	}
	select {
	case parseSlots <- struct{}{}:
	default:
		parseSlots <- struct{}{}
		// A goroutine that a release wakes would otherwise run before all others.
		runtime.Gosched()
	}
	return func() { <-parseSlots }
}
