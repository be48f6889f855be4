//go:build unix

package clusternet

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// readQueuedDatagram bypasses Go's network poller, which would park the goroutine.
func readQueuedDatagram(connection *net.UDPConn, buffer []byte) (byteCount int, source netip.Addr, isReceived bool) {
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return 0, netip.Addr{}, false
	}
	var sender unix.Sockaddr
	// The descriptor is non-blocking. If it is closed, sender stays nil.
	_ = rawConnection.Control(func(descriptor uintptr) { byteCount, sender, _ = unix.Recvfrom(int(descriptor), buffer, 0) })
	switch sender := sender.(type) {
	case *unix.SockaddrInet4:
		return byteCount, netip.AddrFrom4(sender.Addr), true
	case *unix.SockaddrInet6:
		return byteCount, netip.AddrFrom16(sender.Addr), true
	default:
		return 0, netip.Addr{}, false
	}
}
