package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const ownLessonID, nextLessonID = 1, 2

func makeLesson(lessonID int64, startDelay time.Duration) *clusterpb.Lesson {
	return &clusterpb.Lesson{Id: lessonID, Title: "Algebra", StartUnixMs: time.Now().Add(startDelay).UnixMilli()}
}

func (c *fakeCluster) setLessons(lessons ...*clusterpb.Lesson) {
	c.update(func() {
		assignment := c.commitAssignment(false, c.assignment.Forwarders)
		assignment.Lessons = lessons
		c.owner.SetAssignment(assignment)
	})
	c.advance(stepDuration)
}

// runScheduledLesson runs test against a lesson that starts now. The next one opens in 15 minutes.
func runScheduledLesson(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runAssignment(t, lesson.FormatKey("math", ownLessonID), func(t *testing.T, c *fakeCluster) {
		c.setLessons(makeLesson(ownLessonID, 0), makeLesson(nextLessonID, 30*time.Minute))
		test(t, c)
	})
}

func (p *participant) findTimetable() *signaling.Timetable {
	return p.findLast(func(message *signaling.ServerMessage) bool { return message.Timetable != nil }).Timetable
}

func (p *participant) isRoutedToOwner() bool {
	return p.cluster.owner.IsTargetOf(p.cluster.t.Context(), &p.claims, &p.join, p.join.Resume)
}

func TestLateLessonKeepsItsMembersAndTakesNoNewcomers(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		teacher, named, newcomer := c.addTeacher(), c.newParticipant("named", signaling.RoleStudent), c.newParticipant("newcomer", signaling.RoleStudent)
		require.Equal(t, "Algebra", teacher.findTimetable().Lesson.Title)
		require.False(t, teacher.findTimetable().NextIsOpen)
		require.True(t, newcomer.isRoutedToOwner())
		c.advance(40 * time.Minute)
		require.True(t, teacher.findTimetable().NextIsOpen)
		require.False(t, newcomer.isRoutedToOwner())

		c.replaceOwner()
		teacher.prepareResume()
		require.True(t, teacher.isRoutedToOwner(), "a resume without lesson_id belongs to the roster with its session")
		require.EqualValues(t, ownLessonID, teacher.sendJoin().Joined.LessonID)
		named.claims.LessonID = ownLessonID
		require.NotNil(t, named.sendJoin().Joined)
		require.Zero(t, named.findTimetable().Next)
		newcomer.join.RequestedLessonID = ownLessonID
		require.NotNil(t, newcomer.sendJoin().Waiting, "a requested lesson that is not open needs an admission")
		c.advance(time.Minute)
		teacher.moderate(signaling.ActionAdmit, "newcomer")
		require.NotNil(t, newcomer.findAnswer().Joined)
	})
}

func TestLobbyWithoutTeacherIsRedirectedToOpenLesson(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		student, named := c.addWaitingStudent("a"), c.newParticipant("named", signaling.RoleStudent)
		named.claims.LessonID = ownLessonID
		named.sendJoin()
		c.advance(16 * time.Minute)
		require.Equal(t, signaling.CodeOutcomeUnknown, student.findErrorCode())
		require.EqualValues(t, nextLessonID, student.findTimetable().Lesson.ID)
		require.Empty(t, named.findErrorCode())
		c.addTeacher()
		require.NotNil(t, named.findAnswer().Joined)
	})
}

func TestLobbyOfDeletedLessonFollowsReplacementOrIsRefused(t *testing.T) {
	for isReplaced, expectedCode := range map[bool]signaling.ErrorCode{true: signaling.CodeOutcomeUnknown, false: ""} {
		runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
			student, named := c.addWaitingStudent("a"), c.newParticipant("named", signaling.RoleStudent)
			named.claims.LessonID = ownLessonID
			named.sendJoin()
			c.setLessons()
			c.advance(lesson.CancellationTimeout / 2)
			require.NotNil(t, student.findAnswer().Waiting)
			if isReplaced {
				c.setLessons(makeLesson(nextLessonID, time.Hour))
			}
			c.advance(lesson.CancellationTimeout/2 + time.Second)
			require.Equal(t, expectedCode, student.findErrorCode())
			require.Equal(t, signaling.CodeMeetingEnded, named.findErrorCode())
			if !isReplaced {
				require.NotNil(t, student.findAnswer().Waiting)
			}
		})
	}
}

func TestDecisionsSurviveMoveAndEmptyRosterBeforeStart(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		teacher.moderate(signaling.ActionBan, "banned")
		c.setLessons(makeLesson(ownLessonID, 30*time.Minute))
		teacher.leave()
		c.advance(30*time.Minute + restrictedTimeout/2)
		require.Equal(t, signaling.CodeBanned, c.newParticipant("banned", signaling.RoleStudent).sendJoin().Error.Code)
		c.advance(restrictedTimeout)
		require.Equal(t, 1, c.endCount)
	})
}

func TestMigratedBanOfPreviousLessonHoldsUntilStartOrUnban(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.setLessons(makeLesson(ownLessonID, 5*time.Minute))
		commit := &roster.Commit{Head: &roster.Head{Lesson: roster.Lesson{ID: ownLessonID}}}
		for _, participantID := range []string{"banned", "unbanned"} {
			record := &roster.Participant{Member: signaling.Member{ID: participantID}}
			record.Restrictions[roster.RestrictionEarlyJoin].ImposedBy = roster.AuthorityTeacher
			commit.Participants = append(commit.Participants, record)
		}
		c.store.Apply(c.assignment.OwnerEpoch, commit)
		c.replaceOwner()
		c.addTeacher().moderate(signaling.ActionUnban, "unbanned")
		c.addStudent("unbanned")
		require.Equal(t, signaling.CodeBanned, c.newParticipant("banned", signaling.RoleStudent).sendJoin().Error.Code)
		c.advance(5 * time.Minute)
		c.addStudent("banned")
	})
}
