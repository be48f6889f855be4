//go:build linux || darwin

package store

import "golang.org/x/sys/unix"

func readFreeDiskBytes(directory string) (int64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(directory, &statistics)
	return int64(statistics.Bavail * uint64(statistics.Bsize)), err
}
