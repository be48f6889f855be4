package socket

import (
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// congestedDelay is the wait at which the gateway starts to save processor time at the cost of latency.
	congestedDelay = 100 * time.Millisecond
	// minCongestionTime lets the savings empty the queue, which would otherwise stay at congestedDelay.
	minCongestionTime = 2 * time.Second
	// reorderDelay is the wait at which the gate serves the newest connection first. In
	// arrival order, an overload would make every client wait until it has given up.
	reorderDelay = 300 * time.Millisecond
	// maxQueueDelay lets a browser recognize the refusal.
	maxQueueDelay = signaling.OverloadRefusalDelay
	// refusalTimeout bounds the wait for the first bytes of a connection that is refused.
	refusalTimeout = 50 * time.Millisecond
	// requestBufferBytes holds a ClientHello or an HTTP request.
	requestBufferBytes = 4096
	// acceptRetryInterval follows a failed accept, which normally means that no descriptor is free.
	acceptRetryInterval = 50 * time.Millisecond
)

// Gate is a listener that gives new connections a lower priority than all other work of the process.
//
// The Go scheduler has no priorities, so a burst of TLS handshakes delays heartbeats and lease
// renewals. The connected clients then reconnect, which adds more handshakes. Accept yields
// before it returns a connection, so handshakes get only the processor time that nothing else
// is waiting for. A waiting connection has no goroutine and is not read, and its refusal needs no
// handshake (journal/gateway-overload.md). Members who reconnect are served before the others.
type Gate struct {
	net.Listener
	options GateOptions

	mutex    sync.Mutex
	hasInput *sync.Cond
	// queue is in order of arrival.
	queue []queuedConnection
	// The first inspectedCount entries of queue have waited for reorderDelay, and are no reconnections.
	inspectedCount int
	// reconnections has the others that have waited for that long, in order of arrival.
	reconnections []queuedConnection
	isClosed      bool
	// recoveryTime ends the congestion.
	recoveryTime time.Time
}

type queuedConnection struct {
	net.Conn
	arrivalTime time.Time
}

// GateOptions configures NewGate. All fields are required.
type GateOptions struct {
	// MaxQueueLength bounds the descriptors of waiting connections.
	MaxQueueLength int
	// Refusal is written to each connection that is not served in time.
	Refusal string
	// ReportShed is called for each refusal and for each failed accept.
	ReportShed func()
	// WaitForBacklog returns when the work that is queued outside the Go scheduler has had its turn.
	WaitForBacklog func()
	// IsReconnection reports whether the first bytes of a connection come from a member. It must not retain them.
	IsReconnection func(firstBytes []byte) bool
}

var requestBuffers = sync.Pool{New: func() any { return new([requestBufferBytes]byte) }}

// NewGate takes over listener.
func NewGate(listener net.Listener, options GateOptions) *Gate {
	g := &Gate{Listener: listener, options: options}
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
			g.options.ReportShed()
			time.Sleep(acceptRetryInterval)
		}
	}
}

// shedOldest requires g.mutex.
func (g *Gate) shedOldest(now time.Time) {
	g.separateReconnections(now)
	for _, queue := range [...]*[]queuedConnection{&g.queue, &g.reconnections} {
		for len(*queue) > 0 && (g.isClosed || g.countConnections() > g.options.MaxQueueLength || now.Sub((*queue)[0].arrivalTime) > maxQueueDelay) {
			go g.refuseConnection(g.takeConnection(queue, 0))
			g.options.ReportShed()
		}
	}
}

// separateReconnections inspects each connection once, when it loses its position to newer ones. It requires g.mutex.
func (g *Gate) separateReconnections(now time.Time) {
	for g.inspectedCount < len(g.queue) && now.Sub(g.queue[g.inspectedCount].arrivalTime) > reorderDelay {
		buffer := requestBuffers.Get().(*[requestBufferBytes]byte)
		if entry := g.queue[g.inspectedCount]; g.options.IsReconnection(buffer[:peekWithoutBlocking(entry.Conn, buffer[:])]) {
			g.reconnections = append(g.reconnections, entry)
			g.takeConnection(&g.queue, g.inspectedCount)
		} else {
			g.inspectedCount++
		}
		requestBuffers.Put(buffer)
	}
}

// countConnections requires g.mutex.
func (g *Gate) countConnections() int { return len(g.queue) + len(g.reconnections) }

// refuseConnection ignores errors, which mean that the client has gone.
func (g *Gate) refuseConnection(connection net.Conn) {
	// Closing a socket with unread data sends a reset, which can discard the refusal.
	buffer := requestBuffers.Get().(*[requestBufferBytes]byte)
	_ = connection.SetReadDeadline(time.Now().Add(refusalTimeout))
	_, _ = connection.Read(buffer[:])
	requestBuffers.Put(buffer)
	_, _ = io.WriteString(connection, g.options.Refusal)
	_ = connection.Close()
}

// IsCongested reports whether connections arrive faster than the process serves them.
func (g *Gate) IsCongested() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if g.isAnyWaitAbove(congestedDelay) {
		g.recoveryTime = now.Add(minCongestionTime)
	}
	return now.Before(g.recoveryTime)
}

// isAnyWaitAbove requires g.mutex, and a delay of at most reorderDelay.
func (g *Gate) isAnyWaitAbove(delay time.Duration) bool {
	return len(g.reconnections) > 0 || len(g.queue) > 0 && time.Since(g.queue[0].arrivalTime) > delay
}

// takeConnection removes an entry of g.queue or g.reconnections. It requires g.mutex.
func (g *Gate) takeConnection(queue *[]queuedConnection, index int) net.Conn {
	connection := (*queue)[index].Conn
	if index == 0 {
		(*queue)[0] = queuedConnection{}
		*queue = (*queue)[1:]
	} else {
		*queue = slices.Delete(*queue, index, index+1)
	}
	if queue == &g.queue && index < g.inspectedCount {
		g.inspectedCount--
	}
	return connection
}

// Accept implements net.Listener. Only one goroutine may call it.
func (g *Gate) Accept() (net.Conn, error) {
	g.options.WaitForBacklog()
	runtime.Gosched()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.shedOldest(time.Now()); g.countConnections() == 0; g.hasInput.Wait() {
		if g.isClosed {
			return nil, net.ErrClosed
		}
	}
	switch {
	case len(g.reconnections) > 0:
		return g.takeConnection(&g.reconnections, len(g.reconnections)-1), nil
	case g.isAnyWaitAbove(reorderDelay):
		return g.takeConnection(&g.queue, len(g.queue)-1), nil
	}
	return g.takeConnection(&g.queue, 0), nil
}
