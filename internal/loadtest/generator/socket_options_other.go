//go:build !linux

package generator

import "syscall"

// hasLoopbackRange reports whether every address of 127.0.0.0/8 is local without configuration.
const hasLoopbackRange = false

// discardIncomingSegments needs socket filters. Without them the kernel keeps
// acknowledging segments, but the connection carries no data.
func discardIncomingSegments(syscall.RawConn) {}

// readSocketDropCount returns 0, because only Linux counts drops per socket.
func readSocketDropCount(syscall.Conn) int64 { return 0 }
