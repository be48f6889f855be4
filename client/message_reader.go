package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/segmentio/encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxServerMessageBytes holds the snapshot of the largest roster.
const maxServerMessageBytes = 8 << 20

// heartbeat is shared by all connections, so that an idle session allocates no message.
// fragmentMarker is the empty message that stands for each fragment before a message's last one.
var heartbeat, fragmentMarker = new(signaling.ServerMessage), new(signaling.ServerMessage)

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// messageReader decodes the messages of one connection, and reports its progress to the gateway.
type messageReader struct {
	socket     *WebSocket
	connection *websocket.Conn
	onMessage  MessageHandler
	// buffer is nil between messages.
	buffer          *bytes.Buffer
	unreportedBytes int64
	reportTime      time.Time
}

func (r *messageReader) readMessages() error {
	r.reportTime = time.Now()
	for {
		if err := r.readFragment(); err != nil {
			return fmt.Errorf("client: read from gateway: %w", err)
		}
	}
}

func (r *messageReader) readFragment() error {
	messageType, reader, err := r.connection.Reader(context.Background())
	if err != nil {
		return err
	}
	if r.buffer == nil {
		r.buffer = messageBuffers.Get().(*bytes.Buffer)
		r.buffer.Reset()
	}
	byteCount, err := r.buffer.ReadFrom(reader)
	if err != nil {
		return err
	}
	if r.buffer.Len() > maxServerMessageBytes {
		return fmt.Errorf("the fragments of a message have %d bytes; the limit is %d", r.buffer.Len(), maxServerMessageBytes)
	}
	if r.unreportedBytes += byteCount; r.unreportedBytes >= signaling.ProgressReportBytes && time.Since(r.reportTime) >= signaling.ProgressReportInterval {
		r.unreportedBytes, r.reportTime = 0, time.Now()
		r.socket.SendMessage(&signaling.ClientMessage{})
	}
	if messageType == websocket.MessageBinary {
		r.onMessage(fragmentMarker, 0)
		return nil
	}
	return r.deliverMessage()
}

func (r *messageReader) deliverMessage() (err error) {
	message, byteCount := heartbeat, r.buffer.Len()
	if string(bytes.TrimSpace(r.buffer.Bytes())) != "{}" {
		// encoding/json needs four times as long for the roster of an assembly.
		message = new(signaling.ServerMessage)
		err = json.Unmarshal(r.buffer.Bytes(), message)
	}
	messageBuffers.Put(r.buffer)
	if r.buffer = nil; err == nil {
		r.onMessage(message, byteCount)
	}
	return err
}
