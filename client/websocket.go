package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/segmentio/encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// MessageHandler receives a message, which it must not modify, and the size of its JSON text.
// While a long message arrives, it gets empty ones of size 0, which the engine needs too.
type MessageHandler func(message *signaling.ServerMessage, byteCount int)

// WebSocket is a signaling connection for a Host. It keeps one goroutine, and a second
// while it writes. Its methods never block and are safe from any goroutine.
type WebSocket struct {
	cancelDial context.CancelFunc

	mutex sync.Mutex
	// connection is nil until the handshake completes.
	connection *websocket.Conn
	queue      []*signaling.ClientMessage
	progress   HandshakeProgress
	isWriting  bool
	isClosed   bool
}

// OpenWebSocket connects to the gateway with a base URL; a nil httpClient selects the default.
// It calls onMessage for each message and onClose exactly once at the end, also after
// Close. Both run on the connection's goroutine.
func OpenWebSocket(gatewayURL string, httpClient *http.Client, onMessage MessageHandler, onClose func(error)) *WebSocket {
	return OpenBackupWebSocket(gatewayURL, httpClient, func() {}, onMessage, onClose)
}

// OpenBackupWebSocket is OpenWebSocket for a BackupHost. It calls onOpen between the handshakes and the first message.
func OpenBackupWebSocket(gatewayURL string, httpClient *http.Client, onOpen func(), onMessage MessageHandler, onClose func(error)) *WebSocket {
	ctx, cancel := context.WithCancel(context.Background())
	socket := &WebSocket{cancelDial: cancel}
	go func() {
		connection, err := socket.dialGateway(ctx, gatewayURL, httpClient)
		if err != nil {
			onClose(err)
			return
		}
		onOpen()
		// The handshakes have grown this goroutine's stack. A new one starts small.
		go func() {
			err := (&messageReader{socket: socket, connection: connection, onMessage: onMessage}).readMessages()
			_ = connection.CloseNow()
			onClose(err)
		}()
	}()
	return socket
}

func (w *WebSocket) dialGateway(ctx context.Context, gatewayURL string, httpClient *http.Client) (*websocket.Conn, error) {
	defer w.cancelDial()
	ctx = httptrace.WithClientTrace(ctx, w.traceHandshakes())
	options := &websocket.DialOptions{HTTPClient: httpClient, Subprotocols: []string{signaling.Subprotocol}}
	connection, response, err := websocket.Dial(ctx, strings.TrimSuffix(gatewayURL, "/")+signaling.Path+"?"+signaling.FragmentsParameter+"=1", options) //nolint:bodyclose // Dial closes the body.
	if isOverloadRefusal(response, err) {
		return nil, errGatewayOverloaded
	}
	if err != nil {
		return nil, fmt.Errorf("client: connect to gateway: %w", err)
	}
	connection.SetReadLimit(maxServerMessageBytes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		go closeWebSocket(connection)
		return nil, ErrClosed
	}
	w.connection = connection
	w.startWriterLocked()
	return connection, nil
}

// traceHandshakes returns the hooks that record the end of each handshake from now on.
func (w *WebSocket) traceHandshakes() *httptrace.ClientTrace {
	openTime := time.Now()
	recordStep := func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		elapsed := time.Since(openTime)
		if step := elapsed - w.progress.Elapsed; w.progress.RoundTripTime == 0 || step < w.progress.RoundTripTime {
			w.progress.RoundTripTime = step
		}
		w.progress.Elapsed = elapsed
	}
	return &httptrace.ClientTrace{
		TLSHandshakeStart: recordStep,
		GotConn: func(info httptrace.GotConnInfo) {
			if !info.Reused {
				recordStep()
			}
		},
		GotFirstResponseByte: recordStep,
	}
}

// GetHandshakeProgress returns the result for HandshakeMonitor.
func (w *WebSocket) GetHandshakeProgress() HandshakeProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.progress
}

// isOverloadRefusal reports whether the results of websocket.Dial are a gateway's refusal of the handshakes.
func isOverloadRefusal(response *http.Response, err error) bool {
	if failure, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError {
		// crypto/tls does not export the type of a received alert.
		return failure.Op == "remote error" && failure.Err.Error() == tls.AlertError(signaling.OverloadAlert).Error()
	}
	return response != nil && response.StatusCode == http.StatusServiceUnavailable
}

// SendMessage queues a message. A failed write closes the connection.
func (w *WebSocket) SendMessage(message *signaling.ClientMessage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		w.queue = append(w.queue, message)
		w.startWriterLocked()
	}
}

func (w *WebSocket) startWriterLocked() {
	if w.connection != nil && !w.isWriting && len(w.queue) > 0 {
		w.isWriting = true
		go w.writeMessages(w.connection)
	}
}

func (w *WebSocket) writeMessages(connection *websocket.Conn) {
	for {
		w.mutex.Lock()
		messages := w.queue
		w.queue, w.isWriting = nil, len(messages) > 0
		w.mutex.Unlock()
		if len(messages) == 0 {
			return
		}
		for _, message := range messages {
			encoded, err := json.Marshal(message)
			if err != nil || connection.Write(context.Background(), websocket.MessageText, encoded) != nil {
				w.Close()
				return
			}
		}
	}
}

// Close ends the connection without a closing handshake and discards unsent messages.
func (w *WebSocket) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	w.isClosed, w.queue = true, nil
	w.cancelDial()
	if w.connection != nil {
		go closeWebSocket(w.connection)
	}
}

// closeWebSocket can block while TLS writes its closing alert.
func closeWebSocket(connection *websocket.Conn) { _ = connection.CloseNow() }
