package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// reviveLesson loads the stored roster as after a restore, and then replaces that owner too.
func (c *fakeCluster) reviveLesson() {
	for _, isRestored := range []bool{true, false} {
		c.update(func() { c.isRestored = isRestored })
		c.replaceOwner()
		c.advance(time.Second)
	}
}

// awaitFinalAnswer repeats the join like a client, for longer than the member timeout.
func (p *participant) awaitFinalAnswer() *signaling.ServerMessage {
	answer := p.sendJoin()
	for deadline := time.Now().Add(2 * roster.DefaultMemberTimeout); answer.Error != nil && answer.Error.RetryAfterMs > 0 && time.Now().Before(deadline); {
		p.cluster.advance(time.Second)
		answer = p.sendJoin()
	}
	return answer
}

// startRestrictedLesson returns its teacher and its ID.
func (c *fakeCluster) startRestrictedLesson() (*participant, int64) {
	teacher := c.addTeacher()
	lessonID := teacher.findAnswer().Joined.LessonID
	teacher.moderate(signaling.ActionMuteAll, "")
	return teacher, lessonID
}

func TestNextClassEntersNoRevivedLesson(t *testing.T) {
	for participantID, lessonAge := range map[string]time.Duration{"next-teacher": 0, "teacher": 11 * time.Minute} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			_, revivedID := c.startRestrictedLesson()
			c.advance(lessonAge)
			c.reviveLesson()
			next := c.newParticipant(participantID, signaling.RoleTeacher)
			next.join.SessionID = "next"
			require.Greater(t, next.awaitFinalAnswer().Joined.LessonID, revivedID, participantID)
			require.Zero(t, c.readStoredRoster().Settings)
		})
	}
}

func TestRevivedLessonGivesNextClassNoFinalRefusal(t *testing.T) {
	for action, participantID := range map[signaling.Action]string{signaling.ActionLock: "", signaling.ActionBan: "student"} {
		for _, isNextClass := range []bool{true, false} {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				teacher, revivedID := c.startRestrictedLesson()
				teacher.moderate(action, participantID)
				c.reviveLesson()
				student := c.newParticipant("student", signaling.RoleStudent)
				refusal := student.awaitFinalAnswer().Error
				require.NotNil(t, refusal, "the join has lifted the %s that excludes it", action)
				require.NotZero(t, refusal.RetryAfterMs, action)
				if isNextClass {
					c.newParticipant("next-teacher", signaling.RoleTeacher).awaitFinalAnswer()
					require.Greater(t, student.awaitFinalAnswer().Joined.LessonID, revivedID, action)
				} else {
					require.Equal(t, revivedID, teacher.rejoin().Joined.LessonID, action)
					require.Contains(t, []signaling.ErrorCode{signaling.CodeLocked, signaling.CodeBanned}, student.awaitFinalAnswer().Error.Code, action)
				}
			})
		}
	}
}

func TestLatecomerEndsNoRevivedLessonThatWasEmptyAtBackup(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, revivedID := c.startRestrictedLesson()
		require.NotNil(t, teacher.request(leave).Acknowledgement)
		c.reviveLesson()
		latecomer := c.newParticipant("latecomer", signaling.RoleStudent)
		require.NotZero(t, latecomer.sendJoin().Error.RetryAfterMs)
		c.advance(10 * time.Second)
		student := c.newParticipant("student", signaling.RoleStudent)
		student.join.LessonID = revivedID
		require.Nil(t, student.sendJoin().Error, "the latecomer has ended the lesson")
		require.Equal(t, revivedID, latecomer.sendJoin().Joined.LessonID)
	})
}

func TestRevivedLessonContinuesWithItsMembers(t *testing.T) {
	for name, returnTeacher := range map[string]func(*participant) *signaling.ServerMessage{"resume": (*participant).resume, "new join": (*participant).rejoin} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, revivedID := c.startRestrictedLesson()
			c.reviveLesson()
			latecomer := c.newParticipant("latecomer", signaling.RoleStudent)
			require.NotZero(t, latecomer.sendJoin().Error.RetryAfterMs, name)
			require.Equal(t, revivedID, returnTeacher(teacher).Joined.LessonID, name)
			c.advance(time.Second)
			c.replaceOwner()
			require.Equal(t, revivedID, latecomer.sendJoin().Joined.LessonID, name)
			require.True(t, c.readStoredRoster().Settings.MuteAll, name)
		})
	}
}

