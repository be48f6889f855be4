package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// A keyframe takes 2.7 s on the viewer's link, which is longer than earlyKeyframeInterval.
func TestJoinsLeaveNarrowScreenViewerTimeForDeltaPictures(t *testing.T) {
	for loopIndex := range 2 {
		t.Run(fmt.Sprint("viewer on loop ", loopIndex), func(t *testing.T) {
			m := newWireMeeting(t, 1)
			screen := m.addPublisher(signaling.SourceScreen, 1)
			screen.frameBytes, screen.keyframeBytes = []int{500}, 200_000
			viewer := m.addViewer(loopIndex, 0, screen)
			viewer.link.capacityKbps = 600
			m.advanceTime(10 * time.Second)
			startTime := m.now
			for range 20 {
				newcomer := m.addViewer(0, 0, screen)
				m.scheduleTask(5*time.Second, func() { require.NotEmpty(t, newcomer.stampsBySource[screen.id]) })
				m.advanceTime(1500 * time.Millisecond)
			}
			deltas := slices.DeleteFunc(viewer.listStampsSince(screen, startTime), func(stamp wireStamp) bool { return stamp.IsKeyframe })
			require.Greater(t, len(deltas), 90, "of 150 pictures")
		})
	}
}

func TestNewcomersReceiveScreenWithinThreeSecondsBesideNarrowViewer(t *testing.T) {
	knownbug.ExpectFailure(t, "newcomers-wait-for-screen", `newcomer \d+ has no screen packet`, func(t *testing.T) {
		m := newWireMeeting(t, 1)
		screen := m.addPublisher(signaling.SourceScreen, 1)
		screen.frameBytes, screen.keyframeBytes = []int{500}, 200_000
		m.addViewer(0, 0, screen).link.capacityKbps = 600
		for index := range 10 {
			newcomer := m.addViewer(0, 0, screen)
			m.advanceTime(3 * time.Second)
			require.NotEmpty(t, newcomer.stampsBySource[screen.id], "newcomer %d has no screen packet", index)
		}
	})
}

func TestUnchangingScreenStartsAfterTheLossOfItsFirstPicture(t *testing.T) {
	for loopIndex := range 2 {
		m := newWireMeeting(t, 1)
		client := m.addClient()
		screen := client.addSource(signaling.SourceScreen, 1)
		screen.isPaused = true
		screen.computeDelay = func(wireStamp, bool) time.Duration {
			if screen.keyframeRequestCount == 0 {
				return lostDelay
			}
			return 0
		}
		client.connectTo(0)
		requireStartAt(t, screen, 0, m.addViewer(loopIndex, 0, screen))
		require.Equal(t, 1, screen.keyframeRequestCount)
	}
}
