//go:build !linux

package clusternet

import "syscall"

func deferPortSelection(string, string, syscall.RawConn) error { return nil }
