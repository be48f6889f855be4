//go:build linux || darwin

package diskspace

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ReadFreeBytes returns the space that an unprivileged process can use in the file system of a directory.
func ReadFreeBytes(directory string) (int64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(directory, &statistics)
	// ramfs, a tmpfs without a size, and a FUSE file system that lacks statfs report no blocks at all.
	if err == nil && statistics.Blocks == 0 {
		return 0, errors.ErrUnsupported
	}
	return int64(statistics.Bavail * uint64(statistics.Bsize)), err
}
