package generator

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// delayFunc returns the one-way delay of byteCount bytes that are sent now. It is safe for concurrent use.
type delayFunc func(isUplink bool, byteCount int) time.Duration

// streamChunk is a part of a byte stream, or its end if err is set.
type streamChunk struct {
	deliveryTime time.Time
	data         []byte
	err          error
}

// delayedConnection delays both directions of a TCP connection and keeps their
// order. It has no goroutine: Read timestamps new data while it waits for the
// delivery time of older data, and a timer performs the writes.
type delayedConnection struct {
	net.Conn
	getDelay delayFunc
	// onWrite receives the time at which each write to Conn was due.
	onWrite func(deadline time.Time)

	// incoming, isReadAhead and deliveryTime belong to the goroutine that calls Read.
	incoming []streamChunk
	// isReadAhead makes Read return data at once. The caller then waits for deliveryTime, which is
	// that of the latest data. This halves the system calls and wake-ups per message.
	isReadAhead  bool
	deliveryTime time.Time
	// interrupt ends the wait of a Read that has already received the end of the stream.
	interrupt chan struct{}

	mutex        sync.Mutex
	readDeadline time.Time
	// socketDeadline is the read deadline that Conn has.
	socketDeadline time.Time
	// outgoing is not empty exactly while a timer is pending or flushOutgoing runs.
	outgoing []streamChunk
	isClosed bool
	// isDisconnected means that nothing passes in either direction, not even a FIN.
	isDisconnected bool
}

func newDelayedConnection(connection net.Conn, getDelay delayFunc, onWrite func(deadline time.Time)) *delayedConnection {
	return &delayedConnection{Conn: connection, getDelay: getDelay, onWrite: onWrite, interrupt: make(chan struct{}, 1)}
}

// Read returns data once its delay has elapsed.
func (c *delayedConnection) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		wakeTime, isDeliverable, err := c.prepareRead()
		switch last := len(c.incoming) - 1; {
		case err != nil:
			return 0, err
		case isDeliverable:
			return c.deliverChunk(buffer)
		case last >= 0 && c.incoming[last].err != nil:
			c.waitUntil(wakeTime)
		default:
			c.receiveChunk(buffer)
		}
	}
	return 0, nil
}

// prepareRead reports whether the first chunk is deliverable. If not, it returns the
// time at which to check again, zero for never, and sets it as the socket's deadline.
func (c *delayedConnection) prepareRead() (wakeTime time.Time, isDeliverable bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.isClosed {
		return wakeTime, false, net.ErrClosed
	}
	if wakeTime = c.readDeadline; !wakeTime.IsZero() && !now.Before(wakeTime) {
		return wakeTime, false, os.ErrDeadlineExceeded
	}
	if len(c.incoming) > 0 && !c.isDisconnected {
		deliveryTime := c.incoming[0].deliveryTime
		if c.isReadAhead || !now.Before(deliveryTime) {
			return wakeTime, true, nil
		}
		if wakeTime.IsZero() || deliveryTime.Before(wakeTime) {
			wakeTime = deliveryTime
		}
	}
	c.setSocketDeadlineLocked(wakeTime)
	return wakeTime, false, nil
}

func (c *delayedConnection) setSocketDeadlineLocked(deadline time.Time) {
	if !deadline.Equal(c.socketDeadline) {
		c.socketDeadline = deadline
		// This fails only on a closed socket, which the next read reports.
		_ = c.Conn.SetReadDeadline(deadline)
	}
}

func (c *delayedConnection) receiveChunk(scratch []byte) {
	byteCount, err := c.Conn.Read(scratch)
	if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	chunk := streamChunk{deliveryTime: time.Now().Add(c.getDelay(false, byteCount)), data: bytes.Clone(scratch[:byteCount])}
	if byteCount == 0 {
		chunk.err = err
	}
	c.incoming = append(c.incoming, chunk)
}

func (c *delayedConnection) deliverChunk(buffer []byte) (int, error) {
	chunk := &c.incoming[0]
	if chunk.deliveryTime.After(c.deliveryTime) {
		c.deliveryTime = chunk.deliveryTime
	}
	if chunk.err != nil {
		return 0, chunk.err
	}
	byteCount := copy(buffer, chunk.data)
	if chunk.data = chunk.data[byteCount:]; len(chunk.data) == 0 {
		c.incoming = c.incoming[:copy(c.incoming, c.incoming[1:])]
	}
	return byteCount, nil
}

func (c *delayedConnection) waitUntil(wakeTime time.Time) {
	var expired <-chan time.Time
	if !wakeTime.IsZero() {
		expired = time.After(time.Until(wakeTime))
	}
	select {
	case <-expired:
	case <-c.interrupt:
	}
}

func (c *delayedConnection) interruptReadLocked() {
	c.setSocketDeadlineLocked(time.Unix(1, 0))
	select {
	case c.interrupt <- struct{}{}:
	default:
	}
}

// Write queues a copy of data and never blocks, like a socket with a large send buffer.
func (c *delayedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	c.queueOutgoingLocked(streamChunk{data: bytes.Clone(data)})
	return len(data), nil
}

// Close closes the socket after the queued data.
func (c *delayedConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.interruptReadLocked()
	c.queueOutgoingLocked(streamChunk{err: net.ErrClosed})
	return nil
}

func (c *delayedConnection) queueOutgoingLocked(chunk streamChunk) {
	if c.isDisconnected {
		return
	}
	delay := c.getDelay(true, len(chunk.data))
	chunk.deliveryTime = time.Now().Add(delay)
	if c.outgoing = append(c.outgoing, chunk); len(c.outgoing) == 1 {
		time.AfterFunc(delay, c.flushOutgoing)
	}
}

func (c *delayedConnection) flushOutgoing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.outgoing) > 0 && !c.isDisconnected; c.outgoing = c.outgoing[1:] {
		chunk := c.outgoing[0]
		if remaining := time.Until(chunk.deliveryTime); remaining > 0 {
			time.AfterFunc(remaining, c.flushOutgoing)
			return
		}
		c.mutex.Unlock()
		c.onWrite(chunk.deliveryTime)
		if chunk.err != nil {
			_ = c.Conn.Close()
		} else {
			// Read reports a broken connection.
			_, _ = c.Conn.Write(chunk.data)
		}
		c.mutex.Lock()
	}
	c.outgoing = nil
}

// SetDeadline sets the read deadline; Write never blocks.
func (c *delayedConnection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline has no effect, because Write never blocks.
func (c *delayedConnection) SetWriteDeadline(time.Time) error { return nil }

// SetReadDeadline also applies to a Read in progress.
func (c *delayedConnection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	if !deadline.IsZero() && (c.socketDeadline.IsZero() || deadline.Before(c.socketDeadline)) {
		c.interruptReadLocked()
	}
	return nil
}

// disconnect emulates the loss of the client's address: neither end is told. The
// caller closes the underlying socket later.
func (c *delayedConnection) disconnect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDisconnected = true
	if socket, ok := c.Conn.(syscall.Conn); ok {
		if rawConnection, err := socket.SyscallConn(); err == nil {
			discardIncomingSegments(rawConnection)
		}
	}
}
