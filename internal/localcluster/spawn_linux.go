package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// StartPinned starts command on cpus, or with this process's affinity if cpus is empty.
//
// The child gets its own process group. Ctrl-C then reaches only the supervisor, and if the
// supervisor dies while the child is paused, the kernel sends the orphaned group SIGHUP and SIGCONT.
func StartPinned(command *exec.Cmd, cpus []int) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if len(cpus) == 0 {
		return command.Start()
	}
	result := make(chan error)
	go func() {
		// The child inherits this thread's affinity. The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		var affinity unix.CPUSet
		for _, cpu := range cpus {
			affinity.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &affinity); err != nil {
			result <- fmt.Errorf("pin to CPUs %v: %w", cpus, err)
			return
		}
		result <- command.Start()
	}()
	return <-result
}

func signalPause(process *os.Process, isPaused bool) error {
	if isPaused {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}
