package meeting

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
)

func TestAnswerInLargeMeetingHasPreviewAndSnapshotFollows(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.storeStudents(500)
		c.addMember("presenter", signaling.RoleStudent, signaling.MemberState{Screen: true})
		c.addTeacher().moderate(signaling.ActionDisableChat, "")
		student := c.newParticipant("student", signaling.RoleStudent)
		answer := student.sendJoin()
		require.NotNil(t, answer.Answer)
		preview := rostertest.NewReplica(answer.Roster)
		require.Zero(t, preview.Version)
		require.True(t, preview.Settings.ChatDisabled)
		require.Len(t, preview.Members, maxPreviewMemberCount)
		for _, participantID := range []string{"student", "teacher", "presenter"} {
			require.Contains(t, preview.Members, participantID)
		}
		c.advance(signaling.HeartbeatInterval)
		require.Equal(t, c.readStoredRoster(), student.receive().replica)

		// This is the state of a client whose connection ended between the two messages.
		student.replica = preview
		student.resume()
		c.advance(signaling.HeartbeatInterval)
		require.Equal(t, c.readStoredRoster(), student.receive().replica)
	})
}

func TestBusyGatewayDefersOnlyChangesThatAffectNoTile(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.promptMessages.SetBurst(0)
		observer := c.addStudent("observer")
		requireCurrentRoster := func() {
			t.Helper()
			require.Equal(t, c.readStoredRoster(), observer.receive().replica)
		}
		c.newParticipant("first", signaling.RoleStudent).connect(c.owner)
		student := c.addStudent("second")
		require.Len(t, observer.receive().replica.Members, 1)
		c.advance(signaling.HeartbeatInterval)
		requireCurrentRoster()
		require.Len(t, slices.DeleteFunc(slices.Clone(observer.messages), func(message *signaling.ServerMessage) bool { return message.Delta == nil }), 1)

		teacher := c.addTeacher()
		requireCurrentRoster()
		publisher := c.addMember("publisher", signaling.RoleStudent, signaling.MemberState{Camera: true})
		requireCurrentRoster()
		student.request(signaling.ClientMessage{Change: &signaling.Change{Hand: new(true)}})
		requireCurrentRoster()
		teacher.moderate(signaling.ActionLock, "")
		requireCurrentRoster()
		publisher.request(signaling.ClientMessage{Leave: &signaling.Empty{}})
		requireCurrentRoster()
	})
}

func TestDeferrableChangeReachesLargeMeetingInSteps(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.promptMessages.SetBurst(0)
		students := c.storeStudents(400)
		for _, student := range students {
			student.prepareResume()
			student.connect(c.owner)
		}
		c.advance(2 * signaling.HeartbeatInterval)
		countCurrentReplicas := func() (count int) {
			expectedVersion := c.readStoredRoster().Version
			for _, student := range students {
				if student.receive().replica.Version == expectedVersion {
					count++
				}
			}
			return count
		}
		c.addStudent("late")
		require.InDelta(t, len(students)/2, countCurrentReplicas(), stepMemberCount)
		c.advance(signaling.HeartbeatInterval)
		require.Equal(t, len(students), countCurrentReplicas())
	})
}
