package engine

import (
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
