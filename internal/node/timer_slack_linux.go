package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/pki"
)

// timerSlacks has how late the kernel may end a sleep. An idle Go process has a resolution of 1 ms anyway.
// A forwarder paces packets, so it has the kernel's default, also as the child of a global controller.
var timerSlacks = map[pki.Role]time.Duration{
	pki.RoleGateway:          time.Millisecond,
	pki.RoleGlobalController: time.Millisecond,
	pki.RoleZoneController:   time.Millisecond,
	pki.RoleForwarder:        50 * time.Microsecond,
}

// ApplyTimerSlack gives all threads of the process the timer slack of role, if that is a node's role.
//
// After each wake-up of a process, Go's monitor thread polls every 20 microseconds, and moves the processor
// of each system call that it sees twice to another thread. That is a third of the CPU time of a process that
// handles short messages (journal/control-plane-cpu.md). The thread starts before main and inherits its slack,
// so ApplyTimerSlack executes the program again, and must precede all input and output.
func ApplyTimerSlack(role pki.Role) error {
	slack, isNode := timerSlacks[role]
	if !isNode {
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if hasSlack, err := hasTimerSlack(slack); hasSlack || err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil {
		return err
	}
	// The kernel ignores the request of a thread with a real-time policy.
	if hasSlack, err := hasTimerSlack(slack); !hasSlack {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return unix.Exec(executable, os.Args, os.Environ())
}

func hasTimerSlack(slack time.Duration) (bool, error) {
	slackNanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slackNanoseconds) == slack, err
}
