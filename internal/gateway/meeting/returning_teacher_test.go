package meeting

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

var lobbyAndAbsenceEndPolicy = &clusterpb.LessonPolicy{Lobby: true, TeacherAbsence: string(signaling.AbsenceEnd)}

// runAfterLesson runs test against a meeting whose teacher has left an unscheduled lesson gap before a scheduled start.
func runAfterLesson(t *testing.T, gap time.Duration, policy *clusterpb.LessonPolicy, test func(t *testing.T, c *fakeCluster, teacher *participant)) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.advance(40 * time.Minute)
		c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(gap).UnixMilli(), Policy: policy})
		teacher.leave()
		test(t, c, teacher)
	})
}

// checkTeacherClosesLesson lets teacher join and depart twice, beside a waiting student and a ban of the HTTP API.
func checkTeacherClosesLesson(t *testing.T, c *fakeCluster, teacher *participant, sendsEnd, expectsClosure bool) {
	early := c.addWaitingStudent("early")
	require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "banned"}}).Error)
	for range 2 {
		require.NotNil(t, teacher.rejoin().Joined)
		if sendsEnd {
			teacher.moderate(signaling.ActionEnd, "")
		} else {
			teacher.leave()
		}
		c.replaceOwner()
	}
	require.Equal(t, expectsClosure || sendsEnd, early.sendJoin().Waiting == nil, "whether the lobby is closed")
	banned := c.newParticipant("banned", signaling.RoleStudent)
	require.Equal(t, expectsClosure, banned.sendJoin().Waiting != nil, "whether the ban is deleted")
}

func TestMeetingKeepsItsPreviousTeacherUntilAnImminentStart(t *testing.T) {
	for _, sendsEnd := range []bool{false, true} {
		for _, isPreviousTeacher := range []bool{false, true} {
			t.Run(fmt.Sprint("sendsEnd=", sendsEnd, " isPreviousTeacher=", isPreviousTeacher), func(t *testing.T) {
				runAfterLesson(t, 14*time.Minute, lobbyAndAbsenceEndPolicy, func(t *testing.T, c *fakeCluster, teacher *participant) {
					c.advance(time.Minute)
					require.Zero(t, c.endCount, "the meeting is deleted with the previous teacher's session")
					c.replaceOwner()
					c.advance(restrictedTimeout + time.Minute)
					require.Zero(t, c.endCount, "the next owner deletes the meeting")
					if !isPreviousTeacher {
						teacher = c.newParticipant("next-teacher", signaling.RoleTeacher)
					}
					checkTeacherClosesLesson(t, c, teacher, sendsEnd, !isPreviousTeacher)
				})
			})
		}
	}
}

func TestFirstTeacherOfNewMeetingDoesNotCloseLessonAfterPreviousSchedule(t *testing.T) {
	for _, sendsEnd := range []bool{false, true} {
		for _, hasPreviousSchedule := range []bool{false, true} {
			t.Run(fmt.Sprint("sendsEnd=", sendsEnd, " hasPreviousSchedule=", hasPreviousSchedule), func(t *testing.T) {
				runMeeting(t, func(t *testing.T, c *fakeCluster) {
					scheduled := &clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(10 * time.Minute).UnixMilli(), Policy: lobbyAndAbsenceEndPolicy}
					if hasPreviousSchedule {
						scheduled.Previous = &clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(-time.Hour).UnixMilli()}
					}
					c.setSchedule(scheduled)
					checkTeacherClosesLesson(t, c, c.newParticipant("teacher", signaling.RoleTeacher), sendsEnd, !hasPreviousSchedule)
				})
			})
		}
	}
}

func TestEmptyMeetingIsDeletedAfterUnusedStartOrLongBeforeIt(t *testing.T) {
	for gap, lifetime := range map[time.Duration]time.Duration{time.Minute: time.Minute + restrictedTimeout, 16 * time.Minute: emptyTimeout} {
		runAfterLesson(t, gap, nil, func(t *testing.T, c *fakeCluster, _ *participant) {
			c.advance(lifetime - 2*time.Second)
			require.Zero(t, c.endCount, "gap is %v", gap)
			c.advance(4 * time.Second)
			require.Equal(t, 1, c.endCount, "gap is %v", gap)
		})
	}
}

