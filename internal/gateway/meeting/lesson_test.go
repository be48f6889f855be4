package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func (p *participant) leave() {
	require.NotNil(p.cluster.t, p.request(signaling.ClientMessage{Leave: &signaling.Empty{}}).Acknowledgement)
	p.upstream.Detach()
}

// rejoin starts a new session and returns the answer.
func (p *participant) rejoin() *signaling.ServerMessage {
	p.join.SessionID, p.claims.ExpiresAt = "next-"+p.join.SessionID, time.Now().Add(time.Hour)
	return p.sendJoin()
}

// renewJoin repeats an unanswered join with a renewed session ID, and returns the answer.
func (p *participant) renewJoin() *signaling.ServerMessage {
	p.join.SessionID = signaling.RenewSessionID(p.join.SessionID)
	return p.sendJoin()
}

func TestMuteOutlastsEmptyRoomUntilLessonEnds(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addMember("a", signaling.RoleStudent, signaling.MemberState{Microphone: true})
		teacher.moderate(signaling.ActionMute, "a")
		teacher.leave()
		student.leave()
		c.advance(restrictedTimeout - time.Second)
		require.NotNil(t, student.rejoin().Joined)
		require.False(t, student.replica.Members["a"].Microphone)
		student.leave()
		c.advance(restrictedTimeout + time.Second)
		require.Equal(t, 1, c.endCount)
	})
}

func TestWaitingStudentNeitherProlongsLessonNorStartsNextOne(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		firstLessonID := teacher.findAnswer().Joined.LessonID
		teacher.moderate(signaling.ActionEnableLobby, "")
		teacher.leave()
		early := c.newParticipant("early", signaling.RoleStudent)
		early.sendJoin()
		c.advance(2 * restrictedTimeout)
		require.NotNil(t, early.findAnswer().Waiting)
		require.Greater(t, teacher.rejoin().Joined.LessonID, firstLessonID)
	})
}

func TestEndRefusesThoseWhoWait(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, waiting := c.addTeacher(), c.newParticipant("waiting", signaling.RoleStudent)
		teacher.moderate(signaling.ActionEnableLobby, "")
		waiting.sendJoin()
		teacher.moderate(signaling.ActionEnd, "")
		require.Equal(t, signaling.CodeMeetingEnded, waiting.findErrorCode())
	})
}

func TestEveryTeacherGetsBans(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, other, banned := c.addTeacher(), c.addStudent("other"), c.newParticipant("a", signaling.RoleStudent)
		banned.claims.Name = "Ada"
		banned.sendJoin()
		hasBans := func(message *signaling.ServerMessage) bool { return message.Bans != nil }
		teacher.moderate(signaling.ActionBan, "a")
		expected := &signaling.Bans{Participants: []signaling.LobbyParticipant{{ID: "a", Name: "Ada"}}}
		require.Equal(t, expected, teacher.findLast(hasBans).Bans)
		require.Nil(t, other.findLast(hasBans).Bans)
		c.replaceOwner()
		require.Equal(t, expected, teacher.rejoin().Bans)
		teacher.moderate(signaling.ActionUnban, "a")
		require.Empty(t, teacher.findLast(hasBans).Bans.Participants)
	})
}

func TestNewOwnerContinuesTimeoutOfEmptyMeeting(t *testing.T) {
	for _, action := range []signaling.Action{signaling.ActionLock, signaling.ActionEnd} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			if teacher.moderate(action, ""); action != signaling.ActionEnd {
				teacher.leave()
			}
			c.advance(restrictedTimeout / 2)
			c.replaceOwner()
			c.advance(restrictedTimeout/2 - 2*time.Second)
			require.Zero(t, c.endCount)
			c.advance(3 * time.Second)
			require.Equal(t, 1, c.endCount)
		})
	}
}

func TestNewOwnerKeepsEndForJoinThatWaited(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher().moderate(signaling.ActionEnd, "")
		student := c.addWaitingStudent("a")
		c.advance(2 * restrictedTimeout)
		c.replaceOwner()
		c.advance(time.Minute)
		require.NotNil(t, student.sendJoin().Waiting)
	})
}

func TestLobbyOfExpiredLessonHoldsNewcomersWhileSomebodyWaits(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		teacher.leave()
		c.advance(restrictedTimeout + time.Second)
		c.replaceOwner()
		c.advance(2 * emptyTimeout)
		c.addWaitingStudent("newcomer")
		require.NotNil(t, waiting.sendJoin().Waiting)
		teacher.rejoin()
		require.NotNil(t, waiting.findAnswer().Joined)
	})
}
