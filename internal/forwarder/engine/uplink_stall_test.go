package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestViewerKeepsLayersAcrossLargeKeyframe(t *testing.T) {
	t.Run("without uplink loss", func(t *testing.T) { checkLayersAfterLargeKeyframe(t, false) })
	t.Run("with uplink loss", func(t *testing.T) { checkLayersAfterLargeKeyframe(t, true) })
}

// checkLayersAfterLargeKeyframe sends a keyframe of 20 mean pictures over an uplink with a round trip of 350 ms
// to a viewer with 6 Mbit/s. With hasUplinkLoss, the first transmission of every 20th packet is lost.
func checkLayersAfterLargeKeyframe(t *testing.T, hasUplinkLoss bool) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	camera.client.downlinkDelay = 350 * time.Millisecond
	camera.computeDelay = func(stamp wireStamp, isRepair bool) time.Duration {
		if hasUplinkLoss && !isRepair && stamp.PacketNumber%20 == 0 {
			return lostDelay
		}
		return 0
	}
	viewer := m.addViewer(0, 2, camera)
	viewer.link.capacityKbps, viewer.downlinkDelay = 6000, 40*time.Millisecond
	m.advanceTime(10 * time.Second)
	keyframeTime := m.now
	require.Equal(t, 2, viewer.findTopLayer(camera, keyframeTime-time.Second))
	camera.frameBytes, camera.needsKeyframe = []int{20 * layerFrameBytes[0], 20 * layerFrameBytes[1], 20 * layerFrameBytes[2]}, true
	for camera.needsKeyframe {
		m.advanceTime(wireStepDuration)
	}
	camera.frameBytes = layerFrameBytes[:]
	m.advanceTime(3 * time.Second)
	var frameCounts [3]int
	for _, stamp := range viewer.listStampsSince(camera, keyframeTime) {
		if stamp.IsLast && stamp.CaptureTime < keyframeTime+2*time.Second {
			frameCounts[stamp.Layer]++
		}
	}
	require.NotZero(t, frameCounts[0])
	require.Equal(t, frameCounts[0], frameCounts[2], "%d of %d pictures lack layer 2", frameCounts[0]-frameCounts[2], frameCounts[0])
}

// The first repair from a distant publisher arrives after the cursor has paused, and before the requested keyframe.
func TestViewerResumesAtRepairAfterTimeout(t *testing.T) {
	for loopIndex := range 2 {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, 1)
		viewer := m.addViewer(loopIndex, 2, camera)
		m.advanceTime(6 * time.Second)
		lossTime, lostNumber := m.now, camera.packetCount+1
		camera.client.downlinkDelay = 560 * time.Millisecond
		camera.computeDelay = func(stamp wireStamp, isRepair bool) time.Duration {
			if !isRepair && stamp.PacketNumber == lostNumber {
				return lostDelay
			}
			return 0
		}
		m.advanceTime(800 * time.Millisecond)
		stamps := viewer.listStampsSince(camera, lossTime+1)
		require.Greater(t, len(stamps), 100)
		for index, stamp := range stamps {
			require.Equal(t, lostNumber+uint32(index), stamp.PacketNumber)
		}
	}
}
