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
}

// sendAudio sends packets for duration; levels[index] is the level of source index+1, and zero sends nothing.
func (c *conversation) sendAudio(duration time.Duration, levels ...uint8) {
	for end := c.now + duration; c.now < end; c.now += packetDuration {
		for index, level := range levels {
			if level != 0 && c.ObservePacket(c.now, uint32(index+1), level) {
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
