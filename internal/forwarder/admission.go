package forwarder

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
)

func convertAdmissionClass(admit *clusterpb.Admit) budget.Kind {
	switch admit.AdmissionClass {
	case clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING:
		if admit.IsPreemptible {
			return budget.KindPreemptible
		}
		return budget.KindRehoming
	case clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING:
		return budget.KindRunningMeeting
	default:
		return budget.KindNewMeeting
	}
}

// countPublishers returns 1 if the transport can send media, whether or not its sources are on.
func (t *transport) countPublishers() int { return min(len(t.parameters.GetUplinkStreams()), 1) }

// computeCost returns everything that the meeting holds of the budget.
func (m *meeting) computeCost() budget.Cost {
	return m.viewerCost.Add(m.senders.ComputeCost())
}

// collectRequestedLayers returns the highest layer that a tile requests, for each source of which that is an enhancement layer.
func (m *meeting) collectRequestedLayers() map[uint32]uint32 {
	sourceLayers := map[uint32]uint32{}
	for _, t := range m.transports {
		for _, tile := range t.admittedTiles {
			if tile.MaxLayer > 0 {
				sourceLayers[tile.SourceId] = max(sourceLayers[tile.SourceId], tile.MaxLayer)
			}
		}
	}
	return sourceLayers
}

// updateSenders charges the sources that are on and the measured relays. Neither can be refused.
func (r *registry) updateSenders(m *meeting) {
	previous := m.computeCost()
	m.senders = budget.Publishers{Count: m.senders.Count, RelayKbps: int64(m.relayKbps)}
	for _, publisher := range m.publishers {
		if publisher.ForwarderIncarnation == r.incarnation {
			m.senders.ActiveCount++
			if t := m.transports[convertToSessionKey(publisher.Transport)]; t != nil {
				r.setIdleCamera(t, false)
			}
		}
	}
	r.budget.ReplaceCost(previous, m.computeCost())
}

// reserveTransport charges the layout that a new transport has declared, and selects its loop.
func (r *registry) reserveTransport(m *meeting, added *transport, admit *clusterpb.Admit) error {
	cost, senders := budget.ComputeViewerCost(admit.SlotLayers), m.senders
	senders.Count += added.countPublishers()
	publisherCost := senders.ComputeCost().Subtract(m.senders.ComputeCost())
	r.setIdleTiles(added, cost, admit.Tiles)
	r.setIdleCamera(added, admit.HasNoSource)
	// A retained reservation is part of the committed cost, so only its handshake can be refused.
	member, addedCost := memberKey{m.id, admit.Transport.GetMemberIndex()}, cost.Add(publisherCost)
	retained, isRetained := r.retainedReservations[member]
	if isRetained = isRetained && retained.cost.Max(cost) == retained.cost; isRetained {
		addedCost = budget.Cost{}
	}
	added.isPreemptible = admit.IsPreemptible && !isRetained
	if added.isPreemptible {
		r.makeDisplacedPreemptible()
		// Only its audio must fit. Its tiles then compete with those of the other preemptible transports.
		r.setIdleTiles(added, cost, nil)
		r.preemptTransports(addedCost, added.getPriority())
	}
	var err error
	if kind := convertAdmissionClass(admit); added.parameters == nil || added.isAdopted {
		err = r.budget.Admit(kind, addedCost)
	} else {
		err = r.budget.AdmitHandshake(r.system.ReadClock(), kind, addedCost)
	}
	if err != nil {
		r.clearIdleCosts(added)
		r.refusalCount++
		return err
	}
	if isRetained {
		r.dropRetainedReservation(member)
		r.budget.ReplaceCost(budget.Cost{}, cost.Add(publisherCost))
	}
	m.senders, added.reservation, added.loopIndex = senders, cost, r.balancer.selectLoop(m.loopIndexes)
	r.setViewerCost(m, added, cost)
	return nil
}

