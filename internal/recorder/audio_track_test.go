package recorder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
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

func TestFastAudioClockDelaysContinuousSoundOnlyUpToTheLimit(t *testing.T) {
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	for index := range int64(500) {
		c.addAudio(time.Duration(19*index)*time.Millisecond, makeAudio(uint32(48*20*index)))
		require.LessOrEqual(t, c.audioTracks[0].endMs-20, 19*index+maxAudioLagMs)
	}
}
