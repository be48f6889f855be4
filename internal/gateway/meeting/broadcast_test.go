package meeting

import (
	"bytes"
	"slices"
	"testing"
	"time"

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

// connectStudents returns a function that counts the students whose replica has the stored version.
func (c *fakeCluster) connectStudents(studentCount int) (countCurrentReplicas func() int) {
	students := c.storeStudents(studentCount)
	for _, student := range students {
		student.prepareResume()
		student.connect(c.owner)
	}
	c.advance(2 * c.heartbeatInterval)
	return func() (count int) {
		expectedVersion := c.readStoredRoster().Version
		for _, student := range students {
			if student.receive().replica.Version == expectedVersion {
				count++
			}
		}
		return count
	}
}

func TestDeferrableChangeReachesLargeMeetingInSteps(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		const studentCount = 400
		c.promptMessages.SetBurst(0)
		countCurrentReplicas := c.connectStudents(studentCount)
		c.addStudent("late")
		require.InDelta(t, studentCount/2, countCurrentReplicas(), stepMemberCount)
		c.advance(signaling.HeartbeatInterval)
		require.Equal(t, studentCount, countCurrentReplicas())
	})
}

func TestDeferrableChangeAfterUrgentOneTakesOneHeartbeatInterval(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		const studentCount = 500
		c.promptMessages.SetBurst(0)
		c.heartbeatInterval = 3 * time.Second
		countCurrentReplicas := c.connectStudents(studentCount)
		c.addTeacher()
		c.addStudent("late")
		c.advance(c.heartbeatInterval)
		require.Equal(t, studentCount, countCurrentReplicas())
	})
}

func TestAcknowledgementsOfOneCommitShareTheirDelta(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		students := c.storeStudents(300)
		for index, student := range students {
			student.join.CompactHands = index%2 == 1
			student.prepareResume()
			student.connect(c.owner)
		}
		c.advance(2 * c.heartbeatInterval)
		c.proxiedByteCount.Store(0)
		for _, student := range students {
			student.receive()
			student.notify(signaling.ClientMessage{RequestID: 2, Change: &signaling.Change{Hand: new(true)}})
		}
		c.advance(time.Second)
		var byteCounts [2]int
		for index := range byteCounts {
			byteCounts[index] = len(bytes.Join(students[index].connection.payloads, nil))
		}
		require.Less(t, 4*byteCounts[1], byteCounts[0])
		require.Less(t, int(c.proxiedByteCount.Load()), 10*byteCounts[0])
		for _, student := range students {
			student.lastRequestID = 2
			require.NotNil(t, student.findAnswer().Acknowledgement)
		}
		for _, student := range students[:2] {
			require.Equal(t, c.readStoredRoster(), student.receive().replica)
		}
	})
}
