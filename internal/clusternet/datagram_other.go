//go:build !unix

package clusternet

import (
	"net"
	"net/netip"
	"time"
)

// readQueuedDatagram approximates a non-blocking read with a short deadline.
func readQueuedDatagram(connection *net.UDPConn, buffer []byte) (byteCount int, source netip.Addr, isReceived bool) {
	if connection.SetReadDeadline(time.Now().Add(time.Millisecond)) != nil {
		return 0, netip.Addr{}, false
	}
	byteCount, sender, err := connection.ReadFromUDPAddrPort(buffer)
	return byteCount, sender.Addr(), err == nil
}
