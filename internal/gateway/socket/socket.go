// Package socket serves the clients' WebSockets: bounded send queues, heartbeats and the
// detection of dead peers. A socket has one goroutine, which reads, and no timer.
package socket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/serial"
)

const (
	// maxQueuedBytes fits two snapshots of the largest roster. A client that falls further
	// behind is disconnected, and gets one delta when it resumes.
	maxQueuedBytes = 4 << 20
	// A client may send messagesPerSecond, counted in units of messageUnitBytes.
	messagesPerSecond, messageBurst, messageUnitBytes = 200, 600, 4096
)

// ErrTooManyMessages is the error of a Read beyond the connection's rate limit.
var ErrTooManyMessages = errors.New("the connection sends too many messages")

// Socket is one client's WebSocket. Only Read blocks.
type Socket struct {
	hub        *Hub
	connection *websocket.Conn
	output     *batchWriter
	outbox     *serial.Queue[outboundItem]
	limiter    *rate.Limiter
	// acceptsFragments is signaling.FragmentsParameter.
	acceptsFragments bool

	queuedBytes atomic.Int64
	isClosed    atomic.Bool
	// isWaiting is set by SetWaiting.
	isWaiting atomic.Bool
	// progressCount counts the client's signaling.ProgressReport messages.
	progressCount atomic.Uint32
	// lastSendTime is a time.Duration of the hub's clock, in the resolution of its sweeps.
	lastSendTime atomic.Int64
	// lastReceiveTime is like lastSendTime. silence is its age when a ping failed.
	lastReceiveTime, silence atomic.Int64
	// The remaining fields are guarded by hub.mutex.
	index                        int
	heartbeatDelay, nextPingTime time.Duration
	// announcedInterval is the heartbeat interval that the client expects.
	announcedInterval time.Duration
}

type outboundItem struct {
	payload []byte
	isLast  bool
}

// Read returns the next message. Only one goroutine may call it.
func (s *Socket) Read() ([]byte, error) {
	for {
		_, payload, err := s.connection.Read(context.Background())
		s.lastReceiveTime.Store(s.hub.sweepTime.Load())
		if err == nil && !s.limiter.AllowN(time.Now(), 1+len(payload)/messageUnitBytes) {
			return nil, ErrTooManyMessages
		}
		if err != nil || string(payload) != signaling.ProgressReport {
			return payload, err
		}
		s.progressCount.Add(1)
	}
}

// SendHeartbeat queues a heartbeat before it is due.
func (s *Socket) SendHeartbeat() { s.Send(heartbeatPayload) }

// SetWaiting selects the long heartbeat interval, for a client that only waits to retry its join.
func (s *Socket) SetWaiting(isWaiting bool) { s.isWaiting.Store(isWaiting) }

// Send queues one text message. The caller must not modify payload afterwards.
func (s *Socket) Send(payload []byte) {
	if s.isClosed.Load() {
		return
	}
	if s.queuedBytes.Add(int64(len(payload))) > maxQueuedBytes {
		s.abort()
		return
	}
	s.lastSendTime.Store(s.hub.sweepTime.Load())
	s.outbox.Push(outboundItem{payload: payload})
}

// Close ends the connection after the queued messages and lastPayload, which may be nil.
func (s *Socket) Close(lastPayload []byte) {
	if !s.isClosed.Swap(true) {
		s.outbox.Push(outboundItem{payload: lastPayload, isLast: true})
	}
}

// IsClosed reports whether Send discards its messages.
func (s *Socket) IsClosed() bool { return s.isClosed.Load() }

// GetSilence returns for how long the client had been silent when a timeout closed the socket, or else zero.
func (s *Socket) GetSilence() time.Duration { return time.Duration(s.silence.Load()) }

// abort closes the connection at once, and discards its backlog.
func (s *Socket) abort() {
	s.isClosed.Store(true)
	// Closing TLS may wait for the peer. The error says only that it was closed before.
	go func() {
		_ = s.connection.CloseNow()
		s.hub.remove(s)
	}()
}

// write does not block, because it shares its goroutine with other sockets.
func (s *Socket) write(items []outboundItem) {
	var err error
	isLast := false
	s.output.beginBatch()
	for _, item := range items {
		if item.payload != nil {
			err = s.writeMessage(item.payload)
		}
		s.queuedBytes.Add(-int64(len(item.payload)))
		if isLast = item.isLast; isLast || err != nil {
			break
		}
	}
	if errors.Join(err, s.output.endBatch()) != nil {
		s.abort()
	} else if isLast {
		// The closing handshake keeps a reset from discarding the last message.
		go func() {
			_ = s.connection.Close(websocket.StatusNormalClosure, "")
			s.hub.remove(s)
		}()
	}
}

func (s *Socket) ping(timeout time.Duration) {
	progressCount := s.progressCount.Load()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if s.connection.Ping(ctx) == nil {
		s.lastReceiveTime.Store(s.hub.sweepTime.Load())
	} else if s.progressCount.Load() == progressCount {
		if ctx.Err() != nil {
			s.silence.Store(s.hub.sweepTime.Load() - s.lastReceiveTime.Load())
		}
		s.abort()
	}
}
