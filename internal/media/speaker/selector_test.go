package speaker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type conversation struct {
	Selector
	now         time.Duration
	changeCount int
	teacherID   int
}

// sendAudio sends packets for duration; levels[index] is the level of source index+1, and zero sends nothing.
func (c *conversation) sendAudio(duration time.Duration, levels ...uint8) {
	for end := c.now + duration; c.now < end; c.now += packetDuration {
		for index, level := range levels {
			if level != 0 && c.ObservePacket(c.now, uint32(index+1), level, index+1 == c.teacherID) {
				c.changeCount++
			}
		}
	}
}

func TestLoudestSourcesAreSelectedAndStayStable(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 90, 50, 20, 127, 40, 30)
	require.Equal(t, []uint32{3, 6, 5, 2}, meeting.Loudest)
	meeting.changeCount = 0
	meeting.sendAudio(time.Second, 90, 39, 20, 127, 40, 30)
	require.Zero(t, meeting.changeCount)
	meeting.sendAudio(2*time.Second, 30)
	require.Equal(t, []uint32{1}, meeting.Loudest)
}

func TestDominantSpeakerIgnoresNoiseAndShortInterruptions(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 60, 70)
	require.Zero(t, meeting.Dominant)
	meeting.sendAudio(time.Second, 30, 70)
	meeting.sendAudio(100*time.Millisecond, 30, 15)
	require.Equal(t, uint32(1), meeting.Dominant)
	meeting.sendAudio(300*time.Millisecond, 0, 30)
	require.Equal(t, uint32(2), meeting.Dominant)
}

func TestSpeakerRegainsDominanceFromSteadyNoiseAfterPause(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 25, 35)
	meeting.sendAudio(time.Second, 0, 35)
	require.Equal(t, uint32(2), meeting.Dominant)
	meeting.sendAudio(500*time.Millisecond, 25, 35)
	require.Equal(t, uint32(1), meeting.Dominant)
}

func TestLoudestSourceAndSpeakingTeacherReplaceIncumbents(t *testing.T) {
	meeting := conversation{teacherID: 5}
	meeting.sendAudio(time.Second, 30, 31, 32, 0, 60)
	require.Equal(t, []uint32{1, 2, 3, 5}, meeting.Loudest, "the noise of a teacher's room has no priority")
	meeting.sendAudio(packetDuration, 30, 31, 32, 0, 45)
	require.Equal(t, []uint32{1, 5, 2, 3}, meeting.Loudest)
	meeting.sendAudio(time.Second, 30, 31, 32, 29, 45)
	require.Equal(t, []uint32{4, 5, 1, 2}, meeting.Loudest)
}

func TestSilentSourcesAreNotSelected(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 30, 70, 127)
	require.Equal(t, []uint32{1}, meeting.Loudest)
	meeting.sendAudio(holdTime/2, 70, 70, 127)
	require.Equal(t, []uint32{1}, meeting.Loudest)
	meeting.sendAudio(holdTime, 70, 70, 127)
	require.Empty(t, meeting.Loudest)
}

func TestDominantSpeakerIsUndisputedOnlyIfAnyIncumbentWouldYield(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 30, 60)
	require.True(t, meeting.IsUndisputed)
	meeting.sendAudio(time.Second, 30, 33)
	require.Equal(t, uint32(1), meeting.Dominant)
	require.False(t, meeting.IsUndisputed)
}

func TestShortNoiseDuringPauseDoesNotReplaceDominantSpeaker(t *testing.T) {
	var meeting conversation
	for range 3 {
		meeting.sendAudio(time.Second, 25, 60)
		meeting.sendAudio(600*time.Millisecond, 0, 60)
		meeting.sendAudio(220*time.Millisecond, 0, 25)
		meeting.sendAudio(200*time.Millisecond, 0, 60)
		require.Equal(t, uint32(1), meeting.Dominant)
	}
}

func TestNoiseOfEarlierSpeakerDoesNotBecomeDominantInAPause(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 20, 0)
	meeting.sendAudio(3*time.Second, 55, 20)
	meeting.sendAudio(3*time.Second, 55, 0)
	require.Equal(t, uint32(2), meeting.Dominant)
}
