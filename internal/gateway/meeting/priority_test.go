package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

func TestCommitInheritsPriorityOfTeacherWhoWaitsForIt(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		student.notify(signaling.ClientMessage{RequestID: 10, Change: &signaling.Change{Microphone: new(true)}})
		c.advance(commitLatency / 2)
		teacher.moderate(signaling.ActionMute, "a")
		teacher.sendChat("quiet, please")
		student.notify(signaling.ClientMessage{RequestID: 11, Moderate: &signaling.Moderate{Action: signaling.ActionMuteAll}})
		c.advance(time.Second)
		const moderation, membership, change = commitqueue.PriorityModeration, commitqueue.PriorityMembership, commitqueue.PriorityChange
		require.Equal(t, []commitqueue.Priority{membership, membership, change, moderation, moderation, membership, change}, c.priorities)
	})
}

func TestVoteOfStudentDisplacesNoJoin(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		pollID := teacher.openPoll(true)
		c.update(func() { c.priorities = nil })
		student.requireCode("", makeVote(pollID, 1))
		require.Equal(t, []commitqueue.Priority{commitqueue.PriorityChange}, c.priorities)
	})
}