func TestImminentStartDoesNotProlongWaitAfterEndOfItsLesson(t *testing.T) {
	runAfterLesson(t, 14*time.Minute, &clusterpb.LessonPolicy{OpenWithoutTeacher: true}, func(t *testing.T, c *fakeCluster, teacher *participant) {
		require.NotNil(t, teacher.rejoin().Joined)
		c.addStudent("early")
		teacher.moderate(signaling.ActionEnd, "")
		c.advance(restrictedTimeout + 2*time.Second)
		require.Equal(t, 1, c.endCount)
	})
}

func TestBansOfEarlyEndHoldOnlyForTheirPeriod(t *testing.T) {
	for _, isPeriodSkipped := range []bool{false, true} {
		runAfterLesson(t, 5*time.Minute, nil, func(t *testing.T, c *fakeCluster, teacher *participant) {
			own := &clusterpb.ScheduledLesson{StartUnixMs: c.assignment.ScheduledLesson.StartUnixMs}
			require.NotNil(t, teacher.rejoin().Joined)
			teacher.moderate(signaling.ActionBan, "banned")
			teacher.moderate(signaling.ActionEnd, "")
			c.addWaitingStudent("early")
			c.advance(25 * time.Minute)
			require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "later"}}).Error)
			if isPeriodSkipped {
				c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(10 * time.Minute).UnixMilli(), Previous: own})
				c.advance(time.Second)
			}
			require.NotNil(t, c.newParticipant("next-teacher", signaling.RoleTeacher).sendJoin().Joined)
			require.Equal(t, isPeriodSkipped, c.newParticipant("banned", signaling.RoleStudent).sendJoin().Joined != nil, "whether the ban before the end is lifted")
			require.Nil(t, c.newParticipant("later", signaling.RoleStudent).sendJoin().Joined, "the ban after the end is lifted")
		})
	}
}

func TestEarlyLessonWithoutTeacherKeepsPreviousTeacher(t *testing.T) {
	for _, sendsEnd := range []bool{false, true} {
		t.Run(fmt.Sprint("sendsEnd=", sendsEnd), func(t *testing.T) {
			runAfterLesson(t, 14*time.Minute, &clusterpb.LessonPolicy{OpenWithoutTeacher: true}, func(t *testing.T, c *fakeCluster, teacher *participant) {
				if sendsEnd {
					require.NotNil(t, teacher.rejoin().Joined)
					teacher.moderate(signaling.ActionEnd, "")
				}
				c.addStudent("early").leave()
				c.advance(time.Minute)
				require.Zero(t, c.endCount, "the meeting is deleted with the previous teacher's session")
				require.NotNil(t, teacher.rejoin().Joined)
				teacher.moderate(signaling.ActionBan, "banned")
				teacher.moderate(signaling.ActionEnd, "")
				require.NotNil(t, c.newParticipant("banned", signaling.RoleStudent).sendJoin().Error, "the ban is deleted")
				require.NotNil(t, c.newParticipant("student", signaling.RoleStudent).sendJoin().Joined)
			})
		})
	}
}

func TestEarlyLessonWithoutTeacherKeepsBansUntilAfterItsStart(t *testing.T) {
	runAfterLesson(t, 14*time.Minute, &clusterpb.LessonPolicy{OpenWithoutTeacher: true}, func(t *testing.T, c *fakeCluster, teacher *participant) {
		require.NotNil(t, teacher.rejoin().Joined)
		teacher.moderate(signaling.ActionBan, "banned")
		teacher.moderate(signaling.ActionEnd, "")
		c.addStudent("early").leave()
		c.advance(15 * time.Minute)
		require.NotNil(t, c.newParticipant("banned", signaling.RoleStudent).sendJoin().Error, "the ban is deleted")
		c.advance(restrictedTimeout)
		require.Equal(t, 1, c.endCount)
	})
}
