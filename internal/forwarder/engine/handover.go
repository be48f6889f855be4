package engine

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// In a planned move, a viewer's previous session stops before the main tile's next keyframe and reports its
// positions. Its successor is held until then, and starts at that keyframe.

const (
	// movingPublisherTimeout is how long a hand-over waits for the keyframe with which a moving publisher starts.
	movingPublisherTimeout = 500 * time.Millisecond
	// keyframeTimeout ends a hand-over whose main tile gets no keyframe.
	keyframeTimeout = 1200 * time.Millisecond
	// holdTimeout starts a connected successor, and handOverTimeout resumes its predecessor, if the move's gateway has failed.
	holdTimeout     = 3 * time.Second
	handOverTimeout = 4 * time.Second

	// maxResumptionAge is the oldest keyframe at which a re-homed viewer with spare capacity starts with all its layers.
	maxResumptionAge = 250 * time.Millisecond
	// maxMainReplayAge is the oldest keyframe whose base layer a re-homed viewer's main tile replays on any link.
	maxMainReplayAge = 400 * time.Millisecond

	// firstPacketCount covers 98% of loss bursts with a mean length of two packets.
	firstPacketCount = 6
)

// succession is a session's part in the moves of its viewer.
type succession struct {
	session *session
	// handOverTime is when the session began to hand over, or zero. isHandedOver is set once it has stopped.
	handOverTime time.Duration
	isHandedOver bool
	// isHeld means that the previous session still sends. holdEndTime is zero until this one has connected.
	isHeld      bool
	holdEndTime time.Duration
	// successionTime is the arrival time before which an earlier session may have sent a keyframe that positions omits, or zero.
	successionTime time.Duration
	// resumptionEndTime ends the time in which the main tile replays a moving publisher's old stream before its new one.
	resumptionEndTime time.Duration
}

func (m *succession) startSuccession() {
	s := m.session
	m.isHeld = s.config.IsHeld
	if s.config.IsSuccessor {
		m.successionTime = s.loop.now
	}
}

// getReplayStartTime returns the earliest arrival time of a packet at which a slot may start.
func (m *succession) getReplayStartTime() time.Duration {
	return max(m.successionTime, m.session.viewing.admissionTime)
}

// setHandOverTime makes every tile stop before its next keyframe or, with zero, continue.
func (m *succession) setHandOverTime(handOverTime time.Duration) {
	m.handOverTime = handOverTime
	for index := range m.session.videoSlotCount {
		m.session.slots[index].cursor.HandOver(handOverTime)
	}
}

// handOverQueue has the sessions of a loop that wait for a keyframe to stop. They do not wait for
// their own services, which are hundreds of milliseconds late on the loops that most moves leave.
type handOverQueue struct {
	sessions     []*session
	nextPollTime time.Duration
}

func (m *succession) startHandOver(isImmediate bool) {
	s := m.session
	if m.handOverTime == 0 {
		s.loop.handOvers.sessions = append(s.loop.handOvers.sessions, s)
	}
	if m.handOverTime == 0 || m.isHandedOver {
		m.setHandOverTime(s.loop.now)
	}
	if isImmediate || m.isHandedOver || !s.isConnected() || s.mainSlot != nil && s.mainSlot.hasHandOverKeyframe() {
		m.finishHandOver()
	}
}

func (l *Loop) advanceHandOvers() {
	queue := &l.handOvers
	if len(queue.sessions) == 0 || l.now < queue.nextPollTime {
		return
	}
	queue.nextPollTime = l.now + streamPollInterval
	queue.sessions = slices.DeleteFunc(queue.sessions, func(s *session) bool {
		if !s.isClosed && !s.succession.isHandedOver {
			s.succession.advanceHandOver()
		}
		return s.isClosed || s.succession.isHandedOver
	})
}

func (m *succession) advanceHandOver() {
	s := m.session
	defer s.containPanic()
	if s.mainSlot == nil {
		s.bandwidth.allocateLayers()
	}
	elapsed := s.loop.now - m.handOverTime
	if s.mainSlot == nil || s.mainSlot.hasHandOverKeyframe() || elapsed > keyframeTimeout {
		m.finishHandOver()
		return
	}
	for _, slot := range s.viewing.tileSlots {
		// A publisher that moves has a newer stream without packets. A keyframe on its old one would be wasted.
		stream := slot.source.findActiveStream()
		isNeeded := stream != nil && slot.cursor.GetTargetLayer() != packetlog.NoLayer && !slot.hasHandOverKeyframe()
		if isNeeded && (stream == slot.source.streams[0] || elapsed > movingPublisherTimeout) {
			stream.requestKeyframe(keyframe.PriorityUrgent)
		}
	}
}

// hasHandOverKeyframe reports whether the keyframe at which the successor starts the slot's source has arrived.
func (s *slot) hasHandOverKeyframe() bool {
	return slices.ContainsFunc(s.source.streams, func(stream *stream) bool {
		start := stream.log.FindKeyframe()
		if start == nil || stream.log.GetPosition(start) <= s.cursor.GetPosition() {
			return false
		}
		// A late loop has not sent the keyframe that its own shedding has just requested.
		return start.ArrivalTime > s.session.succession.handOverTime-packetlog.FreshKeyframeAge
	})
}

// flushDeferredPackets sends what precedes the keyframes at which the successor starts.
func (m *succession) flushDeferredPackets() {
	s := m.session
	if s.batching.deferral == 0 || s.loop.isDenied() {
		return
	}
	for _, tile := range s.viewing.tileSlots {
		tile.cursor.HandOver(m.handOverTime - packetlog.FreshKeyframeAge)
	}
	s.service(0)
}

