//go:build unix

package clusternet

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// polledConnection is a UDP socket outside Go's network poller.
type polledConnection struct {
	*os.File
	concurrentWriter
}

// concurrentWriter sends without blocking, and without the write lock of a net.UDPConn. That lock is held
// during the system call, so all event loops of a forwarder could relay only as much as one core.
type concurrentWriter struct{ raw syscall.RawConn }

func newConcurrentWriter(connection *net.UDPConn) (datagramWriter, error) {
	raw, err := connection.SyscallConn()
	return concurrentWriter{raw}, err
}

// detachFromPoller closes connection and returns a duplicate of its socket.
func detachFromPoller(connection *net.UDPConn) (*polledConnection, error) {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlError := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, controlError); err != nil {
		return nil, err
	}
	// os.NewFile registers only non-blocking descriptors, so each call passes MSG_DONTWAIT instead.
	err = unix.SetNonblock(duplicate, false)
	file := os.NewFile(uintptr(duplicate), "udp")
	if err == nil {
		raw, err = file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &polledConnection{file, concurrentWriter{raw}}, nil
}

func (c concurrentWriter) WriteToUDPAddrPort(content []byte, destination netip.AddrPort) (byteCount int, err error) {
	var address unix.Sockaddr = &unix.SockaddrInet6{Addr: destination.Addr().As16(), Port: int(destination.Port())}
	if destination.Addr().Unmap().Is4() {
		address = &unix.SockaddrInet4{Addr: destination.Addr().As4(), Port: int(destination.Port())}
	}
	controlError := c.raw.Control(func(descriptor uintptr) { err = unix.Sendto(int(descriptor), content, unix.MSG_DONTWAIT, address) })
	return len(content), errors.Join(err, controlError)
}

func (c *polledConnection) readQueued(buffer []byte) (byteCount int, source netip.AddrPort, isReceived bool) {
	var sender unix.Sockaddr
	// If the socket is empty or closed, sender stays nil.
	_ = c.raw.Control(func(descriptor uintptr) {
		byteCount, sender, _ = unix.Recvfrom(int(descriptor), buffer, unix.MSG_DONTWAIT)
	})
	switch sender := sender.(type) {
	case *unix.SockaddrInet4:
		return byteCount, netip.AddrPortFrom(netip.AddrFrom4(sender.Addr), uint16(sender.Port)), true
	case *unix.SockaddrInet6:
		return byteCount, netip.AddrPortFrom(netip.AddrFrom16(sender.Addr), uint16(sender.Port)), true
	default:
		return 0, netip.AddrPort{}, false
	}
}
