//go:build linux || darwin

package globalcontroller

import "golang.org/x/sys/unix"

func readFreeDiskBytes(directory string) (uint64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(directory, &statistics)
	return statistics.Bavail * uint64(statistics.Bsize), err
}
