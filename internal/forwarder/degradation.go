package forwarder

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
)

// degradation is what a preemptible transport has given up besides enhancement layers. All of them take one
// step before any takes the next. The step after degradationAudioOnly is the release of the transport.
type degradation uint8

const (
	degradationNone degradation = iota
	degradationMainTileOnly
	degradationAudioOnly
)

// selectTiles returns the part of tiles, which are in the order of their priority, that is still sent.
func (d degradation) selectTiles(tiles []*clusterpb.Tile) []*clusterpb.Tile {
	return tiles[:min(len(tiles), [...]int{len(tiles), 1, 0}[d])]
}

// priority orders the transports within one step of degradation. The lowest goes first.
type priority uint8

const (
	priorityViewer priority = iota
	priorityPublisher
	priorityTeacher
	// priorityReserved is above that of every preemptible transport.
	priorityReserved
)

func (t *transport) getPriority() priority {
	switch {
	case t.isTeacher:
		return priorityTeacher
	case t.hasSource:
		return priorityPublisher
	}
	return priorityViewer
}

func compareDegradationOrder(a, b preemptibleTransport) int {
	return cmp.Or(cmp.Compare(a.transport.degradation, b.transport.degradation), cmp.Compare(a.transport.getPriority(), b.transport.getPriority()))
}

// preemptTransports degrades preemptible transports, of equal ones the newest, until addedCost
// and the base layers of the cameras that are on fit. It releases only those below minKeptPriority.
func (r *registry) preemptTransports(addedCost budget.Cost, minKeptPriority priority) {
	for len(r.preemptible) > 0 && r.budget.NeedsPreemption(addedCost) {
		nextIndex := 0
		for index, p := range r.preemptible {
			if compareDegradationOrder(p, r.preemptible[nextIndex]) <= 0 {
				nextIndex = index
			}
		}
		switch next := r.preemptible[nextIndex]; {
		case r.isReleased(next):
			r.preemptible = slices.Delete(r.preemptible, nextIndex, nextIndex+1)
		case next.transport.degradation < degradationAudioOnly:
			r.setDegradation(next, next.transport.degradation+1)
		case next.transport.getPriority() < minKeptPriority:
			r.releaseTransport(next.meeting, next.key)
			state := &clusterpb.TransportState{Transport: next.key.ConvertToProto(), IsPreempted: true}
			next.meeting.emitEvent(&clusterpb.Event{Kind: &clusterpb.Event_TransportState{TransportState: state}})
		default:
			return
		}
	}
}

// restoreTiles reverses the steps of preemptTransports while they fit. r.preemptible must have no released transport.
func (r *registry) restoreTiles() {
	for step := degradationAudioOnly; step > degradationNone; step-- {
		degraded := slices.DeleteFunc(slices.Clone(r.preemptible), func(p preemptibleTransport) bool { return p.transport.degradation != step })
		slices.SortStableFunc(degraded, func(a, b preemptibleTransport) int { return compareDegradationOrder(b, a) })
		for _, p := range degraded {
			t := p.transport
			if r.setIdleTiles(t, t.cost, (step - 1).selectTiles(t.admittedTiles)); !r.budget.AllowsRestoration() {
				r.setIdleTiles(t, t.cost, step.selectTiles(t.admittedTiles))
				return
			}
			r.setDegradation(p, step-1)
		}
	}
}

// withholdsTiles reports whether a transport is degraded. The loops then have no excess to shed, and so ask for no relief.
func (r *registry) withholdsTiles() bool {
	return slices.ContainsFunc(r.preemptible, func(p preemptibleTransport) bool { return p.transport.degradation != degradationNone })
}

func (r *registry) setDegradation(p preemptibleTransport, step degradation) {
	p.transport.degradation = step
	r.applyTiles(p.meeting, p.key, p.transport)
}
