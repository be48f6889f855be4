package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

// startCommand is StartPinned. With hasIdlePriority, the child runs only on CPUs that no other process needs.
//
// The child gets its own process group. Ctrl-C then reaches only the supervisor, and if the
// supervisor dies while the child is paused, the kernel sends the orphaned group SIGHUP and SIGCONT.
func startCommand(command *exec.Cmd, cpus []int, veth *networkpath.Veth, hasIdlePriority bool) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// The child inherits the thread's network namespace, affinity and policy.
	return veth.RunInServerNamespace(func() error {
		if err := configureThread(cpus, hasIdlePriority); err != nil {
			return err
		}
		return command.Start()
	})
}

func configureThread(cpus []int, hasIdlePriority bool) error {
	if len(cpus) > 0 {
		if err := affinity.PinThread(0, cpus); err != nil {
			return err
		}
	}
	if hasIdlePriority {
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			return fmt.Errorf("set the policy SCHED_IDLE: %w", err)
		}
	}
	return nil
}

// restorePriority ends the idle priority of a process. Linux refuses that without
// CAP_SYS_NICE or an RLIMIT_NICE of 20, and the process then keeps it.
func restorePriority(pid int) {
	// A thread that starts during the first pass may inherit the idle priority.
	for range 2 {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			if threadID, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0)
			}
		}
	}
}

func signalPause(process *os.Process, isPaused bool) error {
	if isPaused {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}

// hasActiveThread reports whether a thread of the process runs, or sleeps interruptibly. After SIGSTOP, the others run no further code.
func hasActiveThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // It fails only if the process has exited.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		statistics, err := thread.Stat()
		return err == nil && (statistics.State == "R" || statistics.State == "S")
	})
}
