package socket

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeWithoutBlocking returns how many bytes of content the kernel has taken, which is zero after an error.
// It does not notify the Go scheduler, which would pass the processor to another thread after 20 microseconds.
func writeWithoutBlocking(raw syscall.RawConn, content []byte) (byteCount int) {
	_ = raw.Control(func(descriptor uintptr) {
		result, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(content))), uintptr(len(content)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			byteCount = int(result)
		}
	})
	return byteCount
}

// peekWithoutBlocking copies the received bytes of connection to buffer, leaves them unread, and returns their number.
func peekWithoutBlocking(connection net.Conn, buffer []byte) (byteCount int) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _, _ = unix.Recvfrom(int(descriptor), buffer, unix.MSG_PEEK) })
	}
	return max(byteCount, 0)
}
