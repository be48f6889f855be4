//go:build unix

package node

import (
	"math"
	"syscall"
)

// GetOpenFileLimit returns the number of descriptors that this process may hold.
func GetOpenFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
