//go:build !unix

package clusternet

import (
	"net"
	"net/netip"
	"time"
)

// polledConnection approximates a non-blocking read with a short deadline.
type polledConnection struct{ *net.UDPConn }

func newConcurrentWriter(connection *net.UDPConn) (datagramWriter, error) { return connection, nil }

func detachFromPoller(connection *net.UDPConn) (*polledConnection, error) {
	return &polledConnection{connection}, nil
}

func (c *polledConnection) readQueued(buffer []byte) (byteCount int, source netip.AddrPort, isReceived bool) {
	if c.SetReadDeadline(time.Now().Add(time.Millisecond)) != nil {
		return 0, netip.AddrPort{}, false
	}
	byteCount, sender, err := c.ReadFromUDPAddrPort(buffer)
	return byteCount, sender, err == nil
}
