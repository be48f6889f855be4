//go:build unix

package provision

import (
	"os/exec"
	"syscall"
)

// killProcessGroupOnCancel ends a command's children with it, so that a script that
// timed out cannot start a zone later.
func killProcessGroupOnCancel(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}
