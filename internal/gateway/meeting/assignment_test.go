package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestReplacedOwnerSendsNoOlderEpochToResume(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("student")
		replaced := c.startOwner()
		c.advance(stepDuration)
		student.join.AssignmentEpoch = student.resume().Assignment.Epoch

		student.connect(replaced)
		c.advance(stepDuration)
		require.Nil(t, student.findLast(func(message *signaling.ServerMessage) bool { return message.Assignment != nil }).Assignment)
		require.Equal(t, signaling.CodeUnavailable, student.findErrorCode())
		require.True(t, replaced.isRejecting.Load(), "the replaced owner has not asked the store")
		require.Equal(t, student.join.AssignmentEpoch, student.sendJoin().Assignment.Epoch)
	})
}

func TestResumeWithUncommittedEpochAffectsNoOtherMember(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("student")
		student.join.AssignmentEpoch = c.assignment.Epoch + 1
		student.resume()
		require.Equal(t, signaling.CodeUnavailable, student.findErrorCode())
		teacher.moderate(signaling.ActionDisableChat, "")
	})
}
