package meeting

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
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

func TestChatIsReplayedFromPositionAcrossFailover(t *testing.T) {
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
		require.Equal(t, []string{"three"}, student.listChat())
		student.join.ChatPosition = &signaling.ChatPosition{}
		student.resume()
		require.Equal(t, []string{"one", "two", "three"}, student.listChat())
		student.resume()
		require.Empty(t, student.listChat())
		require.Equal(t, []string{"three"}, teacher.listChat(), "a client without a position gets no replay")
	})
}

func TestChatHistoryIsBoundedAndEndsWithLesson(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.newParticipant("a", signaling.RoleStudent)
		const sentCount = roster.MaxChatHistoryBytes / signaling.MaxChatBytes
		for range sentCount {
			teacher.sendChat(strings.Repeat("x", signaling.MaxChatBytes))
			c.advance(time.Second)
		}
		c.replaceOwner()
		teacher.rejoin()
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
		state, _ := c.store.ReadState()
		require.Empty(t, state.Chat)
	})
}

func TestChatArrivesOnceWheneverItsOwnerFails(t *testing.T) {
	for failureDelay := time.Duration(0); failureDelay <= 2*commitLatency; failureDelay += commitLatency / 4 {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, student := c.addTeacher(), c.addStudent("a")
			teacher.join.ChatPosition = &signaling.ChatPosition{}
			request := signaling.ClientMessage{RequestID: 50, Chat: &signaling.Chat{Text: "first"}}
			student.notify(request)
			c.advance(failureDelay)
			c.replaceOwner()
			texts := teacher.listChat()
			teacher.resume()
			student.resume()
			student.lastRequestID = request.RequestID - 1
			student.sendChat("first")
			require.Equal(t, []string{"first"}, append(texts, teacher.listChat()...), failureDelay)
		})
	}
}

func TestChatIsNeitherShownNorAcknowledgedBeforeItIsStored(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		c.update(func() { c.isStoreDown = true })
		student.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: "question"}})
		c.advance(2 * roster.DefaultRequestTimeout)
		require.Equal(t, signaling.CodeOutcomeUnknown, student.findErrorCode())
		require.Empty(t, teacher.listChat())
		c.update(func() { c.isStoreDown = false })
		c.advance(stepDuration)
		require.Equal(t, []string{"question"}, teacher.listChat())
		student.lastRequestID--
		student.sendChat("question")
		require.Equal(t, []string{"question"}, teacher.listChat())
		require.Zero(t, c.owner.services.ChatBudget.shards[0].commitCount.Load())
	})
}

func TestChatThatRestoreMayHaveLostIsMarkedOnce(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		teacher.sendChat("before")
		student.listChat()
		c.update(func() { c.isRestored = true })
		c.replaceOwner()
		student.resume()
		require.Equal(t, []string{gapMarker}, student.listChat())
		c.update(func() { c.isRestored = false })
		teacher.resume()
		teacher.sendChat("after")
		c.replaceOwner()
		student.join.ChatPosition = &signaling.ChatPosition{}
		student.resume()
		require.Equal(t, []string{"before", gapMarker, "after"}, student.listChat())
	})
}

func TestChatOfStudentsWaitsWhileManyMeetingsWaitForStore(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		c.owner.services.ChatBudget.shards[0].commitCount.Store(maxChatCommitCount)
		require.Equal(t, signaling.CodeRateLimited, student.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: "question"}}).Error.Code)
		teacher.sendChat("answer")
		c.owner.services.ChatBudget.shards[0].commitCount.Add(-1)
		student.sendChat("question")
	})
}

