package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// expireSession drops the connection after silence, and waits for the member timeout.
func (p *participant) expireSession(silence time.Duration) {
	p.upstream.DetachAfterSilence(silence)
	p.cluster.advance(roster.DefaultMemberTimeout + time.Second)
}

// prepareAutomaticRejoin follows an acknowledged join.
func (p *participant) prepareAutomaticRejoin() {
	p.join.LessonID, p.join.RosterVersion = p.findAnswer().Joined.LessonID, p.replica.Version
}

// sendAgedJoin joins for a request that the person made at requestTime.
func (p *participant) sendAgedJoin(requestTime time.Time) *signaling.ServerMessage {
	p.join.AgeMs = max(time.Since(requestTime).Milliseconds(), 1)
	return p.sendJoin()
}

func (c *fakeCluster) newDevice(participantID, sessionID string) *participant {
	device := c.newParticipant(participantID, signaling.RoleStudent)
	device.join.SessionID = sessionID
	return device
}

// laterActions each supersede a join of the participant "a".
var laterActions = map[signaling.ErrorCode]func(teacher *participant){
	signaling.CodeRemoved: func(teacher *participant) { teacher.moderate(signaling.ActionRemove, "a") },
	signaling.CodeMeetingEnded: func(teacher *participant) {
		teacher.moderate(signaling.ActionEnd, "")
		teacher.rejoin()
	},
	signaling.CodeSessionReplaced: func(teacher *participant) { teacher.cluster.newDevice("a", "phone").sendJoin() },
}

func TestRenewalOfUnacknowledgedJoinUndoesNoLaterAction(t *testing.T) {
	for expectedCode, performAction := range laterActions {
		for _, hasExpired := range []bool{false, true} {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				teacher, laptop := c.addTeacher(), c.addStudent("a")
				if hasExpired {
					laptop.expireSession(0)
				}
				performAction(teacher)
				laptop.renewJoin()
				require.Equal(t, expectedCode, laptop.findErrorCode(), "hasExpired is %v", hasExpired)
			})
		}
	}
}

func TestJoinThatNeverArrivedUndoesNoLaterAction(t *testing.T) {
	for expectedCode, performAction := range laterActions {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, laptop, requestTime := c.addTeacher(), c.newDevice("a", "laptop"), time.Now()
			c.advance(time.Second)
			performAction(teacher)
			c.replaceOwner()
			laptop.sendAgedJoin(requestTime)
			require.Equal(t, expectedCode, laptop.findErrorCode())
			require.NotNil(t, c.newDevice("a", "tablet").sendAgedJoin(time.Now()).Joined, "a later request enters")
		})
	}
}

func TestWaitingLaptopDoesNotReplacePhoneThatWaitedAfterIt(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, _ *participant) {
		laptop, phone, requestTime := c.newDevice("a", "laptop"), c.newDevice("a", "phone"), time.Now()
		require.NotNil(t, laptop.sendAgedJoin(requestTime).Waiting)
		require.NotNil(t, laptop.sendAgedJoin(requestTime.Add(-time.Second)).Waiting, "a join does not fence its own repetition")
		laptop.upstream.Detach()
		require.NotNil(t, phone.sendAgedJoin(time.Now()).Waiting)
		teacher.moderate(signaling.ActionAdmit, "a")
		laptop.sendAgedJoin(requestTime)
		require.Equal(t, signaling.CodeSessionReplaced, laptop.findErrorCode())
		require.Empty(t, phone.findErrorCode())
	})
}

func TestAutomaticRejoinEntersNoLaterLesson(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		student.prepareAutomaticRejoin()
		student.expireSession(time.Minute)
		c.advance(2 * emptyTimeout)
		student.rejoin()
		require.Equal(t, signaling.CodeMeetingEnded, student.findErrorCode(), "no lesson runs")
		c.addMember("next-teacher", signaling.RoleTeacher, signaling.MemberState{})
		student.rejoin()
		require.Equal(t, signaling.CodeMeetingEnded, student.findErrorCode())
	})
}

