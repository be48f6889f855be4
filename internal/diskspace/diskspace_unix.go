//go:build linux || darwin

package diskspace

import "golang.org/x/sys/unix"

// ReadFreeBytes returns the space that an unprivileged process can use in the file system of a directory.
func ReadFreeBytes(directory string) (int64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(directory, &statistics)
	return int64(statistics.Bavail * uint64(statistics.Bsize)), err
}
