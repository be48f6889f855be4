package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	// maintenanceInterval is randomized by up to its own length, so that members
	// rarely defragment together.
	maintenanceInterval = 30 * time.Second
	// maintenanceTimeout bounds the Raft requests of one maintenance pass.
	maintenanceTimeout = 10 * time.Second
	// defragmentationQuotaDivisor sets the free space that justifies a
	// defragmentation, as a fraction of the quota. The database reuses free pages,
	// and a defragmentation blocks the member, so small gains are not worth it.
	defragmentationQuotaDivisor = 16
)

var errNoSpace = rpctypes.ErrNoSpace

func (m *Member) runMaintenance(ctx context.Context) {
	for clock.Sleep(ctx, maintenanceInterval+rand.N(maintenanceInterval)) {
		if err := m.ReclaimSpace(ctx); err != nil && ctx.Err() == nil {
			m.logger.Error("store maintenance failed", "error", err)
		}
	}
}

// ReclaimSpace defragments a mostly empty database, unless this member leads a
// working store, and clears this member's quota alarm once it has space again.
// The member calls it periodically.
func (m *Member) ReclaimSpace(ctx context.Context) error {
	server := m.etcd.Server
	quotaBytes, hasAlarm := server.Cfg.QuotaBackendBytes, m.hasQuotaAlarm()
	totalBytes, usedBytes := server.Backend().Size(), server.Backend().SizeInUse()
	freeBytes := totalBytes - usedBytes
	isFragmented := freeBytes > quotaBytes/defragmentationQuotaDivisor
	isNearQuota := hasAlarm || totalBytes > quotaBytes*3/4
	if isFragmented && (isNearQuota || freeBytes > usedBytes && !m.IsLeader()) {
		if err := server.Defragment(); err != nil {
			return fmt.Errorf("defragment %d bytes with %d in use: %w", totalBytes, usedBytes, err)
		}
		m.logger.Info("store defragmented", "bytes_before", totalBytes, "bytes_after", server.Backend().Size())
	}
	if !hasAlarm || server.Backend().Size() > quotaBytes*9/10 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	_, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_DEACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: uint64(server.MemberID()),
	})
	if err != nil {
		return fmt.Errorf("clear the quota alarm: %w", err)
	}
	return nil
}

func (m *Member) hasQuotaAlarm() bool {
	for _, alarm := range m.etcd.Server.Alarms() {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE && alarm.MemberID == uint64(m.etcd.Server.MemberID()) {
			return true
		}
	}
	return false
}
