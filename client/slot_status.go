package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// slotStatusReader holds the signaling.SlotStatus that the newest transport has received since the gateway was lost.
type slotStatusReader struct {
	// bySSRC is indexed without the transport's SSRC base.
	bySSRC           map[uint32]signaling.SlotStatus
	cameraLayerCount uint8
	// deadline is when a browser would see a change in its statistics. It is zero if there is none.
	deadline time.Duration
}

func (t *transport) observeSlotStatus(now time.Duration, ssrc, octetCount uint32) {
	m, reader := t.media, &t.media.slotStatus
	status, isPresent := signaling.DecodeSlotStatus(octetCount)
	if _, isJoined := m.gateway.getJoinTime(); !isPresent || isJoined || t != m.getNewestTransport() || reader.bySSRC[ssrc] == status {
		return
	}
	if reader.bySSRC == nil {
		reader.bySSRC = map[uint32]signaling.SlotStatus{}
	}
	reader.bySSRC[ssrc], reader.cameraLayerCount = status, status.CameraLayerCount
	if reader.deadline == 0 {
		reader.deadline = now + statisticsDelay
		m.scheduleTimer(reader.deadline)
	}
}

func (m *mediaConnection) forgetSlotStatus() {
	m.slotStatus, m.slots.reportedSlots = slotStatusReader{}, nil
}

// applySlotStatus has the effects of the ViewerStatus and the LayerDemand that no gateway delivers.
func (m *mediaConnection) applySlotStatus(now time.Duration) {
	reader, status := &m.slotStatus, m.viewerStatus
	reader.deadline, status.TransportID, m.slots.reportedSlots = 0, m.lastTransportID, map[signaling.SourceID]uint8{}
	updateList := func(sourceIDs []signaling.SourceID, sourceID signaling.SourceID, isListed bool) []signaling.SourceID {
		if sourceIDs = slices.DeleteFunc(slices.Clone(sourceIDs), func(other signaling.SourceID) bool { return other == sourceID }); isListed {
			return append(sourceIDs, sourceID)
		}
		return sourceIDs
	}
	for slot := range m.config.SlotLayers {
		if reported, isPresent := reader.bySSRC[signaling.GetVideoSlotSSRC(slot)]; isPresent {
			m.slots.reportedSlots[reported.SourceID] = uint8(slot)
			status.Suspended = updateList(status.Suspended, reported.SourceID, reported.IsSuspended)
			status.ReducedFrameRate = updateList(status.ReducedFrameRate, reported.SourceID, reported.IsReduced)
		}
	}
	m.slots.replaceTiles(slices.Clone(m.slots.tiles))
	m.applyViewerStatus(now, &status)
	if m.publisher != nil && m.publisher.sources[getVideoIndex(signaling.SourceCamera)].demandedLayerCount != int(reader.cameraLayerCount) {
		m.applyLayerDemand(now, signaling.LayerDemand{SourceID: signaling.MakeSourceID(m.meeting.memberIndex, signaling.SourceCamera), LayerCount: reader.cameraLayerCount})
	}
}

func (m *mediaConnection) applyViewerStatus(now time.Duration, status *signaling.ViewerStatus) {
	m.viewerStatus = *status
	m.emitEvent(now, ViewerStatusEvent{status})
}
