package recorder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/recording"
)

// uplinkStall describes speech from speechStartMs until 20 s, whose frames wait from stallStartMs until stallEndMs and then arrive every drainIntervalMs.
type uplinkStall struct {
	speechStartMs, stallStartMs, stallEndMs, drainIntervalMs int64
}

// countStoredFrames returns the numbers of stored frames that were spoken before and since consentMs. hasUplinkState is false for an older forwarder.
func (s uplinkStall) countStoredFrames(c *capture, consentMs int64, hasUplinkState bool) (earlierCount, laterCount int, freezes []recording.Span) {
	countFrames := func(segment *recording.SegmentHeader) {
		freezes = append(freezes, segment.Freezes...)
		for _, part := range segment.Tracks {
			for _, frame := range part.Frames {
				switch string(frame.Data) {
				case string(speechPacket) + "earlier":
					earlierCount++
				case string(speechPacket) + "later":
					laterCount++
				}
			}
		}
	}
	for speechMs := s.speechStartMs; speechMs < 20_000; speechMs += opus.FrameMs {
		arrivalMs, timestampMs, label := speechMs, speechMs, "later"
		if speechMs >= s.stallStartMs {
			// The forwarder adds the stall to the timestamps.
			arrivalMs = max(arrivalMs, s.stallEndMs+(speechMs-s.stallStartMs)/opus.FrameMs*s.drainIntervalMs)
			timestampMs += s.stallEndMs - s.stallStartMs
		}
		if speechMs < consentMs {
			label = "earlier"
		}
		now, audio := time.Duration(arrivalMs)*time.Millisecond, makeAudio(uint32(48*timestampMs))
		audio.Data = []byte(string(speechPacket) + label)
		if hasUplinkState {
			audio.UplinkState = rtpheader.MakeUplinkState(time.Duration(arrivalMs-speechMs)*time.Millisecond, 1)
		}
		c.addAudio(now, audio)
		if segment := c.takeDueSegment(c.getMediaTime(now)); segment != nil {
			countFrames(segment)
		}
	}
	countFrames(c.takeLastSegment(20*time.Second, true))
	return earlierCount, laterCount, freezes
}

func startInformedCapture(pendingIndexes ...uint32) *capture {
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	c.observeNotices(0, &signaling.NoticeProgress{Pending: pendingIndexes}, true)
	return c
}

func TestBacklogStoresOnlyTheSpeechSinceTheConsent(t *testing.T) {
	confirmed, returned := startInformedCapture(1), startInformedCapture()
	confirmed.observeNotices(time.Second, &signaling.NoticeProgress{Confirmed: []uint32{1}}, false)
	returned.selectSources(0, nil, signaling.Speaker{})
	returned.selectSources(time.Second, []signaling.Member{{ID: "member", Index: 1, Role: signaling.RoleTeacher}}, signaling.Speaker{})
	for name, test := range map[string]struct {
		capture   *capture
		consentMs int64
		stall     uplinkStall
	}{
		"stall across a resume":                 {startInformedCapture(), 0, uplinkStall{-2000, -2000, 700, 1}},
		"stall across a confirmation":           {confirmed, 1000, uplinkStall{-1000, -1000, 2000, 1}},
		"stall across a return from a room":     {returned, 1000, uplinkStall{-1000, -1000, 2000, 1}},
		"stall that begins right after a start": {startInformedCapture(), 0, uplinkStall{0, 500, 2500, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			earlierCount, laterCount, _ := test.stall.countStoredFrames(test.capture, test.consentMs, false)
			require.Zero(t, earlierCount)
			require.EqualValues(t, (20_000-test.consentMs)/opus.FrameMs, laterCount)
		})
	}
}

func TestSlowBacklogStoresNoSpeechFromAPause(t *testing.T) {
	for name, test := range map[string]struct {
		stall  uplinkStall
		hasGap bool
	}{
		"fast drain":                  {uplinkStall{-3000, -3000, 700, 1}, false},
		"slow drain":                  {uplinkStall{-3000, -3000, 700, 15}, true},
		"slow drain of a short stall": {uplinkStall{-900, -900, 100, 15}, false},
		"standing queue":              {uplinkStall{-3000, -3000, 700, 20}, true},
	} {
		t.Run(name, func(t *testing.T) {
			earlierCount, laterCount, freezes := test.stall.countStoredFrames(startInformedCapture(), 0, true)
			// The delay is rounded down to two frames.
			require.LessOrEqual(t, earlierCount, 1, "speech from the pause is stored")
			require.Equal(t, test.hasGap, len(freezes) > 0)
			if test.stall.drainIntervalMs < opus.FrameMs {
				require.Equal(t, 20_000/opus.FrameMs, laterCount)
			}
		})
	}
}

// countFramesOfBurst returns how many of 100 frames are stored that arrive together, 2 s after the consent.
// Their timestamps skip 1 s after the 40th frame, which has levelBeforeSkip. The uplink has delayed the next one by stallDuration.
func countFramesOfBurst(levelBeforeSkip uint8, stallDuration time.Duration) (frameCount int) {
	c := startInformedCapture()
	for index := range 100 {
		audio := makeAudio(uint32(48 * index * opus.FrameMs))
		if audio.Level = soundLevel; index == 39 {
			audio.Level = levelBeforeSkip
		} else if index > 39 {
			audio.Timestamp += audioClockRate
			audio.UplinkState = rtpheader.MakeUplinkState(stallDuration-time.Duration(index-40)*opus.FrameMs*time.Millisecond, 1)
		}
		c.addAudio(2*time.Second, audio)
	}
	for _, track := range c.audioTracks {
		frameCount += len(track.frames)
	}
	return frameCount
}

// The skipped second is a silence of the speaker, so the first 40 frames precede the consent.
func TestBacklogWithSilenceStoresNoSpeechFromAPause(t *testing.T) {
	require.Equal(t, 60, countFramesOfBurst(quietLevel, 0))
	require.Equal(t, 60, countFramesOfBurst(soundLevel, 0), "a sender may omit steady noise")
}

// The skipped second is an uplink's stall that the forwarder has added, so all frames follow the consent.
func TestStalledRecorderKeepsSpeechFromBeforeAnUplinkStall(t *testing.T) {
	require.Equal(t, 100, countFramesOfBurst(soundLevel, time.Second))
}
