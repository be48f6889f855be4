package socket

import (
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
