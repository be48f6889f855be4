package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const (
	// idleLoopKbps is the rate that a loop is expected to carry until SetExpectedKbps is called.
	idleLoopKbps = 1_200_000
	// Between these latenesses, a service finds whole pictures that can still be shown.
	minBacklogLateness, maxBacklogLateness = 20 * time.Millisecond, 550 * time.Millisecond
	// maxTimelyBacklog leaves a picture 100 ms for its links.
	maxTimelyBacklog = 300 * time.Millisecond
	// mainTileLateness is half of a picture's deadline. From it on, a starved loop serves main tiles before all others.
	mainTileLateness = 200 * time.Millisecond
	// rankMemberCount consecutive members of a meeting share a shedding rank. A
	// change of layers costs a keyframe for all viewers, so it should touch few meetings.
	rankMemberCount = 32
)

// sheddingScratch holds the subscriptions of the session that is being allocated.
type sheddingScratch [signaling.MaxVideoSlotCount]overload.Subscription

func (m *meeting) computeSheddingRank(memberIndex uint32) uint8 {
	return uint8((m.hashKey() + uint64(memberIndex/rankMemberCount)) % overload.RankCount)
}

// SetExpectedKbps sets the calibrated media rate that the loop can carry. It is safe from any goroutine.
func (l *Loop) SetExpectedKbps(kbps int64) { l.expectedKbps.Store(kbps) }

// SetBaseOnly sets whether the viewers get and demand only base layers, so that publishers stop sending the others. It is safe from any goroutine.
func (l *Loop) SetBaseOnly(isBaseOnly bool) { l.isBaseOnly.Store(isBaseOnly) }

func (l *Loop) updateGovernor() {
	egress := l.config.Egress
	l.governor.Update(l.now, l.mediaBytes, overload.Supply{
		IdleLoopKbps: float64(cmp.Or(l.expectedKbps.Load(), idleLoopKbps)),
		EgressKbps:   l.computeEgressKbps(), EgressUtilization: egress.GetUtilization(l.now),
	})
}

// computeEgressKbps returns the loop's share of the paced egress. The loops grant the spare part of it independently of each other.
func (l *Loop) computeEgressKbps() float64 {
	pacedKbps, sessionCount := l.config.Egress.GetPacedKbps(), 1
	if pacedKbps == 0 {
		return 0
	}
	for _, sibling := range l.siblings {
		sessionCount += sibling.GetStatistics().SessionCount
	}
	return pacedKbps * max(float64(l.GetStatistics().SessionCount+1)/float64(sessionCount), 1/float64(len(l.siblings)))
}

// observeLateness ends a round of sending. It asks for the keyframes of downshifts now, not at each viewer's late service.
func (l *Loop) observeLateness(lateness time.Duration) {
	// A denied loop has no further layer to give up.
	isOverloaded := l.governor.ObserveRound(l.now, lateness, l.mediaBytes) && !l.isDenied()
	if isOverloaded {
		l.reportOverload()
	}
	if !l.detectDenial(lateness) && !isOverloaded {
		return
	}
	for session := range l.listSessions {
		if session.isConnected() {
			session.bandwidth.shedLayers()
		}
	}
}

func (b *bandwidth) shedLayers() {
	defer b.session.containPanic()
	b.allocateLayers()
	b.session.viewing.requestKeyframes()
}

// limitTiles sets the MaxLayer of each tile to what the viewer requests, its source may send and the loop has time for.
func (b *bandwidth) limitTiles(tiles []allocation.Tile) {
	s := b.session
	subscriptions := s.loop.shedding[:len(tiles)]
	b.hasExcess = b.claim.HasExcess()
	for index, slot := range s.viewing.tileSlots {
		source := slot.source
		if slot.cursor.GetLayer() > int(source.permittedLayer) {
			// A publisher that ignores its rate limit may ignore keyframe requests too.
			slot.cursor.Pause()
		}
		subscriptions[index] = overload.Subscription{
			RequestedLayer: slot.maxLayer, PermittedLayer: min(slot.maxLayer, source.permittedLayer, source.sustainableLayer, source.fanOutLimit.getMaxLayer(slot), slot.getNewcomerMaxLayer()),
			ForwardedLayer: int8(slot.cursor.GetLayer()),
		}
		if s.loop.isDenied() || s.loop.isBaseOnly.Load() {
			subscriptions[index].PermittedLayer = min(subscriptions[index].PermittedLayer, 0)
		}
		b.hasExcess = b.hasExcess || source.isBursting
	}
	s.loop.governor.LimitTiles(&b.claim, tiles, subscriptions)
}

// claimTiles enters the result of the allocation that followed limitTiles in the loop's ledger.
func (b *bandwidth) claimTiles(tiles []allocation.Tile, audioKbps, spareLinkKbps int) {
	b.session.loop.governor.RecordTiles(&b.claim, tiles, b.session.loop.shedding[:len(tiles)], audioKbps, spareLinkKbps)
}

