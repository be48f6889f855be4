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

// reportedStatus is what the gateway knows of a viewer.
type reportedStatus struct {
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
func (s *session) reportStatus(estimateKbps, allocatedKbps int) {
	suspended, reduced, layerSum := make([]uint32, 0, 8), make([]uint32, 0, 2), 0
	for _, slot := range s.viewing.tileSlots {
		layerSum += slot.cursor.GetTargetLayer() + 1
		if slot.cursor.GetTargetLayer() == packetlog.NoLayer {
			suspended = append(suspended, slot.source.id)
		} else if slot.cursor.HasReducedFrameRate() {
			reduced = append(reduced, slot.source.id)
		}
	}
	last, roundTripTime := &s.viewing.status, s.bandwidth.controller.GetPathRoundTripTime()
	hasChanged := layerSum != last.layerSum || (roundTripTime-last.roundTripTime).Abs() > statusRoundTripStep ||
		float64(max(estimateKbps, last.estimateKbps)) > statusEstimateRatio*float64(min(estimateKbps, last.estimateKbps))
	// The next transport starts from the reported estimate, so a fall that costs layers, or soon may, is urgent.
	hasFallen := s.bandwidth.controller.IsRecovering(s.loop.now) && float64(estimateKbps) < statusFallRatio*float64(last.estimateKbps) ||
		estimateKbps < statusHeadroom*allocatedKbps && statusEstimateRatio*float64(estimateKbps) < float64(last.estimateKbps)
	isUrgent := last.isStale || last.reportTime == 0 || hasFallen || !slices.Equal(suspended, last.suspendedSourceIDs) || !slices.Equal(reduced, last.reducedSourceIDs)
	if !isUrgent && (!hasChanged || s.loop.now-last.reportTime < statusInterval) {
		return
	}
	*last = reportedStatus{append([]uint32(nil), suspended...), append([]uint32(nil), reduced...), estimateKbps, layerSum, roundTripTime, s.loop.now, false, true, last.tiles, last.tileReportTime}
	if isUrgent {
		s.emitStatus()
	}
}

// reportTileChange runs at each maintenance, because a session without media has no allocation.
// It repeats the last estimate, so that the gateway has nothing to tell the client.
func (s *session) reportTileChange() {
	last := &s.viewing.status
	isReported := func(slot *slot, tile tileStatus) bool { return slot.getTileStatus() == tile }
	if last.isPending || last.reportTime != 0 && s.loop.now-last.tileReportTime >= statusInterval && !slices.EqualFunc(s.viewing.tileSlots, last.tiles, isReported) {
		s.emitStatus()
	}
}

func (s *session) emitStatus() {
	last := &s.viewing.status
	last.tiles, last.tileReportTime, last.isPending = last.tiles[:0], s.loop.now, false
	status := &clusterpb.ViewerStatus{
		Transport:          s.config.Key.ConvertToProto(),
		EstimateKbps:       uint32(last.estimateKbps),
		RoundTripMs:        uint32(last.roundTripTime.Milliseconds()),
		SuspendedSourceIds: last.suspendedSourceIDs,
		ReducedSourceIds:   last.reducedSourceIDs,
	}
	for _, slot := range s.viewing.tileSlots {
		last.tiles = append(last.tiles, slot.getTileStatus())
		if layer := slot.cursor.GetTargetLayer(); layer != packetlog.NoLayer {
			status.Tiles = append(status.Tiles, &clusterpb.Tile{Slot: uint32(slot.index), SourceId: slot.source.id, MaxLayer: uint32(layer)})
		}
	}
	s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: status}})
}
