package socket

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
)

var errBacklogFull = errors.New("the client does not read its messages")

// clientConnection is the connection below TLS. After its WebSocket handshake, Write never
// blocks, so that one goroutine can write to any number of clients.
type clientConnection struct {
	net.Conn

	mutex sync.Mutex
	// raw is nil until the WebSocket handshake.
	raw syscall.RawConn
	// backlog is what the kernel has not taken yet. While backlogBytes is positive, flushBacklog runs.
	backlog net.Buffers
	// backlogBytes also counts the buffers that flushBacklog is writing.
	backlogBytes int
}

type clientListener struct{ net.Listener }

// WrapListener returns the listener whose connections Hub.Accept needs. TLS goes above it.
func WrapListener(listener net.Listener) net.Listener { return clientListener{listener} }

func (l clientListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &clientConnection{Conn: connection}, nil
}

// disableBlocking takes a connection of WrapListener, with or without TLS.
func disableBlocking(connection net.Conn) (err error) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	c, isWrapped := connection.(*clientConnection)
	if !isWrapped {
		return errors.New("the connection is not from WrapListener")
	}
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return errors.New("the connection has no descriptor")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.raw, err = socket.SyscallConn()
	return err
}

// Write implements net.Conn. Without blocking, only Read reports a broken connection.
func (c *clientConnection) Write(content []byte) (int, error) {
	c.mutex.Lock()
	if c.raw == nil {
		c.mutex.Unlock()
		return c.Conn.Write(content)
	}
	defer c.mutex.Unlock()
	remainder := content
	if c.backlogBytes == 0 {
		if remainder = content[writeWithoutBlocking(c.raw, content):]; len(remainder) == 0 {
			return len(content), nil
		}
		go c.flushBacklog()
	} else if c.backlogBytes+len(remainder) > maxQueuedBytes {
		return 0, errBacklogFull
	}
	c.backlog, c.backlogBytes = append(c.backlog, append([]byte(nil), remainder...)), c.backlogBytes+len(remainder)
	return len(content), nil
}

// flushBacklog has no timeout of its own: the hub's ping fails while it is blocked.
func (c *clientConnection) flushBacklog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.backlogBytes > 0 {
		buffers, byteCount := c.backlog, c.backlogBytes
		c.backlog = nil
		c.mutex.Unlock()
		if _, err := buffers.WriteTo(c.Conn); err != nil {
			_ = c.Close()
		}
		c.mutex.Lock()
		c.backlogBytes -= byteCount
	}
}
