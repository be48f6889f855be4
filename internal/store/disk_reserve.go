package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/diskspace"
)

const (
	// reserveFileName is the file in the data directory that occupies the space for the member's next start.
	// etcd ends the process when the disk is full, and every start copies the database.
	reserveFileName = "reserve"
	// releasedFileName is an empty file. It shows that the disk had room beside the last reserve.
	releasedFileName = "reserve-released"
	// logSpaceBytes has two segments of a new write-ahead log, and two steps of the database's growth.
	logSpaceBytes = 160 << 20
	// minHeadroomBytes must stay free beside a new reserve: one log segment and one step of the database's growth.
	minHeadroomBytes = logSpaceBytes / 2
	// ExpectedLogSegmentCount holds the write-ahead log between two of etcd's snapshots, which are 10,000 entries apart, at 32 KB an entry.
	ExpectedLogSegmentCount = 5
	// growthPollInterval is the interval at which etcd commits to the database file.
	growthPollInterval = 100 * time.Millisecond
)

// ReleaseDiskReserve frees the space that the last member in dataDirectory has held for a start.
// Unless the disk is full, it leaves releasedFileName.
func ReleaseDiskReserve(dataDirectory string) error {
	path, releasedPath := filepath.Join(dataDirectory, reserveFileName), filepath.Join(dataDirectory, releasedFileName)
	if !fileutil.Exist(path) {
		return nil
	}
	if freeBytes, err := diskspace.ReadFreeBytes(dataDirectory); err == nil && freeBytes >= minHeadroomBytes {
		return errors.Join(os.Truncate(path, 0), os.Rename(path, releasedPath))
	}
	return errors.Join(os.RemoveAll(releasedPath), os.Remove(path))
}

// HasRoomForCopy reports whether the disk of dataDirectory can take a database of databaseBytes and a new log.
func HasRoomForCopy(dataDirectory string, databaseBytes int64) bool {
	freeBytes, err := diskspace.ReadFreeBytes(dataDirectory)
	return err != nil || freeBytes > databaseBytes+logSpaceBytes
}

// HasRoomForWrites reports whether the database file at path can grow by the result of requests of requestBytes.
func HasRoomForWrites(path string, requestBytes int64) bool {
	// A page can be half empty, and a transaction copies the pages that it changes.
	const amplification, minGrowthBytes = 3, 1 << 20
	freeBytes, err := diskspace.ReadFreeBytes(path)
	return err != nil || freeBytes > amplification*requestBytes+minGrowthBytes
}

// GetFreeDiskBytes returns the available space of the data directory's file system, including the reserve.
func (m *Member) GetFreeDiskBytes() (int64, error) {
	freeBytes, err := diskspace.ReadFreeBytes(m.dataDirectory)
	return freeBytes + m.getReserveBytes(), err
}

func (m *Member) getReserveBytes() int64 {
	information, err := os.Stat(filepath.Join(m.dataDirectory, reserveFileName))
	if err != nil {
		return 0
	}
	return information.Size()
}

// followDatabaseGrowth enlarges an existing reserve whenever the database has grown, and
// releases it for a snapshot, until ctx ends.
func (m *Member) followDatabaseGrowth(ctx context.Context) {
	for clock.Sleep(ctx, growthPollInterval) {
		totalBytes, _ := m.GetSize()
		if heldBytes := m.getReserveBytes(); heldBytes > 0 && (heldBytes < totalBytes+logSpaceBytes || m.isTransferringSnapshot()) {
			_ = m.HoldDiskReserve() // The next maintenance pass logs an error that persists.
		}
	}
}

// isTransferringSnapshot reports whether the member has the temporary file of a Raft snapshot that it receives or sends.
// If that does not fit, the receiver neither exits nor catches up.
func (m *Member) isTransferringSnapshot() bool {
	names, _ := fs.Glob(os.DirFS(m.etcd.Server.Cfg.SnapDir()), "tmp*") // The pattern is valid.
	return len(names) > 0
}

// computeHeadroomBytes returns the space that must stay free beside a new reserve. Unless the
// last member has run beside one, that includes the segments that the write-ahead log will still add.
func (m *Member) computeHeadroomBytes() int64 {
	if fileutil.Exist(filepath.Join(m.dataDirectory, releasedFileName)) {
		return minHeadroomBytes
	}
	names, _ := fs.Glob(os.DirFS(m.etcd.Server.Cfg.WALDir()), "*.wal") // The pattern is valid.
	// minHeadroomBytes covers one further segment.
	return minHeadroomBytes + max(0, ExpectedLogSegmentCount-int64(len(names)))*wal.SegmentSizeBytes
}

// HoldDiskReserve makes the reserve follow the size of the database. It creates none unless computeHeadroomBytes
// stay free, so a member that has started on its reserve runs on the freed space. The member calls it periodically.
func (m *Member) HoldDiskReserve() error {
	if m.isTransferringSnapshot() {
		return ReleaseDiskReserve(m.dataDirectory)
	}
	totalBytes, _ := m.GetSize()
	neededBytes, heldBytes := totalBytes+logSpaceBytes, m.getReserveBytes()
	if freeBytes, err := diskspace.ReadFreeBytes(m.dataDirectory); err != nil || heldBytes == 0 && freeBytes < neededBytes+m.computeHeadroomBytes() {
		return nil //nolint:nilerr // Only systems that are not for production lack the figure.
	}
	file, err := os.OpenFile(filepath.Join(m.dataDirectory, reserveFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if neededBytes < heldBytes {
		err = file.Truncate(neededBytes)
	} else {
		err = fileutil.Preallocate(file, neededBytes, true)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("reserve %d bytes of disk space for the next start: %w", neededBytes, err)
	}
	return nil
}
