package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/client"
)

// maxBurstInterval is below the least pause that a forwarder adds to a source's timestamps, so those within a burst follow the publisher's clock.
const maxBurstInterval = 100 * time.Millisecond

// audioBurst is the latest run of one source's packets that have arrived without a pause.
type audioBurst struct {
	lastArrivalTime time.Duration
	lastTimestamp   uint32
	// frameCount is the number of the track's newest frames that belong to the burst. Segments may have taken the oldest ones.
	frameCount int
}

func getAudioDuration(startTimestamp, endTimestamp uint32) time.Duration {
	return time.Duration(int32(endTimestamp-startTimestamp)) * time.Second / audioClockRate
}

// observeBurst precedes the addition of the packet in event.
func (t *audioTrack) observeBurst(now time.Duration, event *client.AudioEvent) {
	step := getAudioDuration(t.burst.lastTimestamp, event.Timestamp)
	if t.source != event.SourceID || now-t.burst.lastArrivalTime > maxBurstInterval || step < 0 || step.Milliseconds() > maxBacklogMs {
		t.burst.frameCount = 0
	}
	t.burst.lastArrivalTime, t.burst.lastTimestamp = now, event.Timestamp
}

// discardEarlierSpeech removes the frames of the burst that were spoken before startTime, as in a pause, and that a stalled uplink has delivered after it.
// Only later packets reveal a frame's age: it is at least as old as its timestamp is behind the newest one.
func (t *audioTrack) discardEarlierSpeech(startTime time.Duration) {
	startIndex := max(len(t.frames)-t.burst.frameCount, 0)
	endIndex := startIndex
	for endIndex < len(t.frames) && t.burst.lastArrivalTime-getAudioDuration(t.frames[endIndex].timestamp, t.burst.lastTimestamp) < startTime {
		endIndex++
	}
	t.frames = slices.Delete(t.frames, startIndex, endIndex)
	t.burst.frameCount = len(t.frames) - startIndex
}
