package bench

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readPreciseCPUTime reads a process's CPU clock, whose resolution is far finer than the 10 ms of /proc.
func readPreciseCPUTime(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) returns.
	const schedulerClock = 2
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", pid, err)
	}
	return time.Duration(value.Nano()), nil
}
