package generator

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/clusternet"
)

// disconnectedSocketLifetime is how long a silent client's socket stays open, so that the gateway
// must detect the silence itself.
const disconnectedSocketLifetime = time.Minute

// maxJoinSchedulingDelay is the scheduling delay above which a new session's join is discarded, and so recorded as unanswered.
// An engine runs on scheduled time. It would otherwise repeat a session ID after the deletion of its meeting in real time.
const maxJoinSchedulingDelay = 5 * time.Second

// gatewayConnection is a signalingConnection or a virtualConnection.
type gatewayConnection interface {
	client.HandshakeMonitor
	SendMessage(message *signaling.ClientMessage)
	Close()
	disconnect()
}

// signalingConnection is one WebSocket of a session, through the emulated link.
type signalingConnection struct {
	*client.WebSocket
	generator   *Generator
	recordDelay func(deadline time.Time)
	// source is invalid if the system selects the source address.
	source netip.Addr
	// hasMessage belongs to the WebSocket's goroutine.
	hasMessage bool

	mutex            sync.Mutex
	uplink, downlink scheduledLink
	socket           *delayedConnection
	isDisconnected   bool
}

// OpenConnection implements client.Host.
func (s *session) OpenConnection(id client.ConnectionID, gatewayURL string) {
	s.connectionID, s.connection = id, s.connectToGateway(id, gatewayURL, func() {})
}

// OpenBackupConnection implements client.BackupHost.
func (s *session) OpenBackupConnection(id client.ConnectionID, gatewayURL string) {
	s.backupID, s.backup = id, s.connectToGateway(id, gatewayURL, func() {
		s.PostTask(func(now time.Duration) { s.engine.HandleBackupOpened(now, id) })
	})
}

func (s *session) connectToGateway(id client.ConnectionID, gatewayURL string, onOpen func()) gatewayConnection {
	seed := s.seed + uint64(id)<<8
	uplink, downlink := newScheduledLink(s.plan.Participant, true, seed), newScheduledLink(s.plan.Participant, false, seed+1)
	if s.loop.generator.options.Virtual != nil {
		connection := &virtualConnection{session: s, id: id, uplink: uplink, downlink: downlink, onOpen: onOpen}
		connection.startHandshake(gatewayURL, connectionHandshakeCount)
		return connection
	}
	connection := &signalingConnection{generator: s.loop.generator, recordDelay: s.loop.recordSignalingDelay, source: s.sourceAddress, uplink: uplink, downlink: downlink}
	if s.tlsConfig == nil {
		s.tlsConfig = client.AddSessionCache(s.loop.generator.tlsConfig)
	}
	httpClient := &http.Client{Transport: &http.Transport{DialContext: connection.dialGateway, TLSClientConfig: s.tlsConfig, DisableKeepAlives: true}}
	connection.WebSocket = client.OpenBackupWebSocket(gatewayURL, httpClient, onOpen,
		func(message *signaling.ServerMessage, byteCount int) {
			s.postMessage(id, connection.getDeliveryTime(), message, byteCount)
		},
		func(err error) { s.postClose(id, connection.getCloseTime(), err) })
	return connection
}

func (s *session) postMessage(id client.ConnectionID, deliveryTime time.Duration, message *signaling.ServerMessage, byteCount int) {
	s.loop.postTask(s, deliveryTime, func(time.Duration) {
		s.runInOrder(isCostlyMessage(message), func(now time.Duration) { s.handleMessage(now, id, message, byteCount) })
	})
}

func (s *session) postClose(id client.ConnectionID, deliveryTime time.Duration, err error) {
	s.loop.postTask(s, deliveryTime, func(time.Duration) {
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			s.loop.reportError(err)
		}
		s.runInOrder(false, func(now time.Duration) { s.engine.HandleConnectionClosed(now, id, err) })
	})
}

// GetHandshakeProgress implements client.HandshakeMonitor.
func (s *session) GetHandshakeProgress() client.HandshakeProgress {
	if s.connection == nil {
		return client.HandshakeProgress{}
	}
	return s.connection.GetHandshakeProgress()
}

// SendMessage implements client.Host.
func (s *session) SendMessage(id client.ConnectionID, message *signaling.ClientMessage) {
	if s.connection != nil && s.connectionID == id {
		s.loop.recordDelay(s.now)
		if message.Join == nil || message.Join.Resume || s.loop.clockTime-s.now <= maxJoinSchedulingDelay {
			s.connection.SendMessage(message)
		}
	}
}

// CloseConnection implements client.Host.
func (s *session) CloseConnection(id client.ConnectionID) {
	if s.connection != nil && s.connectionID == id {
		s.connection.Close()
		s.connection, s.connectionID, s.backup = s.backup, s.backupID, nil
	} else if s.backup != nil && s.backupID == id {
		s.backup.Close()
		s.backup = nil
	}
}

// handleMessage passes a message to the engine, without an acknowledgement that the plan drops.
func (s *session) handleMessage(now time.Duration, id client.ConnectionID, message *signaling.ServerMessage, byteCount int) {
	if s.dropAcknowledgement(now, message) {
		if message.Joined != nil {
			return
		}
		// The same message may carry a delta, which a reliable connection does not lose.
		message.RequestID, message.Acknowledgement = 0, nil
	}
	s.messageBytes = byteCount
	s.engine.HandleMessage(now, id, message)
}

// getDeliveryTime returns when the link delivers the message that was just read. After the
// handshakes, the loop's timer wheel waits for that time in place of the socket.
func (c *signalingConnection) getDeliveryTime() time.Duration {
	c.socket.isReadAhead = true
	c.hasMessage = true
	return c.socket.deliveryTime.Sub(c.generator.start)
}

// getCloseTime returns when the link delivers the end of the stream, or 0 if it has already.
func (c *signalingConnection) getCloseTime() time.Duration {
	if !c.hasMessage {
		return 0
	}
	return c.getDeliveryTime()
}

func (c *signalingConnection) getDelay(isUplink bool, byteCount int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isUplink {
		return c.uplink.getStreamDelay(c.generator.readClock(), byteCount)
	}
	return c.downlink.getStreamDelay(c.generator.readClock(), byteCount)
}

// dialGateway takes one round trip of the emulated link, as TCP's handshake does.
func (c *signalingConnection) dialGateway(ctx context.Context, network, address string) (net.Conn, error) {
	deadline := time.Now().Add(c.getDelay(true, 0) + c.getDelay(false, 0))
	select {
	case <-time.After(time.Until(deadline)):
		c.recordDelay(deadline)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	dialer := clusternet.NewDialer(c.source)
	dialer.KeepAlive = -1
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	delayed := newDelayedConnection(socket, c.getDelay, c.recordDelay)
	c.mutex.Lock()
	c.socket = delayed
	isDisconnected := c.isDisconnected
	c.mutex.Unlock()
	if isDisconnected {
		c.disconnect()
	}
	return delayed, nil
}

// disconnect stops all traffic of the connection without telling either end.
func (c *signalingConnection) disconnect() {
	c.mutex.Lock()
	c.isDisconnected = true
	socket := c.socket
	c.mutex.Unlock()
	if socket == nil {
		return
	}
	socket.disconnect()
	ctx, cancel := context.WithTimeout(c.generator.lifetime, disconnectedSocketLifetime)
	context.AfterFunc(ctx, func() {
		cancel()
		_ = socket.Conn.Close()
	})
}
