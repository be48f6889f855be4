package engine

import "github.com/galewood-learning/galemeet/internal/media/twcc"

const (
	// enhancementHistoryLength covers more than a second of a viewer's packets.
	enhancementHistoryLength = 512
	// maxUnreportedRepairCount is the longest gap in the feedback, in packets, that is repaired in full.
	maxUnreportedRepairCount = 64
)

// enhancementHistory maps transport-wide sequence numbers to the video packets above the base layer.
//
// Chromium stops requesting such a packet when the next picture's base layer is complete, so it sends
// about one NACK. If that NACK or its answer is lost, the tile freezes until a keyframe request 3 s later.
// The forwarder therefore also repairs these packets from transport-wide feedback.
type enhancementHistory struct {
	records [enhancementHistoryLength]enhancementRecord
	// nextReportedSequence follows the last packet that feedback has covered.
	nextReportedSequence uint16
}

type enhancementRecord struct {
	transportSequence, sequence uint16
	slotIndex                   uint8
	// isPending means that this is the packet's latest transmission and that no feedback has covered it.
	isPending        bool
	isRetransmission bool
}

func (h *enhancementHistory) recordPacket(record enhancementRecord) {
	if record.isRetransmission {
		for index := range h.records {
			if earlier := &h.records[index]; earlier.sequence == record.sequence && earlier.slotIndex == record.slotIndex {
				earlier.isPending = false
			}
		}
	}
	h.records[record.transportSequence%enhancementHistoryLength] = record
}

// takeRecord returns the pending record with transportSequence at most once.
func (h *enhancementHistory) takeRecord(transportSequence uint16) (record enhancementRecord, isFound bool) {
	stored := &h.records[transportSequence%enhancementHistoryLength]
	if !stored.isPending || stored.transportSequence != transportSequence {
		return record, false
	}
	stored.isPending = false
	return *stored, true
}

// reportLosses calls repair for each pending packet that feedback reports as lost. A burst of uplink loss takes
// both a NACK and the feedback, so packets whose feedback is missing count too: in a long gap, only retransmissions.
func (h *enhancementHistory) reportLosses(feedback []byte, repair func(enhancementRecord)) {
	var parser twcc.Parser
	if parser.Reset(feedback) != nil {
		return
	}
	for status, ok := parser.Next(); ok; status, ok = parser.Next() {
		skippedCount := min(int16(status.Sequence-h.nextReportedSequence), enhancementHistoryLength)
		for distance := skippedCount; distance > 0; distance-- {
			record, isFound := h.takeRecord(status.Sequence - uint16(distance))
			if isFound && (record.isRetransmission || skippedCount <= maxUnreportedRepairCount) {
				repair(record)
			}
		}
		h.nextReportedSequence = status.Sequence + 1
		if record, isFound := h.takeRecord(status.Sequence); isFound && !status.IsReceived {
			repair(record)
		}
	}
}

func (s *session) startEnhancementHistory() {
	if s.enhancementHistory == nil && s.rtxPayloadType != 0 {
		s.enhancementHistory = new(enhancementHistory)
	}
}

// repairReportedVideo answers the enhancement-layer losses in a transport-wide feedback packet as it would a NACK.
func (s *session) repairReportedVideo(feedback []byte) {
	if s.enhancementHistory == nil {
		s.startEnhancementHistory()
		return
	}
	s.enhancementHistory.reportLosses(feedback, func(record enhancementRecord) {
		if int(record.slotIndex) < s.videoSlotCount {
			s.queueRetransmission(retransmission{&s.slots[record.slotIndex], record.sequence})
		}
	})
}
