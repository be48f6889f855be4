//go:build !linux

package localcluster

import (
	"errors"
	"os"
	"os/exec"

	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

// startCommand ignores the priority. Pinning to cpus needs Linux.
func startCommand(command *exec.Cmd, cpus []int, _ *networkpath.Veth, _ bool) error {
	if len(cpus) > 0 {
		return errors.New("CPU pinning needs Linux")
	}
	return command.Start()
}

func restorePriority(int) {}

func signalPause(*os.Process, bool) error { return errors.New("pausing a process needs Linux") }

func hasActiveThread(int) bool { return false }
