package engine

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const (
	// statusInterval is the shortest time between two reports that change no suspension.
	statusInterval = 3 * time.Second
	// statusEstimateRatio is the change of the estimate that is worth a report.
	statusEstimateRatio = 1.3
	// statusRoundTripStep is the change of the round trip that is worth a report.
	statusRoundTripStep = 40 * time.Millisecond
	// statusFallRatio is the fall during an overload that is reported at once.
	statusFallRatio = 0.94
	// statusHeadroom is the multiple of the allocated rate below which a fall by statusEstimateRatio is also reported at once.
	statusHeadroom = 2
)

// statusReporter sends a viewer's status to the gateway, and holds what it last reported.
type statusReporter struct {
	session            *session
	suspendedSourceIDs []uint32
	reducedSourceIDs   []uint32
	estimateKbps       int
	layerSum           int
	roundTripTime      time.Duration
	reportTime         time.Duration
	// isStale forces the next report.
	isStale bool
	// isPending means that the report waits for the next maintenance, whose events share one write to the gateway.
	isPending bool
	// tiles was reported at tileReportTime, which reportTileChange advances without reportTime.
	tiles          []tileStatus
	tileReportTime time.Duration
}

type tileStatus struct {
	slotIndex, layer int
	sourceID         uint32
}

func (s *slot) getTileStatus() tileStatus {
	return tileStatus{int(s.index), s.cursor.GetTargetLayer(), s.source.id}
}

// reportStatus runs after each allocation, and emits a ViewerStatus if one is due.
func (r *statusReporter) reportStatus(estimateKbps, allocatedKbps int) {
	s := r.session
	suspended, reduced, layerSum := make([]uint32, 0, 8), make([]uint32, 0, 2), 0
	for _, slot := range s.viewing.tileSlots {
		layerSum += slot.cursor.GetTargetLayer() + 1
		if slot.cursor.GetTargetLayer() == packetlog.NoLayer {
			suspended = append(suspended, slot.source.id)
		} else if slot.cursor.HasReducedFrameRate() {
			reduced = append(reduced, slot.source.id)
		}
	}
	roundTripTime := s.bandwidth.controller.GetPathRoundTripTime()
	hasChanged := layerSum != r.layerSum || (roundTripTime-r.roundTripTime).Abs() > statusRoundTripStep ||
		float64(max(estimateKbps, r.estimateKbps)) > statusEstimateRatio*float64(min(estimateKbps, r.estimateKbps))
	// The next transport starts from the reported estimate, so a fall that costs layers, or soon may, is urgent.
	hasFallen := s.bandwidth.controller.IsRecovering(s.loop.now) && float64(estimateKbps) < statusFallRatio*float64(r.estimateKbps) ||
		estimateKbps < statusHeadroom*allocatedKbps && statusEstimateRatio*float64(estimateKbps) < float64(r.estimateKbps)
	isUrgent := r.isStale || r.reportTime == 0 || hasFallen || !slices.Equal(suspended, r.suspendedSourceIDs) || !slices.Equal(reduced, r.reducedSourceIDs)
	if !isUrgent && (!hasChanged || s.loop.now-r.reportTime < statusInterval) {
		return
	}
	for _, slot := range s.viewing.tileSlots {
		if id := slot.source.id; slices.Contains(suspended, id) != slices.Contains(r.suspendedSourceIDs, id) || slices.Contains(reduced, id) != slices.Contains(r.reducedSourceIDs, id) {
			s.slotStatus.noteSlotChange(slot)
		}
	}
	*r = statusReporter{s, append([]uint32(nil), suspended...), append([]uint32(nil), reduced...), estimateKbps, layerSum, roundTripTime, s.loop.now, false, true, r.tiles, r.tileReportTime}
	if isUrgent {
		r.emitStatus()
		s.slotStatus.announceChange()
	}
}

// reportTileChange runs at each maintenance, because a session without media has no allocation.
// It repeats the last estimate, so that the gateway has nothing to tell the client.
func (r *statusReporter) reportTileChange() {
	isReported := func(slot *slot, tile tileStatus) bool { return slot.getTileStatus() == tile }
	if r.isPending || r.reportTime != 0 && r.session.loop.now-r.tileReportTime >= statusInterval && !slices.EqualFunc(r.session.viewing.tileSlots, r.tiles, isReported) {
		r.emitStatus()
	}
}

func (r *statusReporter) emitStatus() {
	s := r.session
	r.tiles, r.tileReportTime, r.isPending = r.tiles[:0], s.loop.now, false
	status := &clusterpb.ViewerStatus{
		Transport:          s.config.Key.ConvertToProto(),
		EstimateKbps:       uint32(r.estimateKbps),
		RoundTripMs:        uint32(r.roundTripTime.Milliseconds()),
		SuspendedSourceIds: r.suspendedSourceIDs,
		ReducedSourceIds:   r.reducedSourceIDs,
	}
	for _, slot := range s.viewing.tileSlots {
		r.tiles = append(r.tiles, slot.getTileStatus())
		if layer := slot.cursor.GetTargetLayer(); layer != packetlog.NoLayer {
			status.Tiles = append(status.Tiles, &clusterpb.Tile{Slot: uint32(slot.index), SourceId: slot.source.id, MaxLayer: uint32(layer)})
		}
	}
	s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: status}})
}
