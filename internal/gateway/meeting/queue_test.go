package meeting

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestFullQueueRefusesInputAndRecovers(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student, resumed := c.addStudent("student"), make(chan struct{})
		c.owner.queueTask(func() { <-resumed })
		synctest.Wait()
		for range 2 * maxQueuedTaskCount {
			c.owner.forwarders.HandleForwarderEvents(1, &clusterpb.Event{})
		}
		for range 100 {
			student.upstream.Deliver([]byte("{}"))
		}
		require.Equal(t, signaling.CodeOverloaded, c.owner.RunCall(&Call{CallerID: "portal"}).Error.Code)
		newcomer := c.newParticipant("newcomer", signaling.RoleStudent)
		newcomer.connect(c.owner)
		require.Nil(t, newcomer.upstream)
		require.Equal(t, maxQueuedTaskCount+2, c.owner.tasks.GetLength(), "one task resets the stream and one closes the client")

		// The synchronization finds what the dropped events could have said.
		c.update(func() { clear(c.forwarders[1].transports) })
		close(resumed)
		c.advance(stepDuration)
		require.Equal(t, signaling.CodeOutcomeUnknown, student.findErrorCode())
		require.NotNil(t, student.resume().Joined)
		require.NotNil(t, student.findRehome())
	})
}
