package engine

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestBacklogThatOutlastsTheCutoffStaysInItsRoom(t *testing.T) {
	knownbug.ExpectFailure(t, "backlog-leaks-breakout-speech", "the backlog is forwarded", func(t *testing.T) {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		microphone.answerBindingRequests()
		m.moveToRoom(1, microphone.client)
		listener := m.addViewer(0, 0)
		m.advanceTime(2 * time.Second)
		// The uplink carries a quarter of the audio's rate.
		startTime := m.now
		microphone.computeDelay = func(wireStamp, bool) time.Duration { return 3 * (m.now - startTime) }
		m.advanceTime(4 * time.Second)
		moveTime := m.now
		m.moveToRoom(0, microphone.client)
		m.advanceTime(backlogCutoffTimeout + 5*time.Second)
		requireFirstCaptureWithin(t, microphone, moveTime, time.Second, listener)
	})
}

func TestVisitorHearsNoBacklogFromBeforeItsEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "backlog-leaks-breakout-speech", "the backlog is forwarded", func(t *testing.T) {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		m.moveToRoom(1, microphone.client)
		visitor := m.addViewer(0, 0)
		m.advanceTime(2 * time.Second)
		microphone.stallUplink(3*time.Second, 2)
		m.advanceTime(2 * time.Second)
		entryTime := m.now
		m.moveToRoom(1, visitor)
		m.advanceTime(5 * time.Second)
		requireFirstCaptureWithin(t, microphone, entryTime, time.Second, visitor)
	})
}
