package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// backgroundInterval is how long a nearly saturated loop collects work for other goroutines. Each wake-up of
// one costs several context switches, and its code has left the CPU's caches since the last one.
const backgroundInterval = 25 * time.Millisecond

// backgroundWork times what a loop passes to other goroutines: handshake steps, and events for the gateways.
type backgroundWork struct {
	events []deferredEvent
	// releaseTime is the earliest time at which work is passed on.
	releaseTime time.Duration
}

type deferredEvent struct {
	event     *clusterpb.Event
	emitEvent func(*clusterpb.Event)
}

func (b *backgroundWork) deferEvents(emitEvent func(*clusterpb.Event)) func(*clusterpb.Event) {
	return func(event *clusterpb.Event) { b.events = append(b.events, deferredEvent{event, emitEvent}) }
}

func (b *backgroundWork) emitEvents() {
	for _, deferred := range b.events {
		deferred.emitEvent(deferred.event)
	}
	clear(b.events)
	b.events = b.events[:0]
}

// releaseBackgroundWork starts the next interval only once no handshake is waiting, so that it does not slow a failover.
func (l *Loop) releaseBackgroundWork() {
	if l.now < l.background.releaseTime {
		return
	}
	l.advanceHandshakes()
	l.background.emitEvents()
	if l.batching.periodicShare > 0 && len(l.handshakes.unstarted) == 0 && len(l.handshakes.withInput) == 0 {
		l.background.releaseTime = l.now + backgroundInterval - l.now%backgroundInterval
	}
}

// findBackgroundTime returns when releaseBackgroundWork next has work, or limit if there is none before it.
func (l *Loop) findBackgroundTime(limit time.Duration) time.Duration {
	if len(l.background.events) > 0 {
		return min(limit, l.background.releaseTime)
	}
	return min(limit, max(l.handshakes.findNextTime(limit), l.background.releaseTime))
}