func TestRevivedScheduledLessonEndsOnlyIfPlatformHasCreatedIt(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		runAssignment(t, lesson.FormatKey("math", ownLessonID), func(t *testing.T, c *fakeCluster) {
			own := makeLesson(ownLessonID, 0)
			own.IsOnDemand = isOnDemand
			c.setLessons(own)
			c.startRestrictedLesson()
			c.reviveLesson()
			next := c.newParticipant("next-teacher", signaling.RoleTeacher)
			next.claims.LessonID = ownLessonID
			if answer := next.awaitFinalAnswer(); isOnDemand {
				require.Equal(t, roster.ReasonMeetingEnded.ToError(), answer.Error)
			}
			require.Equal(t, !isOnDemand, c.readStoredRoster().Settings.MuteAll)
		})
	}
}

func TestLostLessonContinuesInThatOfLatecomer(t *testing.T) {
	for delay, isContinued := range map[time.Duration]bool{2 * time.Second: true, time.Minute: false} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.update(func() { c.store.SetVersion(store.NewVersion(3, 1000)) })
			c.replaceOwner()
			startedID := c.addStudent("latecomer").findAnswer().Joined.LessonID
			rejoinLostLesson := func(participantID string, lostID int64) *signaling.ServerMessage {
				member := c.newParticipant(participantID, signaling.RoleStudent)
				member.join.LessonID, member.join.RosterVersion = lostID, store.NewVersion(2, 500)
				return member.sendJoin()
			}
			c.advance(delay)
			first := rejoinLostLesson("a", startedID-100_000)
			if !isContinued {
				require.Equal(t, signaling.CodeMeetingEnded, first.Error.Code)
				return
			}
			require.Nil(t, first.Error)
			require.Equal(t, signaling.CodeMeetingEnded, rejoinLostLesson("other", startedID-200_000).Error.Code)
			c.advance(time.Minute)
			require.Equal(t, startedID, rejoinLostLesson("b", startedID-100_000).Joined.LessonID)
		})
	}
}

func TestRevivedLessonTakesOnlyDecisionsThatNameIt(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, revivedID := c.startRestrictedLesson()
		c.reviveLesson()
		ban := &signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "student"}
		refusal := c.owner.RunCall(&Call{CallerID: "portal", Moderate: ban}).Error
		require.NotNil(t, refusal, "the next class's first join would discard the ban")
		require.NotZero(t, refusal.RetryAfterMs)
		require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: ban, LessonID: revivedID}).Error)
		teacher.resume()
		require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: ban}).Error)
	})
}

func TestDecisionAfterEndOfRevivedLessonHoldsInNextOne(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.startRestrictedLesson()
		c.reviveLesson()
		for _, moderate := range []*signaling.Moderate{{Action: signaling.ActionEnd}, {Action: signaling.ActionBan, ParticipantID: "student"}} {
			require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: moderate}).Error)
		}
		require.NotNil(t, c.newParticipant("next-teacher", signaling.RoleTeacher).sendJoin().Joined)
		require.Equal(t, signaling.CodeBanned, c.newParticipant("student", signaling.RoleStudent).sendJoin().Error.Code)
	})
}

func TestEndOfRevivedLessonAdmitsNobodyFromItsLobby(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("student")
		teacher.moderate(signaling.ActionEnableLobby, "")
		c.advance(11 * time.Minute)
		c.reviveLesson()
		c.newParticipant("stranger", signaling.RoleStudent).sendJoin()
		c.advance(2 * roster.DefaultMemberTimeout)
		student.rejoin()
		c.advance(time.Second)
		require.Zero(t, c.readStoredRoster().Settings, "the revived lesson has not ended")
		require.Empty(t, c.readStoredRoster().Members)
	})
}
