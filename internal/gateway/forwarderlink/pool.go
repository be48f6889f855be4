// Package forwarderlink keeps one control stream to each forwarder that a gateway's
// meetings use, and multiplexes the meetings' commands and events over it.
package forwarderlink

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// idleTimeout spares the TLS handshake for a forwarder that gets another meeting soon.
const idleTimeout = 30 * time.Second

// Handler receives one meeting's side of a stream. Its methods must not block.
type Handler interface {
	HandleForwarderEvents(incarnation uint64, events ...*clusterpb.Event)
	// HandleStreamReset reports that commands and events may have been lost. The
	// channel discards commands until Resume.
	HandleStreamReset(incarnation uint64)
}

// Pool has the links of one gateway. It is safe for concurrent use.
type Pool struct {
	dial             func(address string) (*grpc.ClientConn, error)
	reportFailedPath func(lease.Path)
	logger           *slog.Logger

	mutex   sync.Mutex
	links   map[uint64]*link
	probes  map[uint64]context.CancelFunc
	workers sync.WaitGroup
}

// NewPool returns a pool that connects with dial.
func NewPool(dial func(address string) (*grpc.ClientConn, error), reportFailedPath func(lease.Path), logger *slog.Logger) *Pool {
	return &Pool{dial: dial, reportFailedPath: reportFailedPath, logger: logger, links: map[uint64]*link{}, probes: map[uint64]context.CancelFunc{}}
}

// Channel is one meeting's access to one forwarder.
type Channel interface {
	// Send queues commands for one message, without blocking.
	Send(commands ...*clusterpb.Command)
	Resume()
	Close()
}

// OpenChannel directs the meeting's events from forwarder to handler. It does not wait for a connection.
func (p *Pool) OpenChannel(forwarder *clusterpb.Node, meetingID string, handler Handler) Channel {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := p.links[forwarder.Incarnation]
	if l == nil {
		ctx, cancel := context.WithCancel(context.Background())
		l = &link{forwarder: forwarder, cancel: cancel, channels: map[string]*channel{}, wakeups: make(chan struct{}, 1)}
		p.links[forwarder.Incarnation] = l
		p.workers.Go(func() { l.run(ctx, p.dial, p.reportFailedPath, p.logger.With("forwarder", forwarder.Name)) })
	}
	return l.openChannel(meetingID, handler)
}

// CloseIdleLinks closes the links that no meeting uses. The gateway calls it periodically.
func (p *Pool) CloseIdleLinks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for incarnation, l := range p.links {
		if l.isIdle() {
			l.cancel()
			delete(p.links, incarnation)
		}
	}
}

// Close closes all links. No channel may be opened afterwards.
func (p *Pool) Close() {
	p.SetProbeTargets(nil)
	p.mutex.Lock()
	for _, l := range p.links {
		l.cancel()
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
