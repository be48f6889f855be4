package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestKeyframeRequestWaitsForTheTransferOfThePreviousKeyframe(t *testing.T) {
	const packetCount, packetInterval = 40, 10 * time.Millisecond
	const transferTime = packetCount * packetInterval
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	camera.frameBytes = []int{500}
	m.advanceTime(3 * time.Second)
	uplinkIdleTime := m.now
	camera.computeDelay = func(wireStamp, bool) time.Duration {
		uplinkIdleTime = max(uplinkIdleTime, m.now) + packetInterval
		return uplinkIdleTime - m.now
	}
	camera.keyframeBytes, camera.needsKeyframe = packetCount*1100, true
	camera.sendFrame()
	m.advanceTime(transferTime / 2)
	m.addViewer(0, 0, camera)
	m.advanceTime(transferTime * 5 / 4)
	require.Zero(t, camera.keyframeRequestCount, "requests before twice transferTime")
	m.advanceTime(3 * time.Second)
	require.Equal(t, 1, camera.keyframeRequestCount)
}
