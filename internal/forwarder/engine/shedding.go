package engine

import (
	"slices"
	"time"
)

const (
	// sheddingPassInterval limits the passes over all viewers while the shed share grows.
	sheddingPassInterval = 100 * time.Millisecond
	// Between these latenesses, a service finds whole pictures that can still be shown.
	minBacklogLateness, maxBacklogLateness = 20 * time.Millisecond, 550 * time.Millisecond
)

// applyShedding asks for the keyframes of the downshifts now, not at each viewer's next service, which is late.
func (l *Loop) applyShedding() {
	l.reportOverload()
	if l.now < l.nextSheddingTime {
		return
	}
	l.nextSheddingTime = l.now + sheddingPassInterval
	for _, session := range l.sessionsByFragment {
		if session.isConnected() {
			session.allocateLayers()
			session.requestKeyframes()
		}
	}
}

// reportOverload asks for moves without the wait for the next maintenance and the next load report.
func (l *Loop) reportOverload() {
	reported := l.GetStatistics()
	isReported := reported.NeedsRelief && reported.Utilization >= l.governor.GetUtilization()
	if l.governor.NeedsRelief() && !isReported && l.config.OnOverload != nil {
		l.publishStatistics()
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

// deferThumbnails removes all video slots but the main tile's from readySlots if the loop is starved, and returns them.
func (s *session) deferThumbnails(lateness time.Duration) (deferredSlots uint64) {
	if s.mainSlot != nil && s.loop.governor.PrefersMainTiles(s.loop.now, lateness) {
		deferredSlots = s.readySlots & (1<<s.videoSlotCount - 1) &^ (1 << s.mainSlot.index)
		s.readySlots &^= deferredSlots
	}
	return deferredSlots
}

// collectLateBacklog adds the pictures that cursors are about to skip for a newer keyframe, the main tile's
// first, and returns their IP size. They have waited for the loop and not for the link, which can carry them.
func (s *session) collectLateBacklog(lateness time.Duration, budgetBytes int) (ipBytes int) {
	if lateness < minBacklogLateness || lateness > maxBacklogLateness {
		return 0
	}
	// After a downshift, a repair of the earlier pictures would be refused.
	ipBytes = s.collectRetransmissions(budgetBytes)
	isStarved := s.loop.governor.IsStarved(s.loop.now)
	for _, tile := range s.viewing.tileSlots {
		newest := tile.source.findActiveStream()
		if newest == nil || !tile.cursor.CanSeekKeyframe(newest.log) || tile != s.mainSlot && (isStarved || s.hasNarrowLink) {
			continue
		}
		for size := 1; size > 0 && ipBytes < budgetBytes; ipBytes += size {
			size = s.loop.builder.addMedia(tile)
		}
	}
	return ipBytes
}