func TestUnacknowledgedJoinEntersNoLaterLesson(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			student := c.addStudent("a")
			if changesOwner {
				c.replaceOwner()
			}
			student.expireSession(time.Minute)
			c.advance(restrictedTimeout / 2)
			require.Zero(t, c.endCount, "only the roster knows that join")
			c.addTeacher()
			student.renewJoin()
			require.Equal(t, signaling.CodeMeetingEnded, student.findErrorCode())
		})
	}
}

func TestJoinOfEarlierScheduledLessonIsRefused(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		const previousLessonID = 3
		c.setLessons(makeLesson(previousLessonID, -time.Hour), makeLesson(ownLessonID, 10*time.Minute))
		c.addTeacher()
		expired, unanswered, unsent := c.newDevice("a", "laptop"), c.newDevice("b", "laptop+1"), c.newDevice("c", "laptop")
		expired.join.LessonID, expired.join.RequestedLessonID = previousLessonID, ownLessonID
		expired.sendJoin()
		require.Equal(t, signaling.CodeMeetingEnded, expired.findErrorCode())
		requestTime := time.Now().Add(-6 * time.Minute)
		unanswered.sendAgedJoin(requestTime)
		require.Equal(t, signaling.CodeMeetingEnded, unanswered.findErrorCode())
		require.NotNil(t, unsent.sendAgedJoin(requestTime).Joined)
	})
}

func TestWaitingRejoinIsNotRedirected(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		student := c.newParticipant("a", signaling.RoleStudent)
		student.join.LessonID = ownLessonID
		require.NotNil(t, student.sendJoin().Waiting)
		c.advance(15*time.Minute + time.Second)
		require.Equal(t, signaling.CodeMeetingEnded, student.findErrorCode())
	})
}

func TestRepeatedJoinNeedsAdmissionToLessonThatIsNotOpen(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		c.advance(20 * time.Minute)
		student := c.newParticipant("a", signaling.RoleStudent)
		newJoin := student.join
		student.join.Resume, student.join.LessonID = true, ownLessonID
		require.Equal(t, signaling.CodeSessionEnded, student.sendJoin().Error.Code)
		require.NotNil(t, student.request(signaling.ClientMessage{Join: &newJoin}).Waiting)
	})
}

func TestLessonThatRestoreHasLostContinuesApartFromRevivedOne(t *testing.T) {
	for _, isRevivedInUse := range []bool{false, true} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			earlier := c.addTeacher()
			revivedID := earlier.findAnswer().Joined.LessonID
			earlier.moderate(signaling.ActionLock, "")
			c.update(func() { c.isRestored = true })
			c.store.SetVersion(store.NewVersion(store.GetGeneration(earlier.replica.Version)+1, 1000))
			if c.replaceOwner(); isRevivedInUse {
				earlier.resume()
			}
			rejoinLostLesson := func(participantID string, lostID int64) *signaling.ServerMessage {
				student := c.newParticipant(participantID, signaling.RoleStudent)
				student.join.LessonID = lostID
				student.join.RosterVersion = store.NewVersion(store.GetGeneration(c.assignment.OwnerEpoch)-1, 500)
				if answer := student.sendJoin(); answer.Error == nil || answer.Error.RetryAfterMs == 0 {
					return answer
				}
				return student.sendJoin()
			}
			first := rejoinLostLesson("a", revivedID+100)
			if isRevivedInUse {
				require.Equal(t, signaling.CodeMeetingEnded, first.Error.Code)
				return
			}
			require.Greater(t, first.Joined.LessonID, revivedID)
			c.update(func() { c.isRestored = false })
			c.replaceOwner()
			require.Equal(t, first.Joined.LessonID, rejoinLostLesson("b", revivedID+100).Joined.LessonID)
			require.Equal(t, signaling.CodeMeetingEnded, rejoinLostLesson("c", revivedID+50).Error.Code)
		})
	}
}
