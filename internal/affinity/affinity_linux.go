// Package affinity pins threads to CPUs.
package affinity

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListCPUs returns the CPUs on which the calling thread may run.
func ListCPUs() []int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// PinProcess moves every thread of this process to cpus. New threads inherit the affinity.
func PinProcess(cpus []int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			// An error means that the thread has exited.
			_ = PinThread(threadID, cpus)
		}
	}
}

// PinThread restricts a thread to cpus. A threadID of 0 means the calling thread.
func PinThread(threadID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil {
		return fmt.Errorf("pin thread %d to CPUs %v: %w", threadID, cpus, err)
	}
	return nil
}
