package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestNewOwnerContinuesWaitAfterEndDespiteLobbyEntry(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher().moderate(signaling.ActionEnd, "")
		c.addWaitingStudent("a").upstream.Detach()
		c.advance(restrictedTimeout / 2)
		c.replaceOwner()
		c.advance(restrictedTimeout/2 + time.Minute)
		require.Equal(t, 1, c.endCount, "the meeting must end restrictedTimeout after the last wait")
	})
}

func TestNewOwnerCountsWaitAfterEndFromLastLobbyEntry(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher().moderate(signaling.ActionEnd, "")
		c.addWaitingStudent("a").upstream.Detach()
		c.advance(restrictedTimeout / 2)
		second := c.addWaitingStudent("b")
		c.advance(time.Second)
		second.upstream.Detach()
		c.advance(time.Minute)
		c.replaceOwner()
		c.advance(restrictedTimeout - 2*time.Minute)
		require.Zero(t, c.endCount)
		c.advance(2 * time.Minute)
		require.Equal(t, 1, c.endCount)
	})
}

func TestWaitBetweenTwoTicksProlongsWaitAfterEnd(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.addTeacher().moderate(signaling.ActionEnd, "")
			for _, participantID := range []string{"a", "b", "c"} {
				c.addWaitingStudent(participantID).upstream.Detach()
				if c.advance(time.Minute); changesOwner {
					c.replaceOwner()
				}
				c.advance(restrictedTimeout - 2*time.Minute)
				require.Zero(t, c.endCount)
			}
		})
	}
}

func TestBanForNextLessonOutlastsEmptyMeetingBeforeItsStart(t *testing.T) {
	for _, message := range []signaling.ClientMessage{{Moderate: &signaling.Moderate{Action: signaling.ActionEnd}}, {Leave: &signaling.Empty{}}} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			c.advance(40 * time.Minute)
			c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(14 * time.Minute).UnixMilli()})
			teacher.moderate(signaling.ActionBan, "banned")
			teacher.request(message)
			c.advance(16 * time.Minute)
			require.Zero(t, c.endCount)
			banned := c.newParticipant("banned", signaling.RoleStudent)
			banned.sendJoin()
			require.Equal(t, signaling.CodeBanned, banned.findErrorCode())
			c.advance(restrictedTimeout)
			require.Equal(t, 1, c.endCount)
		})
	}
}

func TestPreviousBanAndSettingOutlastEmptyMeetingBeforeItsStart(t *testing.T) {
	for _, action := range []signaling.Action{signaling.ActionBan, signaling.ActionMuteAll} {
		t.Run(string(action), func(t *testing.T) {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				teacher := c.addTeacher()
				if action == signaling.ActionBan {
					c.addStudent("banned")
					teacher.moderate(action, "banned")
				}
				c.advance(40 * time.Minute)
				c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(14 * time.Minute).UnixMilli()})
				teacher.moderate(signaling.ActionAdmit, "early")
				if action == signaling.ActionMuteAll {
					teacher.moderate(action, "")
				}
				teacher.request(signaling.ClientMessage{Leave: &signaling.Empty{}})
				c.advance(13 * time.Minute)
				require.Zero(t, c.endCount)
				require.Equal(t, action == signaling.ActionMuteAll, c.readStoredRoster().Settings.MuteAll)
				if action == signaling.ActionBan {
					banned := c.newParticipant("banned", signaling.RoleStudent)
					banned.join.SessionID = "second"
					banned.sendJoin()
					require.Equal(t, signaling.CodeBanned, banned.findErrorCode())
				}
				c.advance(restrictedTimeout + 2*time.Minute)
				require.Equal(t, 1, c.endCount)
			})
		})
	}
}
