//go:build !linux

package socket

import "syscall"

// writeWithoutBlocking leaves all bytes to flushBacklog.
func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }
