package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const (
	// linkLifetime ends a subscription after five missed refreshes.
	linkLifetime = 6 * maintenanceInterval
	// subscriptionRetryInterval repeats an unanswered subscription and a pending keyframe request.
	subscriptionRetryInterval = 50 * time.Millisecond
	// suspicionTimeout is the silence after which an upstream forwarder is reported.
	suspicionTimeout = 700 * time.Millisecond
	// firstAnswerTimeout replaces it before the first answer. Upstream is silent until it learns of
	// this forwarder, which takes a change of the owner if the present one does not reach it.
	firstAnswerTimeout = 5 * time.Second
	// keyframeTransitTime is how long a relayed keyframe may still be on its way, with one repair.
	keyframeTransitTime = 200 * time.Millisecond
)

// link is a subscription that a stream serves.
type link struct {
	peer       Peer
	layerCount uint8
	expiryTime time.Duration
}

// upstreamSubscription is the state of a stream's own subscription.
type upstreamSubscription struct {
	last     relay.Subscription
	sendTime time.Duration
	// answerTime is when upstream last sent a message, or zero.
	answerTime time.Duration
	// unansweredSince applies while answerTime is zero. It is the first subscription after the last KindInactive, or zero.
	unansweredSince time.Duration
	// nextSequence is the relay.Message.NextSequence that was current on the publisher's loop at statusTime, or zero.
	nextSequence uint32
	statusTime   time.Duration
	// isRoomConfirmed means that the latest status names no other room than the source's. Media before that may be of a previous room.
	isRoomConfirmed bool
}

func (l *Loop) handleRelayMessage(sender Peer, encoded []byte) {
	message := &l.relayScratch.incoming
	if message.Parse(encoded, l.now) != nil {
		l.counters.RejectedDatagrams++
		return
	}
	meeting := l.meetings[message.Meeting]
	if meeting == nil || !meeting.acceptsPeer(sender) {
		return
	}
	stream := meeting.streams[message.Stream]
	isOtherRoom := stream != nil && message.Kind == relay.KindSubscribe && message.Subscription.Room != stream.source.room.number
	if isOtherRoom {
		stream.removeLink(sender)
	}
	if stream == nil || !stream.isForwarded || isOtherRoom {
		// A forwarder that has missed the end or the move of the stream would take silence for a failure of this one.
		if message.Kind == relay.KindSubscribe && message.Subscription.LayerCount > 0 && sender.Incarnation != 0 {
			meeting.sendRelayMessage(relay.KindInactive, message.Stream, sender)
		}
		return
	}
	switch message.Kind {
	case relay.KindSubscribe:
		stream.handleSubscription(sender, message.Subscription)
	case relay.KindRepair:
		stream.handleRepair(sender, message.Sequences)
	default:
		stream.handleUpstreamMessage(sender, message)
	}
}

func (s *stream) handleUpstreamMessage(sender Peer, message *relay.Message) {
	if sender != s.upstream || s.subscription.last.LayerCount == 0 {
		return
	}
	if message.Kind == relay.KindInactive && s.isAwaitingAnswer() {
		// Upstream may be about to learn of a new stream, so the subscription is still repeated quickly.
		s.subscription.unansweredSince = 0
		return
	}
	if message.Kind == relay.KindStatus {
		s.subscription.isRoomConfirmed = !message.HasRoom || message.Room == s.source.room.number
	}
	if s.source.meeting.hasUsedRooms && !s.subscription.isRoomConfirmed && message.Kind != relay.KindInactive {
		return
	}
	s.subscription.answerTime = s.getLoop().now
	if message.Kind == relay.KindStatus {
		s.clockMapping = message.ClockMapping
		s.subscription.nextSequence, s.subscription.statusTime = message.NextSequence, s.getLoop().now-message.NextSequenceAge
	} else if message.Kind == relay.KindMedia && !s.ingestPacket(&message.Packet) {
		s.getLoop().counters.RejectedDatagrams++
	}
}

