package socket

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// congestedDelay is the wait at which the gate serves the newest connection first. In
	// arrival order, an overload would make every client wait until it has given up.
	congestedDelay = 300 * time.Millisecond
	// maxQueueDelay is about when a client gives up. Closing sooner only makes it retry sooner.
	maxQueueDelay = 1800 * time.Millisecond
	// maxQueueLength bounds the descriptors of waiting connections.
	maxQueueLength = 8192
	// acceptRetryInterval follows a failed accept, which normally means that no descriptor is free.
	acceptRetryInterval = 50 * time.Millisecond
)

// Gate is a listener that gives new connections a lower priority than all other work of the process.
//
// The Go scheduler has no priorities, so a burst of TLS handshakes delays heartbeats and lease
// renewals. The connected clients then reconnect, which adds more handshakes. Accept yields
// before it returns a connection, so handshakes get only the processor time that nothing else
// is waiting for. A waiting connection has no goroutine and is not read, so shedding it is cheap.
type Gate struct {
	net.Listener
	reportShed func()

	mutex    sync.Mutex
	hasInput *sync.Cond
	// queue is in order of arrival.
	queue    []queuedConnection
	isClosed bool
}

type queuedConnection struct {
	net.Conn
	arrivalTime time.Time
}

// NewGate takes over listener. It calls reportShed for each connection that it closes
// unserved, and for each failed accept.
func NewGate(listener net.Listener, reportShed func()) *Gate {
	g := &Gate{Listener: listener, reportShed: reportShed}
	g.hasInput = sync.NewCond(&g.mutex)
	go g.fillQueue()
	return g
}

func (g *Gate) fillQueue() {
	for {
		connection, err := g.Listener.Accept()
		g.mutex.Lock()
		if err == nil {
			g.queue = append(g.queue, queuedConnection{connection, time.Now()})
		}
		g.isClosed = errors.Is(err, net.ErrClosed)
		g.shedOldest(time.Now())
		g.hasInput.Signal()
		g.mutex.Unlock()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.reportShed()
			time.Sleep(acceptRetryInterval)
		}
	}
}

// shedOldest requires g.mutex.
func (g *Gate) shedOldest(now time.Time) {
	for len(g.queue) > 0 && (g.isClosed || len(g.queue) > maxQueueLength || now.Sub(g.queue[0].arrivalTime) > maxQueueDelay) {
		_ = g.takeConnection(0).Close()
		g.reportShed()
	}
}

// takeConnection removes the first or the last entry. It requires g.mutex.
func (g *Gate) takeConnection(index int) net.Conn {
	connection := g.queue[index].Conn
	g.queue[index] = queuedConnection{}
	if index == 0 {
		g.queue = g.queue[1:]
	} else {
		g.queue = g.queue[:index]
	}
	return connection
}

// Accept implements net.Listener. Only one goroutine may call it.
func (g *Gate) Accept() (net.Conn, error) {
	runtime.Gosched()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.shedOldest(time.Now()); len(g.queue) == 0; g.hasInput.Wait() {
		if g.isClosed {
			return nil, net.ErrClosed
		}
	}
	if time.Since(g.queue[0].arrivalTime) > congestedDelay {
		return g.takeConnection(len(g.queue) - 1), nil
	}
	return g.takeConnection(0), nil
}
