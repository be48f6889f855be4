package globalcontroller

import (
	"math"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/store"
)

// restoreWarningInterval separates the log entries about nodes that can be neither reached nor fenced.
const restoreWarningInterval = 10 * time.Second

// restoreHold keeps the first leader of a restored store from publishing any
// assignment while a node of an earlier generation may still send. A meeting may
// have moved after the backup, to a forwarder that its restored assignment omits.
type restoreHold struct {
	// unexpired holds the stored incarnations of earlier generations.
	unexpired map[uint64]bool
	// zoneMarkers stand for the nodes that registered after the backup, one per zone. Each expires once its
	// zone's controllers have applied the new generation, or the zone is fenced. They are immutable.
	zoneMarkers []failover.Member
	// expired waits for the end of the hold. The registrations stay in the store until
	// then, so that a new leader holds too.
	expired []uint64
	// margin covers the last grants to incarnations that registered after the backup.
	// A voter stops those when it applies the new generation, as it does the stored ones.
	margin time.Duration
	endsAt time.Duration
	// permitsEndAt covers the leases from witnesses whose committee was stored after the backup.
	permitsEndAt  time.Duration
	nextWarningAt time.Duration
}

// newRestoreHold returns nil if all nodes belong to generation, unless isPending.
func newRestoreHold(now time.Duration, settings config.Lease, generation uint64, nodes []*clusterpb.Node, isPending bool) *restoreHold {
	hold := &restoreHold{
		unexpired: map[uint64]bool{}, margin: 2 * max(settings.NodeDuration, settings.GatewayDuration),
		endsAt: math.MaxInt64, permitsEndAt: now + lease.AddDriftMargin(settings.OutageDuration),
	}
	for _, registration := range nodes {
		if store.GetGeneration(registration.Incarnation) < generation {
			hold.unexpired[registration.Incarnation] = true
		}
	}
	if len(hold.unexpired) == 0 && !isPending {
		return nil
	}
	hold.addExpired(now, nil)
	return hold
}

// addZones makes the hold wait for a fence of each of zones, also if the backup has no node there.
func (h *restoreHold) addZones(generation uint64, zones []config.Zone) {
	for index, zone := range zones {
		// No registration has a version of generation zero. A gateway needs no witnesses, whose leases permitsEndAt covers.
		marker := failover.Member{Incarnation: uint64(index + 1), Zone: zone.Name, IsGateway: true, FencedVersion: store.NewVersion(generation, 0)}
		h.zoneMarkers, h.unexpired[marker.Incarnation], h.endsAt = append(h.zoneMarkers, marker), true, math.MaxInt64
	}
}

func (h *restoreHold) addExpired(now time.Duration, incarnations []uint64) {
	h.expired = append(h.expired, incarnations...)
	for _, incarnation := range incarnations {
		delete(h.unexpired, incarnation)
	}
	if len(h.unexpired) == 0 {
		h.endsAt = min(h.endsAt, now+h.margin)
	}
}

// advanceRestoreHold ends the hold when it is due, and reports whether it continues.
func (t *term) advanceRestoreHold(now time.Duration) bool {
	hold := t.restoreHold.Load()
	if hold == nil {
		return false
	}
	if len(hold.unexpired) > 0 && now >= max(hold.permitsEndAt+restoreWarningInterval, hold.nextWarningAt) {
		hold.nextWarningAt = now + restoreWarningInterval
		t.replica.environment.Logger.Warn("the restored store cannot fence nodes of an earlier generation; start their zone's controllers, "+
			"or stop that zone and remove it with galemeet cluster apply --lost", "node_count", len(hold.unexpired))
	}
	if now < max(hold.endsAt, hold.permitsEndAt) {
		return true
	}
	t.leader.ExpireNodes(now, hold.expired)
	t.restoreHold.Store(nil)
	t.tasks.Go(t.deleteRestoreHoldKey)
	return false
}

func (t *term) deleteRestoreHoldKey() {
	_, _ = (*registry)(t).commit(t.ctx, clientv3.OpDelete(store.RestoreHoldKey)) // After a failure, the next leader at most holds again.
}
