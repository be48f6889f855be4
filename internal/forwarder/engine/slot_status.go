package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

// firstStatusRepeatInterval doubles up to senderReportInterval. A report of a suspension often meets a full queue.
const firstStatusRepeatInterval = 100 * time.Millisecond

// slotStatusReporter puts signaling.SlotStatus into a session's sender reports while the meeting has no owner.
type slotStatusReporter struct {
	session    *session
	isActive   bool
	changeTime time.Duration
}

func (r *slotStatusReporter) setActive(isActive bool) {
	if r.isActive != isActive {
		// The last events may have been lost with the owner.
		r.isActive = isActive
		r.announceChange()
	}
}

func (r *slotStatusReporter) announceChange() {
	if s := r.session; r.isActive {
		r.changeTime, s.nextReportTime = s.loop.now, 0
		s.scheduleService(s.loop.now)
	}
}

func (r *slotStatusReporter) repeatAnnouncement() {
	if s := r.session; r.isActive {
		s.nextReportTime = min(s.nextReportTime, s.loop.now+max(s.loop.now-r.changeTime, firstStatusRepeatInterval))
	}
}

// encodeOctetCount returns that field of the sender report of reported, which has a source.
func (r *slotStatusReporter) encodeOctetCount(reported *slot) uint32 {
	if !r.isActive {
		return reported.octetCount &^ signaling.SlotStatusBit
	}
	status := signaling.SlotStatus{SourceID: signaling.SourceID(reported.source.id), CameraLayerCount: signaling.LayerCount}
	if !reported.source.audio {
		status.IsSuspended, status.IsReduced = reported.cursor.GetTargetLayer() == packetlog.NoLayer, reported.cursor.HasReducedFrameRate()
	}
	for _, uplink := range r.session.getUplinks() {
		if signaling.SourceID(uplink.stream.id.SourceID).GetKind() == signaling.SourceCamera && uplink.demand.isReported {
			status.CameraLayerCount = uint8(uplink.demand.layerCount)
		}
	}
	return status.Encode()
}
