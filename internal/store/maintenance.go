package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	// maintenanceInterval is randomized by up to its own length, so that members
	// rarely compete for defragmentationKey.
	maintenanceInterval = 30 * time.Second
	// maintenanceTimeout bounds the Raft requests of one maintenance pass.
	maintenanceTimeout = 10 * time.Second
	// minReclaimedBytes is the free space that justifies a defragmentation. The database
	// reuses free pages, and a defragmentation blocks the member, so small gains are not worth it.
	minReclaimedBytes = 512 << 20
)

func (m *Member) runMaintenance(ctx context.Context) {
	for clock.Sleep(ctx, maintenanceInterval+rand.N(maintenanceInterval)) {
		if err := errors.Join(m.ReclaimSpace(ctx, minReclaimedBytes), m.HoldDiskReserve()); err != nil && ctx.Err() == nil {
			m.logger.Error("store maintenance failed", "error", err)
		}
	}
}

// ReclaimSpace defragments a mostly empty database with over minFreeBytes
// of free pages unless this member leads or its disk lacks room for the copy. The member calls it periodically.
func (m *Member) ReclaimSpace(ctx context.Context, minFreeBytes int64) error {
	totalBytes, usedBytes := m.GetSize()
	if totalBytes-usedBytes > max(minFreeBytes, usedBytes) && !m.IsLeader() && HasRoomForCopy(m.dataDirectory, usedBytes) {
		if err := m.defragmentExclusively(ctx); err != nil {
			return fmt.Errorf("defragment %d bytes with %d in use: %w", totalBytes, usedBytes, err)
		}
	}
	return nil
}

// GetSize returns the size of the database file, and the part of it that holds data.
func (m *Member) GetSize() (totalBytes, usedBytes int64) {
	backend := m.etcd.Server.Backend()
	return backend.Size(), backend.SizeInUse()
}

// HasAlarm reports whether etcd refuses all writes.
func (m *Member) HasAlarm() bool { return len(m.etcd.Server.Alarms()) > 0 }
