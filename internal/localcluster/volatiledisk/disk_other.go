//go:build !linux

package volatiledisk

import (
	"errors"
	"time"
)

// Disk exists only on Linux.
type Disk struct{}

// Mount fails, because the file system needs Linux.
func Mount(_, _ string) (*Disk, error) {
	return nil, errors.New("a volatile disk needs Linux with FUSE")
}

// Unmount does nothing.
func (*Disk) Unmount() error { return nil }

// DelaySyncs does nothing.
func (*Disk) DelaySyncs(string, time.Duration) (restore func()) { return func() {} }

// SyncWrites does nothing.
func (*Disk) SyncWrites(string) {}

// DropUnsyncedWrites does nothing.
func (*Disk) DropUnsyncedWrites(string) error { return nil }
