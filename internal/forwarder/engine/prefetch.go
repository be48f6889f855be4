package engine

import (
	"github.com/galewood-learning/galemeet/internal/prefetch"
)

// The kernel's work on one batch evicts the viewers' state from the cache, so each
// service would wait for memory some 40 times. These functions overlap those waits.

// hotSessionBytes covers a session up to the congestion controller's send history.
const hotSessionBytes = 1280

// prefetchNextSessions loads the session after the next due one, and what the next one points to.
func (w *timerWheel) prefetchNextSessions() {
	following := w.buckets[w.tick%wheelLength][w.readCount:]
	if len(following) > 1 {
		prefetch.LoadValue(following[1], hotSessionBytes)
	}
	if len(following) > 0 && following[0].serviceTick == w.tick && following[0].sendContext != nil {
		following[0].sendContext.PrefetchRTPKey()
		prefetch.LoadSlice(following[0].slots)
	}
}

// prefetchSubscribers loads the slot and the session that a walk over subscribers will soon reach.
func prefetchSubscribers(following []*slot) {
	const slotDistance, sessionDistance, firstLineBytes = 8, 4, 64
	if len(following) > slotDistance {
		prefetch.LoadValue(following[slotDistance], firstLineBytes)
	}
	if len(following) > sessionDistance {
		prefetch.LoadValue(following[sessionDistance].session, firstLineBytes)
	}
}
