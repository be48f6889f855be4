package forwarder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
)

// displacementTime is how long after one member of a failed forwarder the others may arrive.
const displacementTime = 15 * time.Second

// preemptibleTransport runs on what other transports have reserved for cameras that are off.
type preemptibleTransport struct {
	meeting   *meeting
	key       engine.SessionKey
	transport *transport
}

// setIdleTiles records the part of t's cost that tiles do not need. A reservation without media has no idle part.
func (r *registry) setIdleTiles(t *transport, cost budget.Cost, tiles []*clusterpb.Tile) {
	if t.parameters == nil {
		return
	}
	subscribedCost := budget.ComputeViewerCost(listTileLayers(tiles))
	idleCost := cost.Max(subscribedCost).Subtract(subscribedCost)
	r.budget.ReplaceIdleCost(t.idleTileCost, idleCost)
	t.idleTileCost = idleCost
}

// setIdleCamera records whether t's reservation for receiving its member's camera is unused.
func (r *registry) setIdleCamera(t *transport, isIdle bool) {
	var idleCost budget.Cost
	if isIdle && t.countPublishers() > 0 {
		idleCost = budget.ComputeIdleCameraCost()
	}
	r.budget.ReplaceIdleCost(t.idleCameraCost, idleCost)
	t.idleCameraCost, t.hasSource = idleCost, !isIdle
}

func (r *registry) clearIdleCosts(t *transport) {
	r.setIdleTiles(t, budget.Cost{}, nil)
	r.setIdleCamera(t, false)
}

func (r *registry) isReleased(p preemptibleTransport) bool {
	return r.meetings[p.meeting.id] != p.meeting || p.meeting.transports[p.key] != p.transport
}

// makeDisplacedPreemptible lets the first members of a failed forwarder share the shortage with the last ones.
func (r *registry) makeDisplacedPreemptible() {
	for _, p := range r.displaced {
		p.transport.isPreemptible = true
	}
	r.preemptible, r.displaced = append(r.preemptible, r.displaced...), nil
}

// updatePreemptible follows each calibration. Once all reservations fit the capacity, no transport is preemptible.
func (r *registry) updatePreemptible() {
	r.expireRetainedReservations()
	r.displaced = slices.DeleteFunc(r.displaced, func(p preemptibleTransport) bool { return r.loadTime.Sub(p.transport.admitTime) > displacementTime })
	if r.preemptible = slices.DeleteFunc(r.preemptible, r.isReleased); !r.budget.IsOvercommitted() {
		for _, p := range r.preemptible {
			r.grantReservation(p)
		}
		r.preemptible = nil
	}
	r.preemptTransports(budget.Cost{}, priorityReserved)
	r.restoreTiles()
}

// grantReservation ends p's preemptibility. The caller removes it from r.preemptible.
func (r *registry) grantReservation(p preemptibleTransport) {
	if p.transport.isPreemptible = false; p.transport.degradation != degradationNone {
		r.setDegradation(p, degradationNone)
	}
}
