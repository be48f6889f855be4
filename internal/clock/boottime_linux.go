package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootTime returns CLOCK_BOOTTIME, which advances during system suspend
// and ignores wall-clock changes. It costs a system call: read it once per batch.
func ReadBootTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", err))
	}
	return time.Duration(now.Nano())
}
