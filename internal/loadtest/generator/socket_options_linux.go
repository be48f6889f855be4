package generator

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasLoopbackRange reports whether every address of 127.0.0.0/8 is local without configuration.
const hasLoopbackRange = true

// discardIncomingSegments stops the kernel from acknowledging TCP segments, as if the host had disappeared.
func discardIncomingSegments(connection syscall.RawConn) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	// If this fails, the connection still carries no data.
	_ = connection.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter})
	})
}

// readSocketDropCount returns the number of datagrams that overflowed the socket's receive buffer.
func readSocketDropCount(socket syscall.Conn) int64 {
	var counters [unix.SK_MEMINFO_VARS]uint32
	if connection, err := socket.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			length := uint32(unsafe.Sizeof(counters))
			_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
				uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&length)), 0)
		})
	}
	return int64(counters[unix.SK_MEMINFO_DROPS])
}
