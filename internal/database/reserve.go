package database

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/diskspace"
)

const (
	// reserveBytes has space for the write-ahead log of a deletion, and for the events that wait in the outbox before it.
	reserveBytes    = 32 << 20
	minReserveBytes = 1 << 20
	reserveSuffix   = ".reserve"
)

// HoldDiskReserve allocates a file beside the embedded database, if cluster selects that. SQLite needs disk space to delete rows.
func HoldDiskReserve(cluster *config.Cluster) error {
	path, err := cluster.GetEmbeddedDatabasePath()
	if err != nil || cluster.History.DatabaseURLFile != "" {
		return err
	}
	file, err := os.OpenFile(path+reserveSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	// A deletion on a full disk leaves less space than it has released.
	for byteCount := int64(reserveBytes); byteCount >= minReserveBytes; byteCount /= 2 {
		if err = fileutil.Preallocate(file, byteCount, true); err == nil {
			return nil
		}
		// A partial allocation would take the last free space.
		err = errors.Join(err, file.Truncate(0))
	}
	return fmt.Errorf("reserve %d bytes for deletions on a full disk: %w", minReserveBytes, err)
}

// ReleaseDiskReserve frees the space of HoldDiskReserve, and returns the function that holds as much again as fits.
func ReleaseDiskReserve(cluster *config.Cluster) (restoreReserve func()) {
	return truncateReserve(cluster, func(int64) int64 { return 0 })
}

// HalveDiskReserve is ReleaseDiskReserve for half of the present reserve.
func HalveDiskReserve(cluster *config.Cluster) (restoreReserve func()) {
	return truncateReserve(cluster, func(byteCount int64) int64 { return byteCount / 2 })
}

func truncateReserve(cluster *config.Cluster, computeSize func(byteCount int64) int64) (restoreReserve func()) {
	path, err := cluster.GetEmbeddedDatabasePath()
	if err != nil {
		return func() {}
	}
	// Truncation keeps the file's owner. Without a reserve, the deletion itself reports a full disk.
	if info, err := os.Stat(path + reserveSuffix); err != nil || os.Truncate(path+reserveSuffix, computeSize(info.Size())) != nil {
		return func() {}
	}
	return func() { _ = HoldDiskReserve(cluster) } // The next start of a gateway repeats it.
}

// IsDiskFull reports whether cluster selects the embedded database, and its disk has less free space than a whole reserve.
func IsDiskFull(cluster *config.Cluster) bool {
	path, err := cluster.GetEmbeddedDatabasePath()
	if err != nil || cluster.History.DatabaseURLFile != "" {
		return false
	}
	freeBytes, err := diskspace.ReadFreeBytes(filepath.Dir(path))
	return err == nil && freeBytes < reserveBytes
}
