package client

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// eventQueueLength holds about 2 s of 32 tiles. Media may fill half of it.
	eventQueueLength = 4096
	// receiveBufferBytes holds simultaneous keyframes of all tiles, if the system permits that size.
	receiveBufferBytes = 1 << 20
)

// socketHost is the Host and the Observer of a Client. A mutex takes the role of the event loop.
type socketHost struct {
	httpClient *http.Client
	// gatewayClient is httpClient with this session's own TLS session cache.
	gatewayClient *http.Client
	startTime     time.Time
	// socket is nil for a session without media.
	socket     *net.UDPConn
	goroutines sync.WaitGroup
	events     chan Event
	joined     chan struct{}
	// closeCause is written before closed and events are closed.
	closed     chan struct{}
	closeCause error

	// mutex guards the engine and the following fields.
	mutex     sync.Mutex
	engine    *Engine
	timer     *time.Timer
	paths     pathSelector
	webSocket *WebSocket
	// backup is nil, or has backupID.
	backup     *WebSocket
	backupID   ConnectionID
	waiters    map[uint64]chan<- error
	assemblers map[signaling.SourceID]*PictureAssembler
	// acknowledgement is that of the join, and stays the same after a resume.
	acknowledgement signaling.Joined
}

func newSocketHost(httpClient *http.Client) *socketHost {
	host := &socketHost{
		httpClient:    httpClient,
		gatewayClient: cloneWithSessionCache(httpClient),
		startTime:     time.Now(),
		events:        make(chan Event, eventQueueLength),
		joined:        make(chan struct{}),
		closed:        make(chan struct{}),
		waiters:       make(map[uint64]chan<- error),
		assemblers:    make(map[signaling.SourceID]*PictureAssembler),
	}
	host.paths = pathSelector{host: host, routes: make(map[netip.AddrPort]*route)}
	return host
}

func (h *socketHost) PostTask(task func(now time.Duration)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	task(time.Since(h.startTime))
}

func (h *socketHost) OpenConnection(connection ConnectionID, gatewayURL string) {
	h.webSocket = h.openWebSocket(connection, gatewayURL, func() {})
}

func (h *socketHost) OpenBackupConnection(connection ConnectionID, gatewayURL string) {
	h.backupID, h.backup = connection, h.openWebSocket(connection, gatewayURL, func() {
		h.PostTask(func(now time.Duration) { h.engine.HandleBackupOpened(now, connection) })
	})
}

func (h *socketHost) openWebSocket(connection ConnectionID, gatewayURL string, onOpen func()) *WebSocket {
	h.goroutines.Add(1)
	return OpenBackupWebSocket(gatewayURL, h.gatewayClient, onOpen,
		func(message *signaling.ServerMessage, _ int) {
			h.PostTask(func(now time.Duration) { h.engine.HandleMessage(now, connection, message) })
		},
		func(cause error) {
			defer h.goroutines.Done()
			h.PostTask(func(now time.Duration) { h.engine.HandleConnectionClosed(now, connection, cause) })
		})
}

func (h *socketHost) GetHandshakeProgress() HandshakeProgress {
	return h.webSocket.GetHandshakeProgress()
}

func (h *socketHost) SendMessage(_ ConnectionID, message *signaling.ClientMessage) {
	h.webSocket.SendMessage(message)
}

func (h *socketHost) CloseConnection(connection ConnectionID) {
	if connection == h.backupID {
		h.backup.Close()
	} else {
		h.webSocket.Close()
		h.webSocket = h.backup
	}
	h.backup, h.backupID = nil, 0
}

func (h *socketHost) SendDatagram(remote netip.AddrPort, datagram []byte) {
	h.paths.sendDatagram(time.Since(h.startTime), remote, datagram)
}

func (h *socketHost) ScheduleTimer(deadline time.Duration) {
	delay := deadline - time.Since(h.startTime)
	if h.timer == nil {
		h.timer = time.AfterFunc(delay, func() { h.PostTask(h.engine.HandleTimer) })
	} else {
		h.timer.Reset(delay)
	}
}

func (h *socketHost) readDatagrams(socket *net.UDPConn) {
	_ = socket.SetReadBuffer(receiveBufferBytes)
	// One byte more than the limit lets the engine recognize a truncated datagram.
	buffer := make([]byte, maxDatagramBytes+1)
	for {
		length, remote, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			remote = netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())
			h.PostTask(func(now time.Duration) { h.paths.handleDatagram(now, nil, remote, buffer[:length]) })
		}
	}
}

func (h *socketHost) ObserveEvent(_ time.Duration, event Event) {
	h.enqueueEvent(event)
	switch event := event.(type) {
	case JoinedEvent:
		h.paths.credentials = event.TURN
		if !event.Resumed {
			h.acknowledgement = *event.Joined
			close(h.joined)
		}
	case AttemptEndedEvent:
		// A request that the session's end interrupts gets that end's cause.
		if waiter := h.waiters[event.Request.RequestID]; waiter != nil && event.Final && !errors.Is(event.Err, ErrClosed) {
			waiter <- event.Err
			delete(h.waiters, event.Request.RequestID)
		}
	case ClosedEvent:
		h.releaseResources(event.Cause)
	}
}

func (h *socketHost) releaseResources(cause error) {
	h.closeCause = cause
	close(h.closed)
	close(h.events)
	for requestID, waiter := range h.waiters {
		waiter <- h.engine.membership.requests.getAbandonedError(requestID, cause)
	}
	h.waiters, h.assemblers, h.paths.credentials = nil, nil, nil
	h.paths.closeAllocations()
	if h.timer != nil {
		h.timer.Stop()
	}
	if h.socket != nil {
		_ = h.socket.Close()
	}
}

func (h *socketHost) getCloseError() error {
	if h.closeCause == nil {
		return ErrClosed
	}
	return h.closeCause
}

// enqueueEvent never blocks, because the mutex makes it the only sender.
func (h *socketHost) enqueueEvent(event Event) {
	if len(h.events) == cap(h.events) {
		select {
		case <-h.events:
		default:
		}
	}
	h.events <- event
}

func (h *socketHost) ObserveArrival(time.Duration, *Packet) {}

func (h *socketHost) DeliverPacket(now time.Duration, packet *Packet) {
	isBehind := len(h.events) >= eventQueueLength/2
	if packet.IsAudio() {
		if !isBehind {
			frame := AudioFrame{Data: bytes.Clone(packet.Data), Timestamp: packet.Timestamp, Level: packet.AudioLevel}
			h.enqueueEvent(AudioEvent{SourceID: packet.SourceID, AudioFrame: frame, AfterGap: packet.AfterGap, Position: packet.Position, UplinkState: packet.UplinkState})
		}
		return
	}
	assembler := h.assemblers[packet.SourceID]
	if assembler == nil {
		assembler = new(PictureAssembler)
		h.assemblers[packet.SourceID] = assembler
	}
	if isBehind {
		assembler.Reset()
	} else if picture, isComplete := assembler.AddPacket(packet); isComplete {
		h.enqueueEvent(PictureEvent{SourceID: packet.SourceID, Picture: picture})
	} else if assembler.NeedsKeyframe() {
		h.engine.RequestKeyframe(now, packet.SourceID)
	}
}
