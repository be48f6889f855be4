package socket

import (
	"errors"
	"runtime"
	"sync"
	"time"
)

const (
	// congestedDelay is the wait at which the gate serves the newest handshake first. In
	// arrival order, an overload would make every client wait until it has given up.
	congestedDelay = 300 * time.Millisecond
	// maxHandshakeDelay leaves a client time to finish before it tries another gateway.
	maxHandshakeDelay = time.Second
)

// ErrHandshakeShed ends a TLS handshake before its key exchange.
var ErrHandshakeShed = errors.New("the gateway has no processor time for another TLS handshake")

// HandshakeGate gives TLS handshakes a lower priority than all other work of the process.
//
// The Go scheduler has no priorities, so a burst of handshakes delays heartbeats and lease
// renewals. The connected clients then reconnect, which adds more handshakes. The gate
// releases one handshake per turn of one goroutine that yields in between, so handshakes
// get only the processor time that nothing else is waiting for. The zero value is ready.
type HandshakeGate struct {
	mutex sync.Mutex
	// waiters is in order of arrival.
	waiters       []handshakeWaiter
	isDispatching bool
}

type handshakeWaiter struct {
	arrivalTime time.Time
	result      chan error
}

// WaitForTurn blocks until the caller may start a handshake, or returns ErrHandshakeShed.
func (g *HandshakeGate) WaitForTurn() error {
	result := make(chan error, 1)
	g.mutex.Lock()
	g.waiters = append(g.waiters, handshakeWaiter{time.Now(), result})
	if !g.isDispatching {
		g.isDispatching = true
		go g.dispatch()
	}
	g.mutex.Unlock()
	return <-result
}

func (g *HandshakeGate) dispatch() {
	for {
		runtime.Gosched()
		if !g.releaseNext(time.Now()) {
			return
		}
	}
}

// releaseNext sheds the waiters that are too old and releases one other. It returns false if none was left.
func (g *HandshakeGate) releaseNext(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for len(g.waiters) > 0 && now.Sub(g.waiters[0].arrivalTime) > maxHandshakeDelay {
		g.waiters[0].result <- ErrHandshakeShed
		g.waiters = g.waiters[1:]
	}
	switch lastIndex := len(g.waiters) - 1; {
	case lastIndex < 0:
		g.waiters, g.isDispatching = nil, false
	case now.Sub(g.waiters[0].arrivalTime) > congestedDelay:
		g.waiters[lastIndex].result <- nil
		g.waiters = g.waiters[:lastIndex]
	default:
		g.waiters[0].result <- nil
		g.waiters = g.waiters[1:]
	}
	return g.isDispatching
}
