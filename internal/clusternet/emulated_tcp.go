package clusternet

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"time"
)

type emulatedListener struct {
	net.Listener
	emulation *Emulation
}

func (l *emulatedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.emulation.WrapConnection(connection, getRemoteAddress(connection)), nil
}

func getRemoteAddress(connection net.Conn) netip.Addr {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr()
}

// WrapConnection applies the path to peer to a stream connection.
func (e *Emulation) WrapConnection(connection net.Conn, peer netip.Addr) net.Conn {
	return &emulatedConnection{Conn: connection, emulation: e, peer: peer, closed: make(chan struct{})}
}

type emulatedConnection struct {
	net.Conn
	emulation *Emulation
	peer      netip.Addr
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	// pendingWrites is not empty exactly while writePending runs.
	pendingWrites []pendingWrite
}

type pendingWrite struct {
	content []byte
	dueTime time.Time
}

func (c *emulatedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if !c.emulation.waitWhile(c.peer, func(path Path) bool { return path.DropInbound }, c.closed) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *emulatedConnection) Write(content []byte) (int, error) {
	path := c.emulation.GetPath(c.peer)
	c.mutex.Lock()
	if len(c.pendingWrites) == 0 && path.OutboundDelay == 0 && !path.DropOutbound {
		c.mutex.Unlock()
		return c.Conn.Write(content)
	}
	defer c.mutex.Unlock()
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
	}
	c.pendingWrites = append(c.pendingWrites, pendingWrite{bytes.Clone(content), time.Now().Add(path.OutboundDelay)})
	if len(c.pendingWrites) == 1 {
		go c.writePending(c.pendingWrites[0])
	}
	return len(content), nil
}

func (c *emulatedConnection) writePending(write pendingWrite) {
	for {
		time.Sleep(time.Until(write.dueTime))
		if !c.emulation.waitWhile(c.peer, func(path Path) bool { return path.DropOutbound }, c.closed) {
			return
		}
		if _, err := c.Conn.Write(write.content); err != nil {
			_ = c.Close()
			return
		}
		c.mutex.Lock()
		c.pendingWrites = c.pendingWrites[1:]
		if len(c.pendingWrites) == 0 {
			c.pendingWrites = nil
			c.mutex.Unlock()
			return
		}
		write = c.pendingWrites[0]
		c.mutex.Unlock()
	}
}

// Close discards pending writes, as a reset does.
func (c *emulatedConnection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
