package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadBootTime returns CLOCK_BOOTTIME, which advances during system suspend
// and ignores wall-clock changes. It costs a system call: read it once per batch.
func ReadBootTime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// readClock does not notify the Go scheduler. unix.ClockGettime does, which wakes the runtime's monitor thread
// after each idle period (journal/control-plane-cpu.md).
func readClock(clockID uintptr) time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, errno))
	}
	return time.Duration(now.Nano())
}
