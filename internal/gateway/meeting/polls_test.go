package meeting

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func (p *participant) findPoll() *signaling.Poll {
	return p.findLast(func(message *signaling.ServerMessage) bool { return message.Poll != nil }).Poll
}

func (p *participant) openPoll(isAnonymous bool) (pollID int64) {
	p.requireCode("", signaling.ClientMessage{Moderate: &signaling.Moderate{
		Action: signaling.ActionOpenPoll, Poll: &signaling.PollDefinition{Question: "Which?", Options: []string{"first", "second"}, Anonymous: isAnonymous},
	}})
	return p.findPoll().ID
}

func makeVote(pollID int64, option int) signaling.ClientMessage {
	return signaling.ClientMessage{Vote: &signaling.Vote{PollID: pollID, Option: option}}
}

func TestVoteCountsOnceWheneverItsOwnerFails(t *testing.T) {
	for failureDelay := time.Duration(0); failureDelay <= 2*commitLatency; failureDelay += commitLatency / 4 {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, student := c.addTeacher(), c.addStudent("a")
			vote := makeVote(teacher.openPoll(false), 1)
			vote.RequestID = 50
			student.notify(vote)
			c.advance(failureDelay)
			c.replaceOwner()
			teacher.resume()
			student.resume()
			student.lastRequestID = vote.RequestID - 1
			student.requireCode("", vote)
			student = c.newParticipant("a", signaling.RoleStudent)
			require.True(t, student.rejoin().Poll.Voted)
			student.requireCode(signaling.CodeForbidden, vote)
			require.Equal(t, []uint32{0, 1}, teacher.findPoll().Counts)
			require.Equal(t, []signaling.NamedVote{{ParticipantID: "a", Option: 1}}, teacher.findPoll().Votes)
		})
	}
}

func TestStudentsSeeOnlyCountsOfClosedPoll(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, voter, other := c.addTeacher(), c.addStudent("a"), c.addStudent("b")
		earlierID, pollID := teacher.openPoll(false), teacher.openPoll(false)
		teacher.requireCode(signaling.CodeForbidden, makeVote(pollID, 0))
		voter.requireCode(signaling.CodeForbidden, makeVote(earlierID, 0))
		voter.requireCode(signaling.CodeInvalidRequest, makeVote(pollID, 2))
		voter.requireCode("", makeVote(pollID, 0))
		definition := teacher.findPoll().PollDefinition
		require.Equal(t, &signaling.Poll{ID: pollID, PollDefinition: definition, Voted: true}, voter.findPoll())
		teacher.moderate(signaling.ActionClosePoll, "")
		other.requireCode(signaling.CodeForbidden, makeVote(pollID, 0))
		require.Equal(t, &signaling.Poll{ID: pollID, PollDefinition: definition, Closed: true, VoteCount: 1, Counts: []uint32{1, 0}}, other.findPoll())

		teacher.moderate(signaling.ActionEnd, "")
		require.Nil(t, teacher.rejoin().Poll)
	})
}

func TestAnonymousVoteNamesNobody(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, voter := c.addTeacher(), c.addStudent("voter")
		pollID := teacher.openPoll(true)
		teacher.messages = nil
		events := c.store.ListEvents()
		voter.requireCode("", makeVote(pollID, 1))
		c.advance(2 * time.Second)
		require.Equal(t, events, c.store.ListEvents())
		expected := &signaling.Poll{ID: pollID, PollDefinition: voter.findPoll().PollDefinition, VoteCount: 1}
		require.Equal(t, expected, teacher.findPoll())
		require.Equal(t, expected, c.owner.RunCall(&Call{CallerID: "portal"}).Meeting.Poll)

		teacher.moderate(signaling.ActionClosePoll, "")
		expected.Closed, expected.Counts = true, []uint32{0, 1}
		require.Equal(t, expected, teacher.findPoll())
		require.Equal(t, expected, c.owner.RunCall(&Call{CallerID: "portal"}).Meeting.Poll)
		for _, message := range teacher.messages {
			require.NotContains(t, string(Encode(message)), "voter")
		}
		state, _ := c.store.ReadState()
		require.Equal(t, signaling.NamedVote{ParticipantID: "voter"}, state.Ballots[0].NamedVote)
	})
}

func TestAssemblyVotesAtOnce(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		const voterCount = 3000
		teacher, voters := c.addTeacher(), make([]*participant, voterCount)
		c.update(func() { c.maxJoinCount, c.forwarders[1].capacity = voterCount, voterCount+1 })
		for index := range voters {
			voters[index] = c.newParticipant(strconv.Itoa(index), signaling.RoleViewer)
			voters[index].connect(c.owner)
		}
		c.advance(2 * time.Second)
		pollID := teacher.openPoll(false)
		for index, voter := range voters {
			vote := makeVote(pollID, index%3/2)
			vote.RequestID = 2
			voter.notify(vote)
		}
		c.advance(time.Second)
		require.Equal(t, []uint32{2000, 1000}, teacher.findPoll().Counts)
		require.Len(t, teacher.findPoll().Votes, signaling.MaxListedVoteCount)
		c.replaceOwner()
		require.Equal(t, voterCount, teacher.resume().Poll.VoteCount)
	})
}
