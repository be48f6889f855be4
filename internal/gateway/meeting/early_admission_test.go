package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestAdmissionThatStartsLockedLessonSurvivesLostCommitResult(t *testing.T) {
	for _, moderate := range []signaling.Moderate{{Action: signaling.ActionAdmitAll}, {Action: signaling.ActionAdmit, ParticipantID: "early"}} {
		for _, changesOwner := range []bool{false, true} {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				teacher := c.addTeacher()
				c.addStudent("banned")
				c.advance(20 * time.Minute)
				c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(10 * time.Minute).UnixMilli(), Policy: &clusterpb.LessonPolicy{Locked: true}})
				early := c.addWaitingStudent("early")
				teacher.moderate(signaling.ActionBan, "banned")
				c.update(func() { c.dropsCommitResults = true })
				teacher.notify(signaling.ClientMessage{RequestID: teacher.lastRequestID + 1, Moderate: &moderate})
				c.advance(2 * roster.DefaultRequestTimeout)
				c.update(func() { c.dropsCommitResults = false })
				if changesOwner {
					c.replaceOwner()
					early.sendJoin()
				}
				c.advance(2 * time.Second)
				require.NotNil(t, early.findAnswer().Joined, "action is %s, changesOwner is %v, error is %v", moderate.Action, changesOwner, early.findAnswer().Error)
				require.True(t, c.readStoredRoster().Settings.Locked)
			})
		}
	}
}
