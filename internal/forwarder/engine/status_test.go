package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestViewerStatusFollowsEachChangeOfTiles(t *testing.T) {
	for name, cameraIndexes := range map[string][]int{"exchanged": {1, 0}, "replaced": {0, 2}, "removed": {}} {
		t.Run(name, func(t *testing.T) {
			m := newWireMeeting(t, 1)
			var cameras, subscribed []*wireSource
			for range 3 {
				cameras = append(cameras, m.addPublisher(signaling.SourceCamera, 1))
			}
			viewer := m.addViewer(0, 2, cameras[0], cameras[1])
			m.advanceTime(10 * time.Second)
			viewer.getSession().repeatEvents()
			m.advanceTime(time.Second)

			expectedLayers, reportedLayers := map[uint32]uint32{}, map[uint32]uint32{}
			for slotIndex, cameraIndex := range cameraIndexes {
				subscribed = append(subscribed, cameras[cameraIndex])
				expectedLayers[cameras[cameraIndex].id] = []uint32{2, 0}[slotIndex]
			}
			viewer.subscribeTo(2, subscribed...)
			m.advanceTime(statusInterval)
			for _, tile := range viewer.reportedTiles {
				reportedLayers[tile.SourceId] = tile.MaxLayer
			}
			require.Equal(t, expectedLayers, reportedLayers)
		})
	}
}
