package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	// maxBurstInterval is below the least pause that a forwarder adds to a source's timestamps, so those within a burst follow the publisher's clock.
	maxBurstInterval = 100 * time.Millisecond
	// maxDelayJitter is below the growth of the uplink's delay at such a pause. That reveals one which the recorder's own stall has hidden.
	maxDelayJitter = rtpheader.UplinkDelayUnit
)

// audioBurst is the latest run of one source's packets that have arrived without a pause.
type audioBurst struct {
	lastArrivalTime time.Duration
	lastTimestamp   uint32
	lastDelay       time.Duration
	// frameCount is the number of the track's newest frames that belong to the burst. Segments may have taken the oldest ones.
	frameCount int
}

func getAudioDuration(startTimestamp, endTimestamp uint32) time.Duration {
	return time.Duration(int32(endTimestamp-startTimestamp)) * time.Second / audioClockRate
}

// rejectEarlierSpeech reports whether the uplink's delay may date the frame before its member's consent.
// The delay is an upper bound, so rejections that outlast recording.MaxStartDelayMs are a gap.
func (c *capture) rejectEarlierSpeech(now time.Duration, event *client.AudioEvent) (isRejected bool) {
	index := event.SourceID.GetMemberIndex()
	consentTime, isKnown := c.consentTimes[index]
	if !isKnown || !c.isPermitted(index) || now-event.UplinkState.GetDelay() >= consentTime {
		return false
	}
	startTime, hasStarted := c.rejectionStartTimes[index]
	if !hasStarted || startTime < consentTime {
		c.rejectionStartTimes[index] = now
	} else if (now - startTime).Milliseconds() >= recording.MaxStartDelayMs {
		c.extendFreeze(recording.Span{StartMs: startTime.Milliseconds(), EndMs: now.Milliseconds()})
	}
	return true
}

// observeBurst precedes the addition of the packet in event.
func (t *audioTrack) observeBurst(now time.Duration, event *client.AudioEvent) {
	step := getAudioDuration(t.burst.lastTimestamp, event.Timestamp)
	delay := event.UplinkState.GetDelay()
	hasPause := now-t.burst.lastArrivalTime > maxBurstInterval || delay-t.burst.lastDelay > maxDelayJitter
	if t.source != event.SourceID || hasPause || step < 0 || step.Milliseconds() > maxBacklogMs {
		t.burst.frameCount = 0
	}
	t.burst.lastArrivalTime, t.burst.lastTimestamp, t.burst.lastDelay = now, event.Timestamp, delay
}

// discardEarlierSpeech removes the frames of the burst that were spoken before startTime, as in a pause, and that have arrived after it.
// It covers the delays behind the publisher's forwarder, which rejectEarlierSpeech does not know: a frame is at least as old as its timestamp is behind the newest one.
func (t *audioTrack) discardEarlierSpeech(startTime time.Duration) {
	startIndex := max(len(t.frames)-t.burst.frameCount, 0)
	endIndex := startIndex
	for endIndex < len(t.frames) && t.burst.lastArrivalTime-getAudioDuration(t.frames[endIndex].timestamp, t.burst.lastTimestamp) < startTime {
		endIndex++
	}
	t.frames = slices.Delete(t.frames, startIndex, endIndex)
	t.burst.frameCount = len(t.frames) - startIndex
}