func (m *succession) finishHandOver() {
	s := m.session
	m.flushDeferredPackets()
	s.flushMainTile()
	// The successor starts at the report, also if this loop then stalls.
	s.loop.flushBatch()
	m.isHandedOver = true
	// A slot stores its position when it releases its source.
	s.viewing.applySubscriptions()
	report := &clusterpb.HandedOver{Transport: s.config.Key.ConvertToProto(), MaxReplayAgeMs: uint64((s.loop.now - m.getReplayStartTime()).Milliseconds())}
	for _, stored := range s.viewing.positions {
		report.Positions = append(report.Positions, &clusterpb.SourcePosition{SourceId: stored.sourceID, Position: uint64(stored.position)})
	}
	s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_HandedOver{HandedOver: report}})
}

func (m *succession) takeOver(command *clusterpb.TakeOver) {
	s := m.session
	if !m.isHeld {
		return
	}
	m.isHeld, m.successionTime = false, max(s.loop.now-time.Duration(command.GetMaxReplayAgeMs())*time.Millisecond, 0)
	m.resumptionEndTime = s.loop.now + maxMainReplayAge
	for _, reported := range command.GetPositions() {
		s.viewing.storePosition(reported.SourceId, rtpheader.Position(reported.Position))
	}
	s.viewing.applySubscriptions()
}

// checkHandOver ends the states of a move that its gateway has not completed.
func (m *succession) checkHandOver() {
	s := m.session
	if m.handOverTime != 0 && s.loop.now-m.handOverTime > handOverTimeout {
		m.setHandOverTime(0)
		m.isHandedOver = false
		s.viewing.applySubscriptions()
	}
	if m.isHeld && m.holdEndTime != 0 && s.loop.now > m.holdEndTime {
		m.takeOver(nil)
	}
}

// seekAudio starts the slot at the newest packet of log, unless an earlier session may have sent that.
func (s *slot) seekAudio(now time.Duration, log *packetlog.Log) {
	if s.cursor.GetLog() == log {
		return
	}
	if newest := log.FindPacket(log.GetNextSequence() - 1); newest != nil && newest.ArrivalTime >= s.session.succession.getReplayStartTime() {
		if s.session.config.IsRecorder {
			// A recorder has no playout deadline, so it also gets speech that has begun during a stall of the forwarder.
			now = newest.ArrivalTime
		}
		s.cursor.SeekNewest(now, log)
	}
}

// hasEarlierPictures reports whether the slot can show pictures from the publisher's transport before that of log.
func (s *slot) hasEarlierPictures(now time.Duration, log *packetlog.Log) bool {
	earlier := s.source.streams[len(s.source.streams)-1].log
	if current := s.cursor.GetLog(); earlier == log || current != nil {
		return current == earlier && earlier != log && s.cursor.HasBacklog()
	}
	start := earlier.FindKeyframe()
	return start != nil && earlier.GetPosition(start) > s.cursor.GetPosition() && now-start.ArrivalTime <= maxMainReplayAge &&
		start.ArrivalTime >= s.session.succession.getReplayStartTime()
}

// seekKeyframe starts the slot at the newest keyframe of stream, unless the previous session may have sent that.
func (s *slot) seekKeyframe(now time.Duration, stream *stream) {
	session, log, start := s.session, stream.log, stream.log.FindKeyframe()
	if start == nil || session.succession.isHeld || session.succession.handOverTime != 0 || start.ArrivalTime < session.succession.successionTime {
		return
	}
	if !stream.allowsReplay(session.viewing.admissionTime) || s.cursor.GetLog() == log && s.needsBacklog(start) {
		return
	}
	isResuming := now < session.succession.resumptionEndTime
	if isResuming && s.isFirstTile() && s.hasEarlierPictures(now, log) {
		return
	}
	bandwidth := &session.bandwidth
	seekTime, budgetBytes := now, 0
	if session.loop.isDenied() && s.cursor.IsAwaitingDownshift() {
		// The replay is smaller than the backlog that it replaces.
		budgetBytes = math.MaxInt
	} else if session.loop.governor.AllowsReplays() || s.hasDelayedKeyframe() {
		budgetBytes = bandwidth.getReplayBudget(now)
	}
	// The keyframe of a move is a round trip old when the viewer connects, and the next one may take 500 ms.
	if age := now - start.ArrivalTime; session.config.Key.TransportID > 1 && (isResuming || s.cursor.GetSentCount() == 0) {
		if age <= maxResumptionAge && bandwidth.hasSpareCapacity {
			seekTime = min(now, start.ArrivalTime+packetlog.FreshKeyframeAge)
		} else if age <= maxMainReplayAge && s.isFirstTile() {
			budgetBytes = math.MaxInt
		}
	}
	bandwidth.chargeReplay(now, s.cursor.SeekKeyframe(seekTime, log, budgetBytes))
}

// retransmitFirstPackets answers a keyframe request just after a slot's start. A browser sends
// no NACK for packets before the first that it receives, but it still accepts them.
func (s *slot) retransmitFirstPackets() {
	session := s.session
	if s.cursor.GetSentCount() == 0 || !s.cursor.IsStarting(session.loop.now) || session.rtxPayloadType == 0 || len(session.retransmissions) > firstPacketCount {
		return
	}
	for sequence := range uint16(firstPacketCount) {
		session.retransmissions = append(session.retransmissions, retransmission{s, sequence})
	}
	session.scheduleService(session.loop.now)
}