// sendSubscription sends the source's demand and the pending keyframe request upstream.
func (s *stream) sendSubscription() {
	loop, state, layerCount := s.getLoop(), &s.subscription, s.computeDemand()
	if layerCount == 0 || s.upstream == (Peer{LoopIndex: loop.index}) {
		s.endSubscription()
		return
	}
	if state.last.LayerCount == 0 && loop.isStarved() && s.isOnlyThumbnail() {
		// The maintenance subscribes once the loop has time to send thumbnails.
		return
	}
	answerDeadline := state.answerTime + suspicionTimeout
	if state.answerTime == 0 {
		s.startPolling()
		state.unansweredSince = cmp.Or(state.unansweredSince, loop.now)
		answerDeadline = state.unansweredSince + firstAnswerTimeout
	}
	if s.upstream.Incarnation != 0 && state.sendTime > answerDeadline {
		loop.config.Host.ReportFailedPath(lease.Path{Kind: lease.PathRelay, Target: s.upstream.Incarnation})
	}
	state.last = relay.Subscription{LayerCount: uint8(layerCount), KeyframePriority: s.keyframes.GetPendingPriority(loop.now), Room: s.source.room.number}
	if start := s.log.FindKeyframe(); start != nil {
		state.last.KeyframeEnd = start.Sequence + 1
	}
	state.last.KeyframeRecoveryDelay = max(s.keyframeRecoveryTime-loop.now, 0)
	state.sendTime, loop.relayScratch.outgoing.Subscription = loop.now, state.last
	s.sendRelayMessage(relay.KindSubscribe, s.upstream)
}

// endSubscription also discards the log, whose packets a later subscription would not continue.
func (s *stream) endSubscription() {
	if s.subscription.last.LayerCount == 0 {
		return
	}
	s.getLoop().relayScratch.outgoing.Subscription = relay.Subscription{}
	s.sendRelayMessage(relay.KindSubscribe, s.upstream)
	s.source.detachCursors(s.log)
	s.subscription, s.meter = upstreamSubscription{}, allocation.Meter{}
	s.log = s.source.createLog(s.id.Generation)
	s.source.updateOnlyLog()
}

// isAwaitingAnswer reports whether the stream has subscribed and heard nothing from upstream.
func (s *stream) isAwaitingAnswer() bool {
	return s.subscription.last.LayerCount > 0 && s.subscription.answerTime == 0
}

func (s *stream) sendUpstreamRequests() {
	loop, state := s.getLoop(), &s.subscription
	scratch := &loop.relayScratch
	scratch.sequences = s.log.AppendRepairRequests(scratch.sequences[:0], loop.now)
	if state.last.LayerCount == 0 {
		return
	}
	for sequences := range slices.Chunk(scratch.sequences, relay.MaxRepairCount) {
		scratch.outgoing.Sequences = sequences
		s.sendRelayMessage(relay.KindRepair, s.upstream)
	}
	priority := s.keyframes.GetPendingPriority(loop.now)
	isRepeated := priority != keyframe.PriorityNone || s.isAwaitingAnswer()
	if priority > state.last.KeyframePriority || (isRepeated && loop.now-state.sendTime >= subscriptionRetryInterval) {
		s.sendSubscription()
	}
}

func (s *stream) findLinkIndex(peer Peer) int {
	return slices.IndexFunc(s.links, func(l link) bool { return l.peer == peer })
}

func (s *stream) removeLink(peer Peer) {
	s.links = slices.DeleteFunc(s.links, func(l link) bool { return l.peer == peer })
}

