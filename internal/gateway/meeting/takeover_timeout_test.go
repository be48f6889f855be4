package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestNewOwnerContinuesWaitAfterEndDespiteLobbyEntry(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher().moderate(signaling.ActionEnd, "")
		c.addWaitingStudent("a").upstream.Detach()
		c.advance(restrictedTimeout / 2)
		c.replaceOwner()
		c.advance(restrictedTimeout/2 + time.Minute)
		require.Equal(t, 1, c.endCount, "the meeting must end restrictedTimeout after the last wait")
	})
}

func TestNewOwnerCountsWaitAfterEndFromLastLobbyEntry(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher().moderate(signaling.ActionEnd, "")
		c.addWaitingStudent("a").upstream.Detach()
		c.advance(restrictedTimeout / 2)
		second := c.addWaitingStudent("b")
		c.advance(time.Second)
		second.upstream.Detach()
		c.advance(time.Minute)
		c.replaceOwner()
		c.advance(restrictedTimeout - 2*time.Minute)
		require.Zero(t, c.endCount)
		c.advance(2 * time.Minute)
		require.Equal(t, 1, c.endCount)
	})
}

func TestWaitBetweenTwoTicksProlongsWaitAfterEnd(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.addTeacher().moderate(signaling.ActionEnd, "")
			for _, participantID := range []string{"a", "b", "c"} {
				c.addWaitingStudent(participantID).upstream.Detach()
				if c.advance(time.Minute); changesOwner {
					c.replaceOwner()
				}
				c.advance(restrictedTimeout - 2*time.Minute)
				require.Zero(t, c.endCount)
			}
		})
	}
}