// computeReservedBytes returns what the viewer's tiles have reserved for one round of a loop that is late by lateness.
func (q *sendQueue) computeReservedBytes(lateness time.Duration) int {
	reservedKbps := 0
	for _, slot := range q.session.viewing.tileSlots {
		reservedKbps += int(allocation.NominalRates.CumulativeKbps[slot.maxLayer])
	}
	return reservedKbps * int((max(lateness, 0) + q.session.loop.governor.GetCoalescingDelay()).Milliseconds()) / 8
}

// reportOverload asks for moves without the wait for the next maintenance and the next load report.
func (l *Loop) reportOverload() {
	reported := l.GetStatistics()
	isReported := reported.NeedsRelief && reported.Utilization >= l.governor.GetUtilization()
	if l.governor.NeedsRelief() && !isReported {
		l.publishOverload()
	}
}

func (l *Loop) publishOverload() {
	if l.publishStatistics(); l.config.OnOverload != nil {
		l.config.OnOverload()
	}
}

// isOnlyThumbnail reports whether the stream is video that is no viewer's main tile and is not relayed.
func (s *stream) isOnlyThumbnail() bool {
	return !s.source.audio && len(s.links) == 0 && !slices.ContainsFunc(s.source.subscribers, (*slot).isFirstTile)
}

// isFirstTile is also true for a first tile that is being bound.
func (s *slot) isFirstTile() bool {
	tiles := s.session.viewing.tileSlots
	return len(tiles) == 0 || tiles[0] == s
}

// isStartDeferred reports whether a thumbnail without a picture must wait, so that its keyframe does not make running tiles late.
// It waits for the loop's time, and on a narrow link for the downshift that makes room for it.
func (s *slot) isStartDeferred() bool {
	session := s.session
	return s.cursor.GetLog() == nil && !s.isFirstTile() &&
		(!session.loop.governor.AllowsStarts() && !s.hasDelayedKeyframe() || session.hasNarrowLink && session.mainSlot != nil && session.mainSlot.isYieldingBandwidth())
}

// hasDelayedKeyframe reports whether a slot without a picture has a keyframe that only the loop's lateness has aged.
// The keyframes of other sources can make the loop as late at each further one, so that the tile would never start.
func (s *slot) hasDelayedKeyframe() bool {
	stream := s.source.findActiveStream()
	if stream == nil || s.cursor.GetLog() != nil || s.session.loop.isStarved() {
		return false
	}
	start := stream.log.FindKeyframe()
	return start != nil && s.session.seekTime-start.ArrivalTime <= packetlog.FreshKeyframeAge && s.session.loop.now-start.ArrivalTime <= maxTimelyBacklog
}

// isYieldingBandwidth is isYieldingLayer, unless the source has stopped that layer. No keyframe is requested for such a downshift.
func (s *slot) isYieldingBandwidth() bool {
	return s.isYieldingLayer() && int(s.source.rates.TopLayer) > s.cursor.GetTargetLayer()
}

// isYieldingLayer reports whether the slot awaits a downshift that its link has not caused.
func (s *slot) isYieldingLayer() bool {
	return s.cursor.IsAwaitingDownshift() && !s.session.bandwidth.controller.IsRecovering(s.session.loop.now)
}

// needsBacklog reports whether skipping to keyframe would freeze a slot that is yielding a layer, although its pictures are still on time.
func (s *slot) needsBacklog(keyframe *packetlog.Packet) bool {
	loop := s.session.loop
	backlog := s.cursor.MeasureBacklog(loop.now)
	return s.isYieldingLayer() && !loop.isDenied() && backlog <= maxTimelyBacklog && backlog-(loop.now-keyframe.ArrivalTime) > maxSkippedDuration
}

// deferThumbnails removes all video slots but the main tile's from readySlots if the loop is starved, and returns them.
func (q *sendQueue) deferThumbnails(lateness time.Duration) (deferredSlots uint64) {
	s := q.session
	if lateness > 0 && s.loop.isDenied() {
		q.batchThumbnails()
	}
	if s.mainSlot != nil && lateness > mainTileLateness && s.loop.isStarved() {
		deferredSlots = q.readySlots & (1<<q.videoSlotCount - 1) &^ (1 << s.mainSlot.index)
		q.readySlots &^= deferredSlots
	}
	return deferredSlots
}

// collectLateBacklog adds the pictures that cursors are about to skip for a newer keyframe, the main tile's
// first, and returns their IP size. They have waited for the loop and not for the link, which can carry them.
func (q *sendQueue) collectLateBacklog(lateness time.Duration, budgetBytes int) (ipBytes int) {
	s := q.session
	if lateness < minBacklogLateness || lateness > maxBacklogLateness {
		return 0
	}
	// After a downshift, a repair of the earlier pictures would be refused.
	ipBytes = q.collectRetransmissions(&s.loop.builder, budgetBytes)
	isStarved := s.loop.isStarved()
	for _, tile := range s.viewing.tileSlots {
		newest := tile.source.findActiveStream()
		if newest == nil || !tile.cursor.CanSeekKeyframe(newest.log) || tile != s.mainSlot && (isStarved || s.hasNarrowLink) {
			continue
		}
		for size := 1; size > 0 && ipBytes < budgetBytes && !tile.canSkipBacklog(newest.log); ipBytes += size {
			size = s.loop.builder.addMedia(tile)
		}
	}
	return ipBytes
}
