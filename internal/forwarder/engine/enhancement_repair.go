package engine

import (
	"iter"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// A browser stops requesting a packet above the base layer when the next picture's base layer is complete, so it
// sends about one NACK. If that NACK or its answer is lost, the tile freezes until a keyframe request 3 s later.
// The forwarder therefore repeats such a packet until transport-wide feedback confirms it, or requests a keyframe.

// maxUnreportedRepairCount is the longest gap in the feedback, in packets, that is repaired on a link without
// spare capacity. A longer one ends with a keyframe.
const maxUnreportedRepairCount = 64

// downlinkRepair answers the losses that a viewer reports in its feedback and its NACKs.
type downlinkRepair struct {
	session *session
	// nextReportedSequence follows the last packet that transport-wide feedback has covered, if hasFeedback.
	nextReportedSequence uint16
	hasFeedback          bool
	// lossTime is when feedback last omitted a packet or reported one as lost, or when a video packet was last requested.
	lossTime time.Duration
	// redundancyEndTime is the time until which audio packets repeat earlier frames.
	redundancyEndTime time.Duration
}

// repairReportedVideo handles the packets that valid feedback reports as lost. A burst of uplink
// loss takes both a NACK and the feedback, so the packets whose feedback is missing count too.
func (r *downlinkRepair) repairReportedVideo(feedback []byte, newCount int, hasLoss bool) {
	first, count := twcc.ReadRange(feedback)
	if !r.hasFeedback {
		r.hasFeedback, r.nextReportedSequence = true, first-maxUnreportedRepairCount
	}
	unreported := r.nextReportedSequence
	if int16(first+count-unreported) <= 0 {
		return
	}
	r.nextReportedSequence = first + count
	if hasLoss || int16(first-unreported) > 0 {
		r.lossTime = r.session.loop.now
	}
	if int16(first-unreported) > 0 {
		r.repairEnhancement(unreported, first-unreported, first-unreported <= maxUnreportedRepairCount || r.session.bandwidth.hasSpareCapacity)
	}
	if hasLoss {
		for sequence := range listNewLosses(feedback, newCount) {
			r.repairEnhancement(sequence, 1, true)
		}
	}
}

// listNewLosses yields the sequence numbers that the last newCount statuses of valid feedback report as lost.
func listNewLosses(feedback []byte, newCount int) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		var parser twcc.Parser
		_ = parser.Reset(feedback)
		for status, ok := parser.Next(); ok; status, ok = parser.Next() {
			if !status.IsReceived && parser.GetRemainingCount() < newCount && !yield(status.Sequence) {
				return
			}
		}
	}
}

// repairEnhancement covers count transport-wide sequence numbers from first on.
func (r *downlinkRepair) repairEnhancement(first, count uint16, isRepeatable bool) {
	s := r.session
	for _, slot := range s.viewing.tileSlots {
		slot.cursor.MarkEnhancementLost(first, count, func(sequence uint16) {
			if !isRepeatable || s.rtxPayloadType == 0 || !s.queueRetransmission(retransmission{slot, sequence}) {
				slot.abandonRepair(s.loop.now)
			}
		})
	}
}

// abandonRepair requests the keyframe for which the viewer would ask only after its own timeout.
func (s *slot) abandonRepair(now time.Duration) {
	s.cursor.NoteViewerRequest(now)
	if s.session.bandwidth.controller.IsRecovering(now) {
		s.cursor.ExpediteViewerRequest()
	}
}
