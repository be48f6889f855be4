//go:build !unix

package provision

import "os/exec"

// killProcessGroupOnCancel keeps the default, which ends only the command itself.
func killProcessGroupOnCancel(*exec.Cmd) {}