func TestMeetingKeepsItsOwnChatBudgetWhenOthersUseUpTheGateways(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student, text := c.addTeacher(), c.addStudent("a"), strings.Repeat("x", signaling.MaxChatBytes)
		shared := &c.owner.services.ChatBudget.shards[0]
		shared.byteLimiter = rate.NewLimiter(0, 0)
		startTime := time.Now()
		for range 60 {
			student.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: text}})
			c.advance(time.Second)
		}
		require.InDelta(t, (meetingChatBurstBytes+meetingChatBytesPerSecond*time.Since(startTime).Seconds())/(chatWriteOverheadBytes+signaling.MaxChatBytes), len(teacher.listChat()), 1)
		require.Equal(t, signaling.CodeRateLimited, student.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: text}}).Error.Code)
		teacher.sendChat(text)
		shared.byteLimiter = NewChatBudget().shards[0].byteLimiter
		student.sendChat(text)
	})
}

func TestChatThatSharesCommitWithLeaveIsAcknowledgedAtItsVersion(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		// Both requests of the student wait for the teacher's commit.
		teacher.upstream.Deliver(encodeRequest(signaling.ClientMessage{RequestID: 10, Change: &signaling.Change{Hand: new(true)}}))
		c.advance(commitLatency / 2)
		student.upstream.Deliver(encodeRequest(signaling.ClientMessage{RequestID: 10, Chat: &signaling.Chat{Text: "goodbye"}}))
		student.upstream.Deliver(encodeRequest(signaling.ClientMessage{RequestID: 11, Leave: &signaling.Empty{}}))
		c.advance(time.Second)
		state, _ := c.store.ReadState()
		answer := student.findLast(func(message *signaling.ServerMessage) bool { return message.RequestID == 10 })
		require.Equal(t, state.Chat[0].Version, answer.Acknowledgement.RosterVersion)
	})
}

func TestChatOfManyStudentsStaysBelowQuarterOfBaseLayer(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		const secondCount, textBytes, maxBytesPerSecond = 5, 1000, 150_000 / 8 / 4
		teacher, students := c.addTeacher(), make([]*participant, 60)
		for index := range students {
			students[index] = c.addStudent(strconv.Itoa(index))
		}
		sendRound := func() (totalCount int) {
			for _, student := range students {
				student.lastRequestID++
				student.notify(signaling.ClientMessage{RequestID: student.lastRequestID, Chat: &signaling.Chat{Text: strings.Repeat("x", textBytes)}})
			}
			c.advance(time.Second)
			return len(teacher.listChat())
		}
		burstCount, totalCount := sendRound(), 0
		for range secondCount {
			totalCount = sendRound()
		}
		require.LessOrEqual(t, burstCount*textBytes, deliveredChatBurstBytes)
		require.InDelta(t, 0.75*maxBytesPerSecond, (totalCount-burstCount)*textBytes/secondCount, 0.25*maxBytesPerSecond)
		require.Equal(t, signaling.CodeRateLimited, students[59].findErrorCode())
		teacher.sendChat(strings.Repeat("x", textBytes))
	})
}

func TestFewStudentsCannotUseUpChatBudget(t *testing.T) {
	for _, character := range []string{"x", "\x01"} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, student, flooders := c.addTeacher(), c.addStudent("a"), []*participant{c.addStudent("b"), c.addStudent("c"), c.addStudent("d")}
			startTime := time.Now()
			for range 30 {
				for _, flooder := range flooders {
					for _, length := range []int{signaling.MaxChatBytes, signaling.MaxChatBytes, 100} {
						flooder.lastRequestID++
						flooder.notify(signaling.ClientMessage{RequestID: flooder.lastRequestID, Chat: &signaling.Chat{Text: strings.Repeat(character, length)}})
					}
				}
				student.sendChat(strings.Repeat("x", 500))
				c.advance(time.Second)
			}
			var byteCount int
			for _, message := range teacher.receive().messages {
				byteCount += len(Encode(&signaling.ServerMessage{Chat: message.Chat}))
			}
			require.LessOrEqual(t, float64(byteCount), deliveredChatBurstBytes+deliveredChatBytesPerSecond*time.Since(startTime).Seconds())
		})
	}
}
