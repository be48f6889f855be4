package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestNewOwnerContinuesWaitAfterEndDespiteLobbyEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "takeover-prolongs-wait-after-end", "the meeting must end", func(t *testing.T) {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.addTeacher().moderate(signaling.ActionEnd, "")
			c.addWaitingStudent("a").upstream.Detach()
			c.advance(restrictedTimeout / 2)
			c.replaceOwner()
			c.advance(restrictedTimeout/2 + time.Minute)
			require.Equal(t, 1, c.endCount, "the meeting must end restrictedTimeout after the last wait")
		})
	})
}

func TestTeacherCannotUnbanTeacherBeforeFirstJoin(t *testing.T) {
	knownbug.ExpectFailure(t, "teacher-unbans-absent-teacher", "the ban must still refuse", func(t *testing.T) {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, banned := c.addTeacher(), c.newParticipant("banned", signaling.RoleTeacher)
			require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "banned"}}).Error)
			teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionUnban, ParticipantID: "banned"}})
			banned.sendJoin()
			require.Equal(t, signaling.CodeBanned, banned.findErrorCode(), "the ban must still refuse a teacher's token")
		})
	})
}
