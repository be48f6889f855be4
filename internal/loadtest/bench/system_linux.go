package bench

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// ListPinnableCPUs returns the CPUs on which this process may run.
func ListPinnableCPUs() []int {
	var affinity unix.CPUSet
	if unix.SchedGetaffinity(0, &affinity) != nil {
		return nil
	}
	var cpus []int
	for cpu := 0; len(cpus) < affinity.Count(); cpu++ {
		if affinity.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// PinThisProcess moves every thread of this process to cpus. New threads inherit the affinity.
func PinThisProcess(cpus []int) {
	var affinity unix.CPUSet
	for _, cpu := range cpus {
		affinity.Set(cpu)
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			// An error means that the thread has exited.
			_ = unix.SchedSetaffinity(threadID, &affinity)
		}
	}
}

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
