package meeting

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// joinAfterLiftedAction joins with role after the API has applied imposed to that participant, and a teacher lifted.
func (c *fakeCluster) joinAfterLiftedAction(t *testing.T, role signaling.Role, imposed signaling.Action, lifted ...signaling.Action) *participant {
	teacher, target := c.addTeacher(), c.newParticipant("target", role)
	require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: imposed, ParticipantID: "target"}}).Error)
	for _, action := range slices.Repeat(lifted, 2) {
		teacher.moderate(action, "target")
	}
	target.sendJoin()
	return target
}

func TestTeacherCannotUnbanTeacherBeforeFirstJoin(t *testing.T) {
	for role, expected := range map[signaling.Role]signaling.ErrorCode{signaling.RoleTeacher: signaling.CodeBanned, signaling.RoleStudent: ""} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			require.Equal(t, expected, c.joinAfterLiftedAction(t, role, signaling.ActionBan, signaling.ActionUnban).findErrorCode(), role)
			require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionUnban, ParticipantID: "target"}}).Error)
			unbanned := c.newParticipant("target", role)
			unbanned.sendJoin()
			require.Empty(t, unbanned.findErrorCode())
		})
	}
}

func TestTeacherCannotUnmuteTeacherBeforeFirstJoin(t *testing.T) {
	for _, lifted := range [][]signaling.Action{{signaling.ActionResetPermission, signaling.ActionAllowToSpeak}, {signaling.ActionResetPermission}} {
		for _, role := range []signaling.Role{signaling.RoleTeacher, signaling.RoleStudent} {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				c.joinAfterLiftedAction(t, role, signaling.ActionMute, lifted...)
				target := c.owner.roster.FindParticipant("target")
				require.True(t, target.IsMember())
				require.Equal(t, role == signaling.RoleStudent, target.CanSpeak(signaling.Settings{}), role)
			})
		}
	}
}
