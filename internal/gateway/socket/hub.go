package socket

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/serial"
)

const (
	// sweepInterval is the resolution of heartbeats. It spreads them over time.
	sweepInterval      = 25 * time.Millisecond
	sweepsPerHeartbeat = int(signaling.HeartbeatInterval / sweepInterval)
	// firstHeartbeatDelay is short, because a client repeats an unanswered join when it gets a heartbeat.
	firstHeartbeatDelay = 525 * time.Millisecond
	// congestedHeartbeatInterval gives two thirds of the heartbeats' processor time to joins. It
	// applies until congestionHoldTime after the last congestion, and to each waiting socket.
	congestedHeartbeatInterval = 3 * time.Second
	congestionHoldTime         = 5 * time.Second
	// pingInterval is also the ping's timeout, so a vanished client is noticed within twice this time.
	pingInterval = 10 * time.Second
)

var heartbeatPayload = []byte("{}")

// Hub has the open sockets of a gateway. It is safe for concurrent use.
type Hub struct {
	startTime time.Time
	// sweepTime is the time.Duration from startTime to the last sweep.
	sweepTime   atomic.Int64
	isCongested func() bool
	// recoveryTime is the sweepTime from which the normal heartbeat interval applies.
	recoveryTime atomic.Int64
	writers      writerPool

	mutex   sync.Mutex
	sockets []*Socket
}

// NewHub returns a hub with no sockets. Run starts its heartbeats.
func NewHub(isCongested func() bool) *Hub {
	return &Hub{startTime: time.Now(), isCongested: isCongested}
}

// GetHeartbeatInterval returns the interval that the gateway's load currently permits.
func (h *Hub) GetHeartbeatInterval() time.Duration {
	if h.sweepTime.Load() < h.recoveryTime.Load() {
		return congestedHeartbeatInterval
	}
	return signaling.HeartbeatInterval
}

// Accept completes the WebSocket handshake on a connection of WrapListener. On an error it has answered the request.
// The caller reads from the socket until that fails, and then closes it.
func (h *Hub) Accept(writer http.ResponseWriter, request *http.Request) (*Socket, error) {
	output := &batchWriter{}
	// Any site may embed the client. A join is authorized by its token, never by a cookie.
	connection, err := websocket.Accept(smallBufferWriter{writer, output}, request, &websocket.AcceptOptions{Subprotocols: []string{signaling.Subprotocol}, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	if connection.Subprotocol() != signaling.Subprotocol {
		err := fmt.Errorf("the client must offer the WebSocket subprotocol %s", signaling.Subprotocol)
		_ = connection.Close(websocket.StatusProtocolError, err.Error())
		return nil, err
	}
	connection.SetReadLimit(signaling.MaxClientMessageBytes)
	s := &Socket{hub: h, connection: connection, output: output, limiter: rate.NewLimiter(messagesPerSecond, messageBurst)}
	s.heartbeatDelay, s.announcedInterval = firstHeartbeatDelay, signaling.HeartbeatInterval
	s.acceptsFragments = request.URL.Query().Get(signaling.FragmentsParameter) == "1"
	s.outbox = serial.NewQueue(s.write)
	s.outbox.StartTask = h.writers.startWrite
	now := h.sweepTime.Load()
	s.lastSendTime.Store(now)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.index, s.nextPingTime = len(h.sockets), time.Duration(now)+pingInterval
	h.sockets = append(h.sockets, s)
	return s, nil
}

// GetCount returns the number of sockets that are not completely closed.
func (h *Hub) GetCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.sockets)
}

// CloseAll closes every socket after the payload that makeLastPayload returns for it.
func (h *Hub) CloseAll(makeLastPayload func() []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range h.sockets {
		s.Close(makeLastPayload())
	}
}

// Run sends heartbeats and pings until ctx ends, and then aborts the remaining sockets.
func (h *Hub) Run(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			h.serviceSockets(time.Since(h.startTime))
		case <-ctx.Done():
			h.mutex.Lock()
			defer h.mutex.Unlock()
			for _, s := range h.sockets {
				s.abort()
			}
			return
		}
	}
}

func (h *Hub) serviceSockets(now time.Duration) {
	h.sweepTime.Store(int64(now))
	if h.isCongested() {
		h.recoveryTime.Store(int64(now + congestionHoldTime))
	}
	// The phase spreads the announcements of the normal interval, and so the later heartbeats.
	hubInterval, phase := h.GetHeartbeatInterval(), int(now/sweepInterval)%sweepsPerHeartbeat
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range h.sockets {
		interval := hubInterval
		if s.isWaiting.Load() {
			interval = congestedHeartbeatInterval
		}
		if now-time.Duration(s.lastSendTime.Load()) > s.heartbeatDelay || s.announcedInterval > interval && s.index%sweepsPerHeartbeat == phase {
			s.sendHeartbeat(interval)
		}
		if now >= s.nextPingTime {
			s.nextPingTime = now + pingInterval
			go s.ping(pingInterval)
		}
	}
}

// sendHeartbeat requires hub.mutex.
func (s *Socket) sendHeartbeat(interval time.Duration) {
	payload := heartbeatPayload
	if interval != s.announcedInterval {
		payload = fmt.Appendf(nil, `{"heartbeat_interval_ms":%d}`, interval.Milliseconds())
	}
	s.announcedInterval, s.heartbeatDelay = interval, interval-sweepInterval
	s.Send(payload)
}

func (h *Hub) remove(s *Socket) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if lastIndex := len(h.sockets) - 1; s.index >= 0 {
		last := h.sockets[lastIndex]
		h.sockets[s.index], last.index = last, s.index
		h.sockets[lastIndex], h.sockets, s.index = nil, h.sockets[:lastIndex], -1
	}
}