func (s *stream) handleSubscription(peer Peer, subscription relay.Subscription) {
	loop, index := s.getLoop(), s.findLinkIndex(peer)
	if subscription.LayerCount == 0 {
		s.removeLink(peer)
		return
	}
	subscription.LayerCount = s.limitRelayedLayers(peer, subscription.LayerCount)
	start := s.log.FindKeyframe()
	hasNewerKeyframe := start != nil && start.Sequence >= subscription.KeyframeEnd
	isKeyframeInTransit := hasNewerKeyframe && loop.now-start.ArrivalTime < keyframeTransitTime
	if index < 0 {
		index, s.links = len(s.links), append(s.links, link{peer: peer})
		canReplay := hasNewerKeyframe && loop.now-start.ArrivalTime < s.log.GetMaxReplayAge() && !loop.isStarved() && loop.governor.AllowsReplays()
		if isKeyframeInTransit || canReplay {
			if s.source.meeting.hasUsedRooms {
				s.sendStatus(peer)
			}
			s.replayKeyframe(peer, start, subscription.LayerCount-1, isKeyframeInTransit)
			isKeyframeInTransit = true
		}
	}
	isRaised := subscription.LayerCount > s.links[index].layerCount
	s.links[index].layerCount, s.links[index].expiryTime = subscription.LayerCount, loop.now+linkLifetime
	if isRaised {
		s.propagateDemand()
	}
	s.keyframeRecoveryTime = max(s.keyframeRecoveryTime, loop.now+subscription.KeyframeRecoveryDelay)
	if !isKeyframeInTransit {
		s.requestKeyframe(subscription.KeyframePriority)
	}
	s.sendStatus(peer)
}

func (s *stream) sendStatus(peer Peer) {
	loop := s.getLoop()
	status := &loop.relayScratch.outgoing
	status.ClockMapping, status.NextSequence, status.NextSequenceAge = s.clockMapping, s.log.GetNextSequence(), 0
	status.Room, status.HasRoom = s.source.room.number, s.source.meeting.hasUsedRooms
	if s.source.isScreen && s.uplink == nil {
		// A relayed log may lack its newest entries, so only the status of the publisher's loop proves completeness.
		status.NextSequence, status.NextSequenceAge = s.subscription.nextSequence, loop.now-s.subscription.statusTime
	}
	s.sendRelayMessage(relay.KindStatus, peer)
}

// replayKeyframe sends a new link the log since start. Viewers replay only the base layer of a keyframe that is not fresh.
func (s *stream) replayKeyframe(peer Peer, start *packetlog.Packet, topLayer uint8, isFresh bool) {
	if !isFresh {
		topLayer = 0
	}
	for sequence := start.Sequence; sequence < s.log.GetNextSequence(); sequence++ {
		if entry := s.log.FindPacket(sequence); entry.Layer <= topLayer && len(entry.Payload) > 0 || entry.IsIndependent {
			s.sendEntry(peer, entry, topLayer)
		}
	}
}

func (s *stream) handleRepair(peer Peer, sequences []uint32) {
	index := s.findLinkIndex(peer)
	if index < 0 {
		return
	}
	topLayer := s.links[index].layerCount - 1
	for _, sequence := range sequences {
		// An entry that is missing here too is relayed when it arrives.
		if entry := s.log.FindPacket(sequence); entry != nil && (!entry.IsMissing() || entry.Layer > topLayer) {
			s.sendEntry(peer, entry, topLayer)
		}
	}
}

// relayPacket passes a new entry on at once, even out of order, so that a loss
// in one layer does not delay the viewers of the lower layers downstream. Independent layers
// have no order from which downstream could tell a filtered packet from a lost one, so each is announced.
func (s *stream) relayPacket(entry *packetlog.Packet) {
	permittedCount := uint8(s.policer.GetPermittedLayer() + 1)
	for _, link := range s.links {
		if entry.Layer < min(link.layerCount, permittedCount) || entry.Layer == packetlog.PaddingLayer || entry.IsIndependent {
			s.sendEntry(link.peer, entry, link.layerCount-1)
		}
	}
}

// sendEntry sends an entry, without its payload if its layer is above topLayer or exceeds the source's rate limit.
func (s *stream) sendEntry(peer Peer, entry *packetlog.Packet, topLayer uint8) {
	permittedLayer := s.policer.GetPermittedLayer()
	if permittedLayer == allocation.Suspended {
		return
	}
	topLayer = min(topLayer, uint8(permittedLayer))
	packet := &s.getLoop().relayScratch.outgoing.Packet
	*packet = *entry
	packet.CarriedLayer = min(entry.CarriedLayer, topLayer)
	if entry.Layer > topLayer {
		packet.Payload = nil
	}
	s.sendRelayMessage(relay.KindMedia, peer)
}

func (s *stream) expireLinks() {
	now := s.getLoop().now
	s.links = slices.DeleteFunc(s.links, func(l link) bool { return now >= l.expiryTime })
}
