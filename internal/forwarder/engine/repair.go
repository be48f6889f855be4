package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// getMinRepairInterval returns the time after a retransmission in which a request cannot have seen its loss.
// A browser repeats its request every 100 ms, whatever the round trip.
func (s *slot) getMinRepairInterval() time.Duration {
	return s.session.bandwidth.controller.GetRoundTripTime() * 7 / 8
}

// allowRetransmission reports whether the retransmission of output is useful and within the budget, and charges it.
func (s *slot) allowRetransmission(now time.Duration, output *packetlog.Output, ipBytes int) bool {
	controller := &s.session.bandwidth.controller
	isRecovering := controller.IsRecovering(now)
	if int(output.Packet.Layer) > s.cursor.GetLayer() || isRecovering && s.cursor.PrecedesKeyframe(output) {
		// The tile has paused, switched down or skipped ahead. The repair would only delay its keyframe.
		return false
	}
	minInterval := s.getMinRepairInterval()
	if s.cursor.IsQueueing() {
		// The repair is paced like the rest of the queue, and any alternative is larger.
		s.cursor.NoteRepair(now)
		return s.cursor.RecordRetransmission(now, minInterval, output)
	}
	if s.session.loop.governor.AllowsCopies() {
		// On a full loop the age says nothing about the link.
		controller.ObserveRepair(now, s.cursor.MeasureAge(now, output))
	}
	if !s.cursor.RecordRetransmission(now, minInterval, output) {
		return false
	}
	isAllowed := controller.AllowRetransmission(now, ipBytes)
	// The viewer repeats its request only for the base layer.
	if !isAllowed && (isRecovering || output.Packet.Layer > 0 && !s.cursor.PrecedesKeyframe(output)) {
		s.abandonRepair(now)
	}
	return isAllowed
}

// handleKeyframeRequest ignores a request that has crossed a keyframe. A viewer that still needs one repeats it.
func (s *slot) handleKeyframeRequest(now time.Duration) {
	controller := &s.session.bandwidth.controller
	if !s.cursor.IsStarting(now) && now-s.cursor.GetKeyframeTime() < controller.GetRoundTripTime()+twcc.FeedbackInterval {
		return
	}
	s.retransmitFirstPackets()
	if !s.cursor.IsSendingSlowly(now) {
		s.abandonRepair(now)
	} else if s.cursor.IsScreenUnchanged(now) && !s.cursor.HasBacklog() && s.session.rtxPayloadType != 0 {
		// The viewer cannot detect the loss of the last packets. This one reveals the others.
		s.session.queueRetransmission(retransmission{s, uint16(s.cursor.GetSentCount() - 1)})
	}
}
