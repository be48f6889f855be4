package databasetest

import (
	"os"
	"os/exec"
	"syscall"
)

// nobodyID is the ID of the user nobody and of its group.
const nobodyID = 65534

// confineCommand makes command end with the test process, and run as nobody in place of root, which PostgreSQL refuses.
func confineCommand(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() != 0 {
		return nil
	}
	command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	return os.Chown(command.Dir, nobodyID, nobodyID)
}
