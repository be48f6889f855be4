//go:build !linux

package databasetest

import "os/exec"

// confineCommand leaves command with the test's user, which must not be root.
func confineCommand(*exec.Cmd) error { return nil }
