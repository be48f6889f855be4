package meeting

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const gapMarker = "(gap)"

func (p *participant) sendChat(text string) {
	require.NotNil(p.cluster.t, p.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: text}}).Acknowledgement)
}

// listChat returns the texts and gaps that the current connection has received, and updates the position for the next join.
func (p *participant) listChat() (texts []string) {
	for _, message := range p.receive().messages {
		if message.ChatGap {
			texts = append(texts, gapMarker)
		}
		for _, chat := range message.Chat {
			texts = append(texts, chat.Text)
		}
		if message.ChatPosition != nil {
			p.join.ChatPosition = message.ChatPosition
		}
	}
	return texts
}

func TestRefusedChatIsRelayedWhenRetriedAfterLaterOnes(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		student.lastRequestID = 9
		student.sendChat("second")
		student.lastRequestID = 5
		student.sendChat("first")
		require.Equal(t, []string{"second", "first"}, teacher.listChat())
	})
}

func TestChatIsReplayedFromPositionAndGapsAreMarked(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		student.join.ChatPosition = &signaling.ChatPosition{}
		c.replaceOwner()
		teacher.resume()
		student.resume()
		teacher.sendChat("one")
		require.Equal(t, []string{"one"}, student.listChat(), "a lesson without chat has no gap")

		student.upstream.Detach()
		teacher.sendChat("two")
		student.resume()
		require.Equal(t, []string{"two"}, student.listChat())
		student.join.ChatPosition = &signaling.ChatPosition{}
		student.resume()
		require.Equal(t, []string{"one", "two"}, student.listChat())

		c.replaceOwner()
		teacher.resume()
		teacher.sendChat("three")
		student.resume()
		require.Equal(t, []string{gapMarker, "three"}, student.listChat())
		student.resume()
		require.Empty(t, student.listChat())
		require.Equal(t, []string{"three"}, teacher.listChat(), "a client without a position gets no replay")
	})
}

func TestChatHistoryIsBoundedAndEndsWithLesson(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.newParticipant("a", signaling.RoleStudent)
		const sentCount = maxChatHistoryBytes / signaling.MaxChatBytes
		for range sentCount {
			teacher.sendChat(strings.Repeat("x", signaling.MaxChatBytes))
			c.advance(time.Second)
		}
		student.join.ChatPosition = &signaling.ChatPosition{}
		student.sendJoin()
		texts := student.listChat()
		require.Equal(t, gapMarker, texts[0])
		require.InDelta(t, 0.9*sentCount, len(texts), 0.05*sentCount)

		teacher.moderate(signaling.ActionEnd, "")
		teacher.rejoin()
		student.join.ChatPosition = &signaling.ChatPosition{}
		require.NotNil(t, student.rejoin().Joined)
		require.Empty(t, student.listChat())
	})
}
