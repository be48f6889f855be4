package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func runForEachSourceKind(t *testing.T, test func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(loopIndex int) *wireClient)) {
	for name, description := range map[string]struct {
		kind          signaling.SourceKind
		encodingCount int
	}{"microphone": {signaling.SourceMicrophone, 1}, "camera": {signaling.SourceCamera, 1}, "simulcast": {signaling.SourceCamera, 3}, "screen": {signaling.SourceScreen, 1}} {
		t.Run(name, func(t *testing.T) {
			m := newWireMeeting(t, 1)
			source := m.addPublisher(description.kind, description.encodingCount)
			test(t, m, source, func(loopIndex int) *wireClient {
				if source.isAudio {
					return m.addViewer(loopIndex, 0)
				}
				return m.addViewer(loopIndex, 0, source)
			})
		})
	}
}

func requireStartAt(t *testing.T, source *wireSource, startTime time.Duration, viewers ...*wireClient) {
	t.Helper()
	source.client.meeting.advanceTime(1500 * time.Millisecond)
	for _, viewer := range viewers {
		require.NotEmpty(t, viewer.stampsBySource[source.id])
		require.GreaterOrEqual(t, viewer.stampsBySource[source.id][0].CaptureTime, startTime)
	}
}

func TestForwardNothingSentWhileSourceWasOff(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		source.setEnabled(false)
		local, relayed := addViewer(0), addViewer(1)
		m.advanceTime(500 * time.Millisecond)
		source.setEnabled(true)
		requireStartAt(t, source, m.now, local, relayed)
	})
}

func TestForwardNothingSentBeforeAdmission(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		m.advanceTime(500 * time.Millisecond)
		requireStartAt(t, source, m.now, addViewer(0), addViewer(1))
	})
}

func TestReplayPictureThatIsStillOnScreen(t *testing.T) {
	m := newWireMeeting(t, 1)
	screen := m.addPublisher(signaling.SourceScreen, 1)
	screen.isPaused = true
	m.advanceTime(2 * time.Second)
	requireStartAt(t, screen, 0, m.addViewer(0, 0, screen))
	require.Zero(t, screen.keyframeRequestCount)
}

func TestLimitKeyframesOfConsecutiveJoins(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	for range 40 {
		m.advanceTime(250 * time.Millisecond)
		m.addViewer(0, 0, camera)
	}
	require.LessOrEqual(t, camera.keyframeRequestCount, 11)
}

func TestReplayNoReplacedSlideFromPartlyRelayedLog(t *testing.T) {
	t.Run("one hop", func(t *testing.T) { checkJoinAfterLostSlide(t, 1) })
	t.Run("two hops", func(t *testing.T) { checkJoinAfterLostSlide(t, 2) })
}

func checkJoinAfterLostSlide(t *testing.T, hopCount int) {
	m := newWireMeetingWithLoops(t, 1, hopCount+1)
	m.isChained = true
	screen := m.addPublisher(signaling.SourceScreen, 1)
	screen.isPaused = true
	m.addViewer(1, 0, screen)
	m.advanceTime(1100 * time.Millisecond)
	// The relay loses the whole second slide.
	stream := screen.client.getSession().getUplinks()[0].stream
	links := stream.links
	stream.links = nil
	changeTime := m.now
	screen.sendFrame()
	m.advanceTime(2 * wireStepDuration)
	stream.links = links
	requireStartAt(t, screen, changeTime, m.addViewer(hopCount, 0, screen))
}

func TestReplayNoReplacedSlideThroughNewChainedRelay(t *testing.T) {
	m := newWireMeetingWithLoops(t, 1, 3)
	m.isChained = true
	screen := m.addPublisher(signaling.SourceScreen, 1)
	m.advanceTime(3 * time.Second)
	admissionTime, viewer, loops := m.now, m.addViewer(2, 0, screen), m.loops
	// Loop 0 stalls, so loop 1 answers loop 2 with an empty log, and then receives only the keyframe of the replay.
	m.loops = loops[1:]
	m.advanceTime(4 * wireStepDuration)
	stream := screen.client.getSession().getUplinks()[0].stream
	start := stream.log.FindKeyframe()
	for entry := start; entry.Timestamp == start.Timestamp; entry = stream.log.FindPacket(entry.Sequence + 1) {
		stream.sendEntry(Peer{LoopIndex: 1}, entry, 0)
	}
	loops[0].sendOutput()
	m.advanceTime(100 * time.Millisecond)
	m.loops = loops
	requireStartAt(t, screen, admissionTime, viewer)
}

func TestReplayCurrentSlideThroughChainedRelay(t *testing.T) {
	m := newWireMeetingWithLoops(t, 1, 3)
	m.isChained = true
	screen := m.addPublisher(signaling.SourceScreen, 1)
	// The encoder answers no keyframe request within interval.
	screen.interval = time.Minute
	m.advanceTime(2 * time.Second)
	requireStartAt(t, screen, 0, m.addViewer(2, 0, screen))
}

func TestLimitScreenKeyframesOfConsecutiveJoins(t *testing.T) {
	m := newWireMeeting(t, 1)
	screen := m.addPublisher(signaling.SourceScreen, 1)
	screen.frameBytes, screen.interval = []int{90_000}, time.Second
	m.advanceTime(1500 * time.Millisecond)
	requireStartAt(t, screen, m.now, m.addViewer(0, 0, screen))
	m.advanceTime(time.Second)
	requireStartAt(t, screen, m.now, m.addViewer(1, 0, screen))
	var viewer *wireClient
	for range 36 {
		viewer = m.addViewer(0, 0, screen)
		m.advanceTime(250 * time.Millisecond)
	}
	starts := slices.DeleteFunc(m.clients[1].listStampsSince(screen, 0), func(stamp wireStamp) bool { return !stamp.IsKeyframe || !stamp.IsFirst })
	require.LessOrEqual(t, len(starts), 8, "two early keyframes, then one per 2 s")
	require.LessOrEqual(t, screen.keyframeRequestCount, 2*(len(starts)+1), "one retry per keyframe, of which one may be pending")
	m.advanceTime(2750 * time.Millisecond)
	require.NotEmpty(t, viewer.stampsBySource[screen.id])
}

func TestConsecutiveNewcomersReceiveScreenWithinThreeSeconds(t *testing.T) {
	for _, keyframeBytes := range []int{100_000, 250_000} {
		const timeout = 3 * time.Second
		m := newWireMeeting(t, 1)
		screen := m.addPublisher(signaling.SourceScreen, 1)
		screen.frameBytes, screen.interval = []int{keyframeBytes}, 900*time.Millisecond
		for index := range 5 {
			m.advanceTime(1200 * time.Millisecond)
			viewer := m.addViewer(0, 0, screen)
			for joinTime := m.now; len(viewer.stampsBySource[screen.id]) == 0; m.advanceTime(wireStepDuration) {
				require.Less(t, m.now-joinTime, timeout, "viewer %d has no screen packet after %v", index, timeout)
			}
		}
	}
}
