package engine

import (
	"math"
	"math/bits"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const (
	// firstStatusRepeatInterval doubles up to senderReportInterval. A report of a suspension often meets a full queue.
	firstStatusRepeatInterval = 100 * time.Millisecond
	// With an owner, the first report of a changed slot leaves after changedSlotDelay. That interval doubles too.
	changedSlotDelay = 400 * time.Millisecond
)

// slotStatusReporter puts signaling.SlotStatus into a session's sender reports while the meeting has no owner. With an owner,
// it reports only the slots whose status has just changed, because a paused or cut-off gateway goes unnoticed for seconds.
type slotStatusReporter struct {
	session    *session
	isActive   bool
	changeTime time.Duration
	// changedSlots has bit n set if slots[n] is to be reported at session.nextSlotStatusTime.
	changedSlots uint64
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

// noteSlotChange follows a change of the slot's suspension or frame rate.
func (r *slotStatusReporter) noteSlotChange(changed *slot) {
	if s := r.session; !r.isActive {
		r.changeTime, r.changedSlots = s.loop.now, r.changedSlots|1<<changed.index
		s.nextSlotStatusTime = min(s.nextSlotStatusTime, s.loop.now+changedSlotDelay)
	}
}

// appendChangedSlots runs at session.nextSlotStatusTime.
func (r *slotStatusReporter) appendChangedSlots(compound []byte) []byte {
	s := r.session
	for remaining := r.changedSlots; remaining != 0 && len(compound) < maxCompoundBytes; remaining &= remaining - 1 {
		compound = s.slots[bits.TrailingZeros64(remaining)].appendSenderReport(compound, true)
	}
	if age := s.loop.now - r.changeTime; r.changedSlots != 0 && age < senderReportInterval/2 {
		s.nextSlotStatusTime = s.loop.now + max(age, changedSlotDelay)
	} else {
		r.changedSlots, s.nextSlotStatusTime = 0, math.MaxInt64
	}
	return compound
}

// encodeOctetCount returns that field of the sender report of reported, which has a source.
func (r *slotStatusReporter) encodeOctetCount(reported *slot, hasStatus bool) uint32 {
	if !hasStatus {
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
