package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestMeetingKeepsItsPreviousTeacherUntilAnImminentStart(t *testing.T) {
	knownbug.ExpectFailure(t, "returning-teacher-closes-next-lesson", "the meeting is deleted", func(t *testing.T) {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			c.advance(40 * time.Minute)
			c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(10 * time.Minute).UnixMilli()})
			teacher.leave()
			c.advance(time.Minute)
			require.Zero(t, c.endCount, "the meeting is deleted with the previous teacher's session")
		})
	})
}
