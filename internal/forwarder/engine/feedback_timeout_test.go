package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

func TestUnansweredMediaIsReportedAndPausesNobody(t *testing.T) {
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	listener, crashed := m.addViewer(0, 0), []*wireClient{m.addViewer(1, 0), m.addViewer(1, 0), m.addViewer(1, 0)}
	var keys []*clusterpb.TransportKey
	var unansweredMs uint32
	crashed[0].getSession().meeting.state.EmitEvent = func(event *clusterpb.Event) {
		if m.handleEvent(event); event.GetFeedbackTimeout() != nil {
			keys, unansweredMs = append(keys, event.GetFeedbackTimeout()), event.UnansweredMs
		}
	}
	listTimeoutsAfter := func(duration time.Duration) []*clusterpb.TransportKey {
		keys = nil
		m.advanceTime(duration)
		return keys
	}
	require.Empty(t, listTimeoutsAfter(2*time.Second))
	microphone.isPaused = true
	require.Empty(t, listTimeoutsAfter(5*time.Second), "idle clients need not answer")

	microphone.isPaused = false
	require.Empty(t, listTimeoutsAfter(time.Second))
	for _, client := range crashed {
		client.dropsPacket = func(rtpheader.Header) bool { return true }
	}
	require.Len(t, listTimeoutsAfter(1300*time.Millisecond), len(crashed))
	startTime := m.now
	require.Len(t, listTimeoutsAfter(2*feedbackTimeoutReportInterval), 2*len(crashed))
	require.InDelta(t, 2500, unansweredMs, 250)
	require.NotEmpty(t, listener.listStampsSince(microphone, startTime+time.Second))
}