// freeTransport undoes reserveTransport and all later changes of the layout, and returns their cost.
func (r *registry) freeTransport(m *meeting, t *transport) budget.Cost {
	previous := m.computeCost()
	m.senders.Count -= t.countPublishers()
	r.setViewerCost(m, t, budget.Cost{})
	r.clearIdleCosts(t)
	r.budget.ReplaceCost(previous, m.computeCost())
	return previous.Subtract(m.computeCost())
}

func (r *registry) setViewerCost(m *meeting, t *transport, cost budget.Cost) {
	r.balancer.replaceCost(t.loopIndex, t.cost, cost)
	m.viewerCost, t.cost = m.viewerCost.Subtract(t.cost).Add(cost), cost
}

// setTiles admits a layout. If it exceeds what the viewer holds and the budget refuses
// the difference, the viewer gets the part that it holds, and the gateway is told.
func (r *registry) setTiles(m *meeting, key engine.SessionKey, tiles []*clusterpb.Tile) {
	t := m.transports[key]
	t.requestedTiles, t.admittedTiles = tiles, tiles
	if t.isLayoutRefused = !r.admitLayout(m, t, tiles); t.isLayoutRefused {
		r.refusalCount++
		m.pendingKeys[key] = struct{}{}
		t.admittedTiles = reduceTiles(tiles, t.cost)
	}
	r.applyTiles(m, key, t)
}

// applyTiles gives the loop the admitted tiles that t.degradation leaves, and tells the gateway of a changed layout state.
func (r *registry) applyTiles(m *meeting, key engine.SessionKey, t *transport) {
	tiles := t.degradation.selectTiles(t.admittedTiles)
	r.setIdleTiles(t, t.cost, tiles)
	r.loops[t.loopIndex].SetTiles(m.key, key, tiles)
	var withheldSourceIDs []uint32
	for _, tile := range t.admittedTiles[len(tiles):] {
		withheldSourceIDs = append(withheldSourceIDs, tile.SourceId)
	}
	if t.isLayoutRefused || t.layoutState.GetIsRefused() || !slices.Equal(withheldSourceIDs, t.layoutState.GetWithheldSourceIds()) {
		t.layoutState = &clusterpb.LayoutState{Transport: key.ConvertToProto(), IsRefused: t.isLayoutRefused, WithheldSourceIds: withheldSourceIDs}
		m.emitEvent(&clusterpb.Event{Kind: &clusterpb.Event_LayoutState{LayoutState: t.layoutState}})
	}
}

// retryRefusedLayout grants a refused layout once it fits.
func (r *registry) retryRefusedLayout(m *meeting, key engine.SessionKey, t *transport) {
	if t.isLayoutRefused && r.admitLayout(m, t, t.requestedTiles) {
		r.setTiles(m, key, t.requestedTiles)
	}
}

func (r *registry) admitLayout(m *meeting, t *transport, tiles []*clusterpb.Tile) bool {
	cost := t.reservation.Max(budget.ComputeViewerCost(listTileLayers(tiles)))
	if r.budget.Admit(budget.KindRunningMeeting, cost.Subtract(t.cost)) != nil {
		return false
	}
	r.setViewerCost(m, t, cost)
	return true
}

func listTileLayers(tiles []*clusterpb.Tile) []uint32 {
	layers := make([]uint32, len(tiles))
	for index, tile := range tiles {
		layers[index] = tile.MaxLayer
	}
	return layers
}

// reduceTiles returns the part of tiles that fits limit: base layers first, then higher ones, each in the order of priority.
func reduceTiles(tiles []*clusterpb.Tile, limit budget.Cost) (reduced []*clusterpb.Tile) {
	layers := make([]uint32, len(tiles))
	isWithinLimit := func() bool { return limit.Max(budget.ComputeViewerCost(layers)) == limit }
	for len(layers) > 0 && !isWithinLimit() {
		layers = layers[:len(layers)-1]
	}
	for index := range layers {
		tile := tiles[index]
		for layers[index] = tile.MaxLayer; layers[index] > 0 && !isWithinLimit(); {
			layers[index]--
		}
		reduced = append(reduced, proto.CloneOf(tile))
		reduced[index].MaxLayer = layers[index]
	}
	return reduced
}
