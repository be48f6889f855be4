package meeting

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// storeStudents commits studentCount members with microphones, and restarts the owner.
func (c *fakeCluster) storeStudents(studentCount int) []*participant {
	state, ownerEpoch := c.store.ReadState()
	writer := roster.New(state, roster.Options{}, 0)
	students := make([]*participant, studentCount)
	for index := range students {
		student := c.newParticipant(fmt.Sprint("student-", index), signaling.RoleStudent)
		member := signaling.Member{Index: writer.ReserveIndex(), Role: signaling.RoleStudent, MemberState: signaling.MemberState{Microphone: true}}
		origin := roster.Origin{ParticipantID: student.claims.ParticipantID, SessionID: student.join.SessionID}
		require.Nil(c.t, writer.Submit(0, &roster.Request{Origin: origin, Join: &roster.Join{Member: member, HasMedia: true}}))
		student.transport = signaling.TransportReference{TransportID: 1, Forwarder: 1}
		c.update(func() { c.forwarders[1].transports[transportKey{member.Index, 1}] = true })
		students[index] = student
	}
	for commit := writer.BeginCommit(time.Now()); commit != nil; commit = writer.BeginCommit(time.Now()) {
		status, version := c.store.Apply(ownerEpoch, commit)
		writer.FinishCommit(0, status, version)
	}
	c.replaceOwner()
	return students
}

// Regression case: one moderator action disconnects a large meeting.
func TestUpdatePermissionsWithoutReconnect(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		students := c.storeStudents(2999)
		teacher.resume()
		for _, student := range students {
			student.replica.Version = teacher.replica.Version
			student.prepareResume()
			student.connect(c.owner)
		}
		c.advance(stepDuration)
		for _, student := range students {
			require.Len(t, student.connection.takePayloads(), 1)
		}
		require.Len(t, c.forwarders[1].publishers, 3000)
		students[0].replica = c.readStoredRoster()

		teacher.moderate(signaling.ActionMuteAll, "")
		require.Len(t, c.forwarders[1].publishers, 1, "the forwarder stops the students' audio")
		teacher.moderate(signaling.ActionUnmuteAll, "")

		expectedPayloads := students[0].connection.payloads
		require.Len(t, expectedPayloads, 2, "one message per member and action")
		for _, student := range students {
			require.False(t, student.connection.isClosed)
			require.Len(t, student.connection.payloads, 2)
			for index, payload := range student.connection.payloads {
				require.Same(t, &expectedPayloads[index][0], &payload[0], "a broadcast is encoded once")
			}
		}
		require.Equal(t, c.readStoredRoster(), students[0].receive().replica)
		require.Equal(t, teacher.replica, students[0].replica)
		require.Len(t, c.forwarders[1].transports, 3000)
	})
}

func (p *participant) findLobby() *signaling.Lobby {
	return p.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
}

func TestLobbyHoldsStudentsUntilTeacherArrives(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.newParticipant("a", signaling.RoleStudent)
		student.claims.Lobby, student.claims.ExpiresAt = true, time.Now().Add(2*time.Hour)
		answer := student.sendJoin()
		require.Equal(t, &signaling.ServerMessage{RequestID: 1, Waiting: &signaling.Waiting{}}, answer, "the lobby reveals nothing")
		c.advance(time.Hour)
		require.Empty(t, c.forwarders[1].transports)
		require.Zero(t, c.endCount)
		c.addTeacher()
		require.NotNil(t, student.findAnswer().Answer)
	})
}

func TestTeacherAdmitsOrDeniesAcrossFailover(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		teacher.moderate(signaling.ActionEnableLobby, "")
		c.replaceOwner()
		waiting := map[string]*participant{}
		for _, participantID := range []string{"admitted", "denied", "impatient", "last"} {
			waiting[participantID] = c.newParticipant(participantID, signaling.RoleStudent)
			require.NotNil(t, waiting[participantID].sendJoin().Waiting)
		}
		require.Equal(t, 4, teacher.resume().Lobby.Count)

		waiting["impatient"].leave()
		teacher.moderate(signaling.ActionAdmit, "admitted")
		teacher.moderate(signaling.ActionRemove, "denied")
		require.NotNil(t, waiting["admitted"].findAnswer().Joined)
		require.Nil(t, waiting["admitted"].findLobby(), "only teachers see the lobby")
		require.Equal(t, signaling.CodeRemoved, waiting["denied"].findErrorCode())
		require.Equal(t, []signaling.LobbyParticipant{{ID: "last"}}, teacher.findLobby().Participants)
		teacher.moderate(signaling.ActionAdmitAll, "")
		require.NotNil(t, waiting["last"].findAnswer().Joined)
	})
}

