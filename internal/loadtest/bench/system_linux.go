package bench

import (
	"errors"
	"fmt"
	"os"
	"strconv"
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

// workerNiceness gives a worker's thread nine times the weight of a server's.
const workerNiceness = -10

// raisePriority gives every thread of a process workerNiceness. Linux refuses that without CAP_SYS_NICE or a sufficient RLIMIT_NICE.
func raisePriority(pid int) error {
	// A thread that starts during the first pass may inherit the earlier priority.
	for range 2 {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // Every entry is a number.
			if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, workerNiceness); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the niceness %d: %w", workerNiceness, err)
			}
		}
	}
	return nil
}
