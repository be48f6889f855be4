//go:build !linux

package localcluster

import (
	"errors"
	"os"
	"os/exec"
)

// StartPinned starts command. Pinning to cpus needs Linux.
func StartPinned(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("CPU pinning needs Linux")
	}
	return command.Start()
}

func signalPause(*os.Process, bool) error { return errors.New("pausing a process needs Linux") }
