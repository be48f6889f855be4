package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

func TestThumbnailStartsAtAKeyframeThatHasWaitedForALateLoop(t *testing.T) {
	const lateness = 200 * time.Millisecond
	s := newSimulation(1, 1, 1)
	s.runTicks(2000)
	session := s.viewers[0].session
	thumbnail := &session.viewing.tileSlots[1].cursor
	thumbnail.Pause()
	s.publishers[1].video.requestKeyframe(keyframe.PriorityUrgent)
	for range lateness / tickDuration {
		s.receiveTick()
	}
	s.loop.observeLateness(lateness)
	require.False(t, s.loop.governor.AllowsStarts())
	session.service(lateness)
	require.Zero(t, thumbnail.GetLayer())
}
