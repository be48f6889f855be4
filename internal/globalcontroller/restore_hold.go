package globalcontroller

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/store"
)

// maxRestoreHoldZoneLeaseCount ends the hold if a zone can be neither reached nor
// fenced, which would otherwise keep all other zones out of service.
const maxRestoreHoldZoneLeaseCount = 3

// restoreHold keeps the first leader of a restored store from publishing any
// assignment while a node of an earlier generation may still send. A meeting may
// have moved after the backup, to a forwarder that its restored assignment omits.
type restoreHold struct {
	// unexpired holds the stored incarnations of earlier generations.
	unexpired map[uint64]bool
	// expired waits for the end of the hold. The registrations stay in the store until
	// then, so that a new leader holds too.
	expired []uint64
	// margin covers the last grants to incarnations that registered after the backup.
	// A voter stops those when it applies the new generation, as it does the stored ones.
	margin time.Duration
	endsAt time.Duration
	// permitsEndAt covers the leases from witnesses whose committee was stored after the backup.
	permitsEndAt time.Duration
}

// newRestoreHold returns nil if all nodes belong to generation.
func newRestoreHold(now time.Duration, settings config.Lease, generation uint64, nodes []*clusterpb.Node) *restoreHold {
	hold := &restoreHold{
		unexpired: map[uint64]bool{}, margin: 2 * max(settings.NodeDuration, settings.GatewayDuration),
		endsAt: now + maxRestoreHoldZoneLeaseCount*settings.ZoneDuration, permitsEndAt: now + lease.AddDriftMargin(settings.OutageDuration),
	}
	for _, registration := range nodes {
		if store.GetGeneration(registration.Incarnation) < generation {
			hold.unexpired[registration.Incarnation] = true
		}
	}
	if len(hold.unexpired) == 0 {
		return nil
	}
	return hold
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
	if hold == nil || now < max(hold.endsAt, hold.permitsEndAt) {
		return hold != nil
	}
	if len(hold.unexpired) > 0 {
		t.replica.environment.Logger.Warn("serving the restored store although nodes of an earlier generation could not be fenced", "node_count", len(hold.unexpired))
	}
	t.leader.ExpireNodes(now, hold.expired)
	t.restoreHold.Store(nil)
	return false
}
