package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// slotStatusReader holds the signaling.SlotStatus that the newest transport has received since the last ViewerStatus.
type slotStatusReader struct {
	// bySSRC is indexed without the transport's SSRC base.
	bySSRC           map[uint32]signaling.SlotStatus
	cameraLayerCount uint8
	// deadline is when a browser would see a change in its statistics. It is zero if there is none.
	deadline time.Duration
	// precedenceEnd is signaling.ViewerStatusPrecedence after that ViewerStatus.
	precedenceEnd time.Duration
}

func (t *transport) observeSlotStatus(now time.Duration, ssrc, octetCount uint32) {
	m, reader := t.media, &t.media.slotStatus
	status, isPresent := signaling.DecodeSlotStatus(octetCount)
	if !isPresent || m.hasCurrentViewerStatus(now) || t != m.getNewestTransport() || reader.bySSRC[ssrc] == status {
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

// hasCurrentViewerStatus reports whether the gateway's last status may be newer than a sender report that arrives now.
func (m *mediaConnection) hasCurrentViewerStatus(now time.Duration) bool {
	_, isJoined := m.gateway.getJoinTime()
	return isJoined && now < m.slotStatus.precedenceEnd
}

// applyViewerStatus applies the gateway's status, which replaces the reported ones.
func (m *mediaConnection) applyViewerStatus(now time.Duration, status *signaling.ViewerStatus) {
	m.slotStatus = slotStatusReader{precedenceEnd: now + signaling.ViewerStatusPrecedence}
	m.setViewerStatus(now, status)
}

func (m *mediaConnection) forgetSlotStatus() {
	m.slotStatus, m.slots.reportedSlots = slotStatusReader{}, nil
}

// applySlotStatus has the effects of the ViewerStatus and the LayerDemand that no gateway delivers.
func (m *mediaConnection) applySlotStatus(now time.Duration) {
	reader, status := &m.slotStatus, m.viewerStatus
	reader.deadline, status.TransportID = 0, m.lastTransportID
	reportedSlots := map[signaling.SourceID]uint8{}
	updateList := func(sourceIDs []signaling.SourceID, sourceID signaling.SourceID, isListed bool) []signaling.SourceID {
		if slices.Contains(sourceIDs, sourceID) == isListed {
			return sourceIDs
		}
		if isListed {
			return append(slices.Clone(sourceIDs), sourceID)
		}
		return slices.DeleteFunc(slices.Clone(sourceIDs), func(other signaling.SourceID) bool { return other == sourceID })
	}
	for slot := range m.config.SlotLayers {
		if reported, isPresent := reader.bySSRC[signaling.GetVideoSlotSSRC(slot)]; isPresent {
			reportedSlots[reported.SourceID] = uint8(slot)
			status.Suspended = updateList(status.Suspended, reported.SourceID, reported.IsSuspended)
			status.ReducedFrameRate = updateList(status.ReducedFrameRate, reported.SourceID, reported.IsReduced)
		}
	}
	if _, isJoined := m.gateway.getJoinTime(); isJoined {
		// The gateway may still hold subscriptions for the forwarder, so the reported slots can be out of date.
		if clear(reader.bySSRC); !slices.Equal(status.Suspended, m.viewerStatus.Suspended) || !slices.Equal(status.ReducedFrameRate, m.viewerStatus.ReducedFrameRate) {
			m.setViewerStatus(now, &status)
		}
		return
	}
	m.slots.reportedSlots = reportedSlots
	m.slots.replaceTiles(slices.Clone(m.slots.tiles))
	m.setViewerStatus(now, &status)
	if m.publisher != nil && m.publisher.sources[getVideoIndex(signaling.SourceCamera)].demandedLayerCount != int(reader.cameraLayerCount) {
		m.applyLayerDemand(now, signaling.LayerDemand{SourceID: signaling.MakeSourceID(m.meeting.memberIndex, signaling.SourceCamera), LayerCount: reader.cameraLayerCount})
	}
}

func (m *mediaConnection) setViewerStatus(now time.Duration, status *signaling.ViewerStatus) {
	m.viewerStatus = *status
	m.emitEvent(now, ViewerStatusEvent{status})
}
