package recorder

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/recording"
)

func TestFirstSenderReportsDropNoAudioFrame(t *testing.T) {
	const reportMs, speechEndMs, pauseEndMs = 2000, 2600, 2800
	pictures, c := loadTestPattern(t), startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	for nowMs := 0; nowMs < speechEndMs; nowMs += 20 {
		now, audio, picture := time.Duration(nowMs)*time.Millisecond, makeAudio(uint32(48*nowMs)), makePicture(pictures, signaling.SourceCamera, nowMs/20, 1, uint32(90*nowMs))
		c.addAudio(now, audio)
		if c.addPicture(now, picture); nowMs == reportMs {
			c.clocks.observeSenderClock(client.SenderClockEvent{SourceID: audio.SourceID, Timestamp: audio.Timestamp, SenderTime: now})
			c.clocks.observeSenderClock(client.SenderClockEvent{SourceID: picture.SourceID, Timestamp: picture.Timestamp, SenderTime: now})
		}
	}
	track := c.audioTracks[0]
	require.Len(t, track.frames, speechEndMs/20)

	c.addAudio(pauseEndMs*time.Millisecond, makeAudio(48*pauseEndMs))
	require.InDelta(t, pauseEndMs-audioEncodingDelay.Milliseconds(), track.frames[len(track.frames)-1].TimeMs, maxAudioErrorMs/2)
}

func TestFirstAudioFramesThatArriveTogetherKeepTheirTimes(t *testing.T) {
	const startMs, arrivalMs, endMs = 1000, 1600, 2000
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	for sendMs := startMs; sendMs < endMs; sendMs += 20 {
		c.addAudio(time.Duration(max(sendMs, arrivalMs))*time.Millisecond, makeAudio(uint32(48*sendMs)))
	}
	require.Len(t, c.audioTracks[0].frames, (endMs-startMs)/20)
	require.InDelta(t, startMs, c.audioTracks[0].frames[0].TimeMs, maxAudioErrorMs)
}

// makeSpeech returns the frame with index of a speaker who pauses for the last 400 ms of every 2 s.
func makeSpeech(index int64, timestamp uint32) *client.AudioEvent {
	audio := makeAudio(timestamp)
	if audio.Level = 48; index%100 < 80 {
		audio.Data, audio.Level = append(speechPacket[:3:3], 1), 20
	}
	return audio
}

func countSpeechFrames(segment *recording.SegmentHeader) (frameCount int) {
	for _, part := range segment.Tracks {
		for _, frame := range part.Frames {
			if bytes.Equal(frame.Data, makeSpeech(0, 0).Data) {
				frameCount++
			}
		}
	}
	return frameCount
}

func TestFastAudioClockShortensOnlyPauses(t *testing.T) {
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	for index := range int64(500) {
		if c.addAudio(time.Duration(19*index)*time.Millisecond, makeSpeech(index, uint32(48*20*index))); index%100 == 99 {
			require.LessOrEqual(t, c.audioTracks[0].endMs-20, 19*index+maxAudioLagMs)
		}
	}
	require.Equal(t, 400, countSpeechFrames(c.takeLastSegment(10*time.Second, true)))
}

func TestBacklogOfAStalledUplinkLosesNoSpeech(t *testing.T) {
	const frameCount, stallMs = 1500, 2000
	for stallIndex := int64(100); stallIndex < 250; stallIndex += 10 {
		c, storedCount := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher}), 0
		for index := range int64(frameCount) {
			// The backlog drains at twice the rate of the media, and the forwarder adds the stall to its timestamps.
			arrivalMs, timestampMs := 20*index, 20*index
			if index >= stallIndex {
				arrivalMs, timestampMs = max(arrivalMs, 20*stallIndex+stallMs+10*(index-stallIndex)), timestampMs+stallMs
			}
			now := time.Duration(arrivalMs) * time.Millisecond
			c.addAudio(now, makeSpeech(index, uint32(48*timestampMs)))
			if segment := c.takeDueSegment(c.getMediaTime(now)); segment != nil {
				storedCount += countSpeechFrames(segment)
			}
		}
		require.LessOrEqual(t, c.audioTracks[0].endMs, int64(20*frameCount+maxAudioLagMs), "the audio has caught up with the pictures")
		require.Equal(t, frameCount*4/5, storedCount+countSpeechFrames(c.takeLastSegment(20*frameCount*time.Millisecond, true)), "stall at frame %d", stallIndex)
	}
}

func TestSpeechBeyondTheLongestBacklogIsAMarkedGap(t *testing.T) {
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	for index := range 1200 {
		c.addAudio(time.Duration(10*index)*time.Millisecond, makeAudio(uint32(48*20*index)))
	}
	require.Len(t, c.freezes, 1)
}
