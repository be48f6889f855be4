package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

// After a stall of the upstream loop, a relay delivers its pictures at once, with their earlier arrival times.
func TestBacklogThatArrivesBetweenAllocationsIsNotSkipped(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(2000)
	tile, publisher := s.viewers[0].session.viewing.tileSlots[0], s.publishers[0]
	s.serviceAllViewers()
	publishPictures := func(pictureCount int) {
		for range pictureCount * pictureTickCount {
			s.tickCount++
			s.publishMedia(publisher)
		}
		s.loop.now = s.getTime()
	}
	publishPictures(10)
	publisher.video.requestKeyframe(keyframe.PriorityUrgent)
	publishPictures(1)
	require.True(t, tile.cursor.CanSeekKeyframe(publisher.video.log))
	tile.seekNewestStream(s.loop.now)
	require.Greater(t, tile.cursor.MeasureBacklog(s.loop.now), maxTimelyBacklog)
}