func TestBanAndEndStopMediaAndEndOutlastsEmptyMeeting(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, banned, other := c.addTeacher(), c.addStudent("banned"), c.addStudent("other")
		teacher.moderate(signaling.ActionBan, "banned")
		require.Equal(t, signaling.CodeBanned, banned.findErrorCode())
		require.NotContains(t, c.forwarders[1].transports, banned.getTransportKey())

		teacher.moderate(signaling.ActionEnd, "")
		require.Equal(t, signaling.CodeMeetingEnded, other.findErrorCode())
		require.Empty(t, c.forwarders[1].transports)
		c.advance(restrictedTimeout / 2)
		banned.join.SessionID = "second"
		require.NotNil(t, banned.sendJoin().Waiting)
		banned.leave()
		c.advance(restrictedTimeout)
		require.Equal(t, 1, c.endCount)
	})
}

func TestChatIsRelayedOnceAndCanBeTurnedOff(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		chat := signaling.ClientMessage{Chat: &signaling.Chat{Text: "question"}}
		student.request(chat)
		student.lastRequestID--
		student.request(chat)
		teacher.moderate(signaling.ActionDisableChat, "")
		require.Equal(t, signaling.CodeForbidden, student.request(chat).Error.Code)
		teacher.request(signaling.ClientMessage{Chat: &signaling.Chat{Text: "answer"}})

		var lines []string
		for _, message := range student.receive().messages {
			for _, line := range message.Chat {
				lines = append(lines, line.ParticipantID+": "+line.Text)
			}
		}
		require.Equal(t, []string{"a: question", "teacher: answer"}, lines)
	})
}

func TestActionIsPendingUntilForwarderConfirmsOrIsReplaced(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.addMember("a", signaling.RoleStudent, signaling.MemberState{Microphone: true})
		isPending := func() bool {
			return teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Enforcement != nil }).Enforcement.Pending
		}
		teacher.moderate(signaling.ActionLock, "")
		require.False(t, isPending())

		c.update(func() { c.forwarders[1].isSilent = true })
		teacher.moderate(signaling.ActionMute, "a")
		c.advance(5 * time.Second)
		require.True(t, isPending())
		require.True(t, teacher.resume().Enforcement.Pending)
		c.update(func() { c.forwarders[1].isSilent = false })
		c.owner.forwarders.HandleStreamReset(1)
		c.advance(stepDuration)
		require.False(t, isPending())
		require.Len(t, c.forwarders[1].publishers, 1)

		c.update(func() { c.forwarders[1].isSilent = true })
		teacher.moderate(signaling.ActionRemove, "a")
		require.True(t, isPending())
		c.setForwarders(assignForwarder(2))
		c.advance(stepDuration)
		require.False(t, isPending())
	})
}

func TestActionStaysPendingAcrossFailoverOfOwner(t *testing.T) {
	for _, action := range []signaling.Action{signaling.ActionMute, signaling.ActionRemove} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			c.addMember("a", signaling.RoleStudent, signaling.MemberState{Microphone: true})
			findEnforcement := func() *signaling.Enforcement {
				return teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Enforcement != nil }).Enforcement
			}
			c.update(func() { c.forwarders[1].isSilent = true })
			teacher.moderate(action, "a")
			c.replaceOwner()
			teacher.resume()
			c.advance(5 * time.Second)
			require.Len(t, c.forwarders[1].publishers, 2)
			require.Equal(t, &signaling.Enforcement{Pending: true}, findEnforcement())

			c.update(func() { c.forwarders[1].isSilent = false })
			c.owner.forwarders.HandleStreamReset(1)
			c.advance(stepDuration)
			require.Len(t, c.forwarders[1].publishers, 1)
			require.Equal(t, &signaling.Enforcement{}, findEnforcement())
		})
	}
}
