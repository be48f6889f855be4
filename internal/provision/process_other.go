//go:build !unix

package provision

import (
	"os/exec"
	"time"
)

// runSupervised has no process groups here, so a cancellation ends only the command itself.
func runSupervised(command *exec.Cmd, _ time.Duration, _ func() time.Duration) error {
	return command.Run()
}
