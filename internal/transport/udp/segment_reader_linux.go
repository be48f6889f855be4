package udp

import (
	"net"

	"golang.org/x/sys/unix"
)

// NewSegmentReader returns a function that reads the next message of connection, which is valid until the next call.
// On Linux, a segmented message arrives whole (UDP_GRO).
func NewSegmentReader(connection *net.UDPConn) func() (Message, error) {
	if raw, err := connection.SyscallConn(); err == nil {
		// Without the option, each datagram is a message.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1) })
	}
	buffer, control := make([]byte, 1<<16), make([]byte, controlBytes)
	return func() (Message, error) {
		length, controlLength, _, remote, err := connection.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return Message{}, err
		}
		return Message{Payload: buffer[:length], Remote: unmapAddress(remote), SegmentBytes: parseControl(control[:controlLength]).segmentBytes}, nil
	}
}
