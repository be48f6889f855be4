package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestSlowlyRoutedJoinIsAnsweredBeforeItsClientReconnects(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		c.setStoreOutage(true)
		student := c.newParticipant("a", signaling.RoleStudent)
		student.connectionAge = 2500 * time.Millisecond
		student.connect(c.owner)
		c.advance(2 * tickInterval)
		require.Equal(t, signaling.CodeOutcomeUnknown, student.findErrorCode())

		c.setStoreOutage(false)
		student.lastRequestID++
		student.notify(signaling.ClientMessage{RequestID: student.lastRequestID, Join: &student.join})
		c.advance(time.Second)
		require.NotNil(t, student.findAnswer().Joined)
		require.Len(t, c.readStoredRoster().Members, 2)
	})
}
