//go:build !linux

package socket

import (
	"net"
	"syscall"
)

// writeWithoutBlocking leaves all bytes to flushBacklog.
func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }

// peekWithoutBlocking returns no bytes, so the gate recognizes no reconnection.
func peekWithoutBlocking(net.Conn, []byte) int { return 0 }
