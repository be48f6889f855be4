package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// checkUpshiftAfterEncoderRestart adds a camera's upper layers with one keyframe, which arrives restartDelay after its capture.
func checkUpshiftAfterEncoderRestart(t *testing.T, restartDelay time.Duration) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	camera.frameBytes = layerFrameBytes[:1]
	viewer := m.addViewer(0, 2, camera)
	m.advanceTime(5 * time.Second)
	startTime := m.now
	camera.computeDelay = func(wireStamp, bool) time.Duration { return max(startTime+restartDelay-m.now, 0) }
	camera.frameBytes, camera.needsKeyframe = layerFrameBytes[:], true
	camera.sendFrame()
	m.advanceTime(time.Second)
	require.Equal(t, 2, viewer.findTopLayer(camera, startTime), "the top layer 1 s after the restart")
}

func TestAddedLayersReachViewerWithTheirFirstKeyframe(t *testing.T) {
	checkUpshiftAfterEncoderRestart(t, 100*time.Millisecond)
}

func TestAddedLayersReachViewerSoonAfterLateKeyframe(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-encoder-delays-upshift", "the top layer 1 s after the restart", func(t *testing.T) {
		checkUpshiftAfterEncoderRestart(t, 450*time.Millisecond)
	})
}
