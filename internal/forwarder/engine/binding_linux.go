package engine

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ListPermittedCores returns the CPUs on which the process may run, for Config.Cores.
func ListPermittedCores() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for core := 0; len(cores) < min(set.Count(), runtime.NumCPU()); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func setThreadCores(cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// The call fails if the process has lost these cores. The thread then stays where the kernel has put it.
	_ = unix.SchedSetaffinity(0, &set)
}

// sleepThread sleeps without involving the Go scheduler. The runtime's preemption signal ends it early.
func sleepThread(duration time.Duration) {
	remaining := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&remaining)), 0, 0)
}
