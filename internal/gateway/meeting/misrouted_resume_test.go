package meeting

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

func TestMisroutedResumeExpiresOnlyIfItsLessonHasNoAssignment(t *testing.T) {
	for name, test := range map[string]struct {
		stored       *clusterpb.Assignment
		readErr      error
		expectedCode signaling.ErrorCode
		isClosed     bool
	}{
		"assigned":    {stored: &clusterpb.Assignment{}, expectedCode: signaling.CodeOutcomeUnknown, isClosed: true},
		"failed read": {readErr: context.DeadlineExceeded, expectedCode: signaling.CodeUnavailable},
		"unassigned":  {expectedCode: signaling.CodeSessionEnded},
	} {
		t.Run(name, func(t *testing.T) {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				c.addTeacher()
				c.update(func() {
					c.owner.services.ReadAssignment = func(key string, handleResult func(*clusterpb.Assignment, error)) {
						if key != lesson.FormatKey("math", nextLessonID) {
							t.Errorf("the owner has read %q; expected the key of the resume's lesson", key)
						}
						handleResult(test.stored, test.readErr)
					}
				})
				student := c.newParticipant("student", signaling.RoleStudent)
				student.join.LessonID = nextLessonID
				student.prepareResume()
				student.sendJoin()
				require.Equal(t, test.expectedCode, student.findErrorCode())
				require.Equal(t, test.isClosed, student.connection.isClosed)
			})
		})
	}
}

func TestExpiredResumeOfUnscheduledLessonReadsNoAssignment(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		lessonID := c.newParticipant("teacher", signaling.RoleTeacher).sendJoin().Joined.LessonID
		require.NotZero(t, lessonID)
		c.update(func() {
			c.owner.services.ReadAssignment = func(string, func(*clusterpb.Assignment, error)) { t.Error("the resume has read an assignment") }
		})
		student := c.newParticipant("student", signaling.RoleStudent)
		student.join.LessonID = lessonID
		student.prepareResume()
		require.Equal(t, signaling.CodeSessionEnded, student.sendJoin().Error.Code)
	})
}
