package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadProcessCPUTime returns the CPU time that all threads of this process have used. It costs a system call.
func ReadProcessCPUTime() time.Duration {
	var used unix.Timespec
	// The call fails only for an unknown clock.
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}
