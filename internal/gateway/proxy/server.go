package proxy

import (
	"context"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/stack"
)

// AttachFunc gives connection to the meeting that the join in its KIND_OPEN frame names.
// It returns nil if this gateway does not own that meeting. It may block until ctx ends with the connection.
type AttachFunc func(ctx context.Context, connection meeting.Connection, open *clusterpb.ProxyFrame) Upstream

type server struct {
	*endpoint
	attach AttachFunc

	tableMutex sync.Mutex
	// upstreams is nil after the stream has ended.
	upstreams map[uint64]Upstream
}

// pendingUpstream stands for a connection that is being attached, and cancels that when the connection ends.
type pendingUpstream struct{ cancelAttach context.CancelFunc }

// Deliver is not reached, because the caller forwards nothing before KIND_ACCEPT.
func (p pendingUpstream) Deliver([]byte)                   {}
func (p pendingUpstream) Detach()                          { p.cancelAttach() }
func (p pendingUpstream) DetachAfterSilence(time.Duration) { p.cancelAttach() }

type proxiedConnection struct {
	server *server
	id     uint64
}

// Serve runs the owner's end of stream, until the stream or ctx ends.
func Serve(ctx context.Context, stream clusterpb.Gateway_ProxyServer, attach AttachFunc) error {
	// A silent caller needs no report: its clients can use another gateway.
	s := &server{endpoint: newEndpoint(ctx, func() {}), attach: attach, upstreams: map[uint64]Upstream{}}
	err := s.exchangeFrames(stream, s.handleFrame)
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	for _, upstream := range s.upstreams {
		upstream.Detach()
	}
	s.upstreams = nil
	return err
}

func (s *server) handleFrame(frame *clusterpb.ProxyFrame, connectionID uint64) {
	s.tableMutex.Lock()
	upstream, isKnown := s.upstreams[connectionID]
	if frame.Kind == clusterpb.ProxyFrame_KIND_OPEN && !isKnown && s.upstreams != nil {
		ctx, cancel := context.WithCancel(s.ctx)
		s.upstreams[connectionID] = pendingUpstream{cancel}
		go func() {
			defer cancel()
			stack.Grow()
			s.openConnection(ctx, connectionID, frame)
		}()
	} else if frame.Kind == clusterpb.ProxyFrame_KIND_CLOSE {
		delete(s.upstreams, connectionID)
	}
	s.tableMutex.Unlock()
	switch {
	case upstream == nil:
	case frame.Kind == clusterpb.ProxyFrame_KIND_MESSAGE:
		upstream.Deliver(frame.Payload)
	case frame.Kind == clusterpb.ProxyFrame_KIND_CLOSE:
		upstream.DetachAfterSilence(time.Duration(frame.SilenceMs) * time.Millisecond)
	}
}

func (s *server) openConnection(ctx context.Context, connectionID uint64, frame *clusterpb.ProxyFrame) {
	upstream := s.attach(ctx, proxiedConnection{s, connectionID}, frame)
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	_, isOpen := s.upstreams[connectionID]
	switch {
	case upstream == nil:
		delete(s.upstreams, connectionID)
		s.queueFrame(clusterpb.ProxyFrame_KIND_REJECT, connectionID, nil)
	case isOpen:
		s.upstreams[connectionID] = newInbox(upstream, proxiedConnection{s, connectionID})
		s.queueFrame(clusterpb.ProxyFrame_KIND_ACCEPT, connectionID, nil)
	default:
		upstream.Detach()
	}
}

func (c proxiedConnection) Send(payload []byte) {
	c.server.queueFrame(clusterpb.ProxyFrame_KIND_MESSAGE, c.id, payload)
}

func (c proxiedConnection) Close(lastPayload []byte) {
	c.server.tableMutex.Lock()
	defer c.server.tableMutex.Unlock()
	delete(c.server.upstreams, c.id)
	c.server.queueFrame(clusterpb.ProxyFrame_KIND_CLOSE, c.id, lastPayload)
}
