package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRestoreLayersAfterConcurrentKeyframes(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	viewer := m.addViewer(0, 2, camera)
	m.advanceTime(3 * time.Second)
	// The keyframes of other sources occupy the loop.
	m.loops[0].keyframeDrainTime, camera.needsKeyframe = m.now+time.Second, true
	m.advanceTime(300 * time.Millisecond)
	require.Equal(t, 0, viewer.findTopLayer(camera, m.now-200*time.Millisecond))
	m.advanceTime(5 * time.Second)
	require.Equal(t, 2, viewer.findTopLayer(camera, m.now-time.Second))
}
