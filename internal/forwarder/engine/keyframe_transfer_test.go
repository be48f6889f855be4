package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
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

func TestUplinkInterruptionInsideKeyframeDoesNotDelayNewViewer(t *testing.T) {
	for name, isLossy := range map[string]bool{"packets are lost": true, "packets are delayed": false} {
		t.Run(name, func(t *testing.T) {
			m := newWireMeeting(t, 1)
			camera := m.addPublisher(signaling.SourceCamera, 1)
			camera.frameBytes = []int{500}
			m.advanceTime(3 * time.Second)
			recoveryTime := m.now + 630*time.Millisecond
			camera.computeDelay = func(stamp wireStamp, _ bool) time.Duration {
				switch {
				case stamp.IsKeyframe && stamp.IsFirst, m.now >= recoveryTime:
					return 0
				case isLossy:
					return lostDelay
				}
				return recoveryTime - m.now
			}
			camera.keyframeBytes, camera.needsKeyframe = 4000, true
			camera.sendFrame()
			m.advanceTime(time.Second)
			joinTime, viewer := m.now, m.addViewer(0, 0, camera)
			m.advanceTime(500 * time.Millisecond)
			require.NotEmpty(t, viewer.listStampsSince(camera, joinTime))
			require.Equal(t, 1, camera.keyframeRequestCount)
		})
	}
}

// A detailed scene has given the enhancement layers keyframes that fit no link, and has ended since.
func TestTileRegainsLayersSoonAfterDetailedScene(t *testing.T) {
	knownbug.ExpectFailure(t, "stale-keyframe-size-holds-layer", "the layer 1 minute after the scene", func(t *testing.T) {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, 1)
		m.addViewer(0, 0, camera)
		m.advanceTime(3 * time.Second)
		slot := m.addViewer(0, 2, camera).getSession().viewing.tileSlots[0]
		sizes := &slot.source.findActiveStream().keyframeSizes
		sizes.StartKeyframe()
		sizes.AddPacket(1, 100_000_000)
		sizes.FinishKeyframe(false)
		slot.source.refreshRates()
		slot.cursor.SetTargetLayer(0)

		m.advanceTime(3 * time.Second)
		earlyLayer := slot.cursor.GetLayer()
		m.advanceTime(57 * time.Second)
		require.Equal(t, 2, slot.cursor.GetLayer(), "the layer 1 minute after the scene")
		require.Equal(t, 2, earlyLayer, "the layer 3 s after the scene")
	})
}
