package meeting

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestChatThatWaitsForAnotherShardDoesNotLimitMeeting(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student, shards := c.addStudent("a"), &c.owner.services.ChatBudget.shards
		shards[0].commitCount.Store(maxChatCommitCount)
		c.shardNumber.Store(1)
		student.sendChat("question")

		c.update(func() { c.isStoreDown = true })
		student.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: "question"}})
		require.EqualValues(t, 1, shards[1].commitCount.Load())
		c.shardNumber.Store(2)
		c.update(func() { c.isStoreDown = false })
		c.advance(time.Second)
		require.Zero(t, shards[1].commitCount.Load(), "a meeting that moves to an added shard releases the count that it took")
		require.Zero(t, shards[2].commitCount.Load())
	})
}

// openUnjoinedConnection returns a connection of participantID whose resume was refused.
func (c *fakeCluster) openUnjoinedConnection(participantID string) *participant {
	p := c.newParticipant(participantID, signaling.RoleStudent)
	p.join.SessionID = "unknown"
	p.prepareResume()
	require.NotNil(c.t, p.sendJoin().Error)
	return p
}

func TestConnectionsOfParticipantShareOneByteBudget(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		payload := []byte(`{"request_id":9,"unknown":"` + strings.Repeat("x", inputBurstBytes/10-100) + `"}`)
		first, second, other := c.openUnjoinedConnection("a"), c.openUnjoinedConnection("a"), c.openUnjoinedConnection("b")
		for range 10 {
			first.upstream.Deliver(payload)
		}
		second.upstream.Deliver(payload)
		other.upstream.Deliver(payload)
		c.advance(time.Second)
		require.True(t, second.connection.isClosed)
		require.Equal(t, signaling.CodeRateLimited, second.findErrorCode())
		first.upstream.Deliver(payload)
		c.advance(stepDuration)
		require.False(t, first.connection.isClosed || other.connection.isClosed)
	})
}

func TestExcessConnectionOfParticipantReplacesOldestUnjoinedOne(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		member := c.addStudent("a")
		var unjoined []*participant
		for range maxParticipantClientCount {
			unjoined = append(unjoined, c.openUnjoinedConnection("a"))
		}
		require.False(t, member.connection.isClosed)
		for index, p := range unjoined {
			require.Equal(t, index == 0, p.connection.isClosed, "connection %d", index)
		}
	})
}
