package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

// handOverMargin covers the relay that a keyframe may pass to reach the previous transport's
// forwarder. A keyframe within it may be delivered twice; with no margin it could be delivered by neither.
const handOverMargin = 20 * time.Millisecond

// handOverTimeout is far more than a client needs to get a keyframe of each tile and close the old transport.
const handOverTimeout = 5 * time.Second

// maxHandOverReplayAge bounds what a successor may send in vain to about 16 kB.
const maxHandOverReplayAge = 600 * time.Millisecond

// firstPacketCount covers 98% of loss bursts with a mean length of two packets.
const firstPacketCount = 6

// setHandOverTime starts the hand-over of every tile or, with zero, ends it.
func (s *session) setHandOverTime(handOverTime time.Duration) {
	s.viewing.handOverTime = handOverTime
	for index := range s.videoSlotCount {
		s.slots[index].cursor.HandOver(handOverTime)
	}
	s.assignAudioSlots()
}

// checkHandOver resumes a transport that is still in use long after its hand-over, because its successor has failed.
func (s *session) checkHandOver() {
	if s.viewing.handOverTime != 0 && s.loop.now-s.viewing.handOverTime > handOverTimeout {
		s.setHandOverTime(0)
	}
}

// acceptKeyframe reports whether the slot may start at the newest keyframe of log now. It
// skips one that is the previous transport's, which a relay can also supply after the handshake.
//
// The exception is the main tile of a client that reports positions, and so discards what it has
// already received. A replay of its base layer fills the gap if the previous forwarder has stalled.
func (s *slot) acceptKeyframe(now time.Duration, log *packetlog.Log) bool {
	start := log.FindKeyframe()
	if start == nil || start.ArrivalTime+handOverMargin >= s.session.viewing.successionTime {
		return true
	}
	if age := now - start.ArrivalTime; age <= maxHandOverReplayAge && s.allowsHandOverReplay() {
		// A fresh keyframe would start the enhancement layers too, which the link need not carry twice.
		return age > packetlog.FreshKeyframeAge || s.cursor.GetTargetLayer() == 0
	}
	return false
}

// allowsHandOverReplay requires a link that can carry the main tile's base layer twice.
func (s *slot) allowsHandOverReplay() bool {
	bandwidth := &s.session.bandwidth
	return s.isFirstTile() && s.session.viewing.reportsPositions && bandwidth.controller.EstimateKbps() >= narrowLinkKbps &&
		(bandwidth.hasSpareCapacity || s.cursor.GetTargetLayer() == 0)
}

// reportAwaitedTiles lets the gateway end the tiles that the previous transport sends in vain. That
// one misses the keyframes that arrive before its hand-over does, and has its own set of suspended tiles.
func (s *session) reportAwaitedTiles() {
	if s.viewing.successionTime == 0 || s.loop.now-s.viewing.successionTime > handOverTimeout {
		return
	}
	var assumedSlots uint64
	var awaitedIDs []uint32
	for _, slot := range s.viewing.tileSlots {
		if slot.cursor.GetSentCount() > 0 || slot.cursor.GetTargetLayer() == packetlog.NoLayer {
			assumedSlots |= 1 << slot.index
		} else {
			awaitedIDs = append(awaitedIDs, slot.source.id)
		}
	}
	if assumedSlots != s.viewing.assumedSlots {
		s.viewing.assumedSlots = assumedSlots
		awaited := &clusterpb.AwaitedTiles{Transport: s.config.Key.ConvertToProto(), SourceIds: awaitedIDs}
		s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_AwaitedTiles{AwaitedTiles: awaited}})
	}
}

// retransmitFirstPackets answers a keyframe request just after a slot's start. A browser sends
// no NACK for packets before the first that it receives, but it still accepts them.
func (s *slot) retransmitFirstPackets() {
	session := s.session
	if s.cursor.GetSentCount() == 0 {
		s.replayOnRequest()
		return
	}
	if !s.cursor.IsStarting(session.loop.now) || session.rtxPayloadType == 0 || len(session.retransmissions) > firstPacketCount {
		return
	}
	for sequence := range uint16(firstPacketCount) {
		session.retransmissions = append(session.retransmissions, retransmission{s, sequence})
	}
	session.scheduleService(session.loop.now)
}

// replayOnRequest starts a replay on any link, for a client whose previous transport has stopped delivering.
func (s *slot) replayOnRequest() {
	if s.source == nil || !s.session.viewing.reportsPositions || s.session.viewing.successionTime == 0 {
		return
	}
	now, bandwidth := s.session.loop.now, &s.session.bandwidth
	if newest := s.source.findActiveStream(); newest != nil {
		// The client may have that keyframe already. It discards the replay up to its last picture.
		s.cursor.Detach(0)
		bandwidth.chargeReplay(now, s.cursor.SeekKeyframe(now, newest.log, bandwidth.getReplayBudget(now)))
		s.session.readySlots |= 1 << s.index
		s.session.scheduleService(now)
	}
}
