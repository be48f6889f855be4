//go:build unix

package node

import (
	"math"

	"golang.org/x/sys/unix"
)

// GetOpenFileLimit returns the number of descriptors that this process may hold.
func GetOpenFileLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// GrowDescriptorTable makes the kernel's descriptor table hold descriptorCount entries. On Linux,
// each later doubling would block the calling thread for an RCU grace period, about 30 ms.
func GrowDescriptorTable(descriptorCount int) {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, descriptorCount-1); err == nil {
		_ = unix.Close(descriptor)
	}
}
