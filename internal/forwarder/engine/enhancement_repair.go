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

// repairReportedVideo handles the packets that valid feedback reports as lost. A burst of uplink
// loss takes both a NACK and the feedback, so the packets whose feedback is missing count too.
func (s *session) repairReportedVideo(feedback []byte, newCount int, hasLoss bool) {
	first, count := twcc.ReadRange(feedback)
	if !s.rtcp.hasFeedback {
		s.rtcp.hasFeedback, s.rtcp.nextReportedSequence = true, first-maxUnreportedRepairCount
	}
	unreported := s.rtcp.nextReportedSequence
	if int16(first+count-unreported) <= 0 {
		return
	}
	s.rtcp.nextReportedSequence = first + count
	if hasLoss || int16(first-unreported) > 0 {
		s.rtcp.lossTime = s.loop.now
	}
	if int16(first-unreported) > 0 {
		s.repairEnhancement(unreported, first-unreported, first-unreported <= maxUnreportedRepairCount || s.bandwidth.hasSpareCapacity)
	}
	if hasLoss {
		for sequence := range listNewLosses(feedback, newCount) {
			s.repairEnhancement(sequence, 1, true)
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
func (s *session) repairEnhancement(first, count uint16, isRepeatable bool) {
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
