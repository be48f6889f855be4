package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

// SenderClockEvent maps a received timestamp to the clock that all sources of its publisher share.
// With Config.ReportSenderClocks, each source has one about every 2 s.
type SenderClockEvent struct {
	SourceID  signaling.SourceID
	Timestamp uint32
	// SenderTime has an arbitrary origin.
	SenderTime time.Duration
}

func (SenderClockEvent) isEvent() {}

func (t *transport) reportSenderClock(now time.Duration, senderReport []byte) {
	report, _, isValid := rtcppacket.SplitCompound(senderReport)
	if source := t.receiver.findSlotSource(report.MediaSSRC - t.receiver.ssrcBase); isValid && source != nil {
		mapping := report.GetClockMapping()
		senderTime := time.Duration(mapping.NTPTime>>32)*time.Second + time.Duration(uint32(mapping.NTPTime))*time.Second>>32
		t.media.emitEvent(now, SenderClockEvent{source.id, mapping.Timestamp, senderTime})
	}
}

// findSlotSource returns the latest source of the slot with ssrc, or nil.
func (r *receiver) findSlotSource(ssrc uint32) *sourceState {
	for index := range r.audioSlots {
		if ssrc == signaling.GetAudioSlotSSRC(index) {
			return r.audioSlots[index].source
		}
	}
	for index := range r.videoSlots {
		if ssrc == signaling.GetVideoSlotSSRC(index) {
			return r.videoSlots[index].source
		}
	}
	return nil
}
