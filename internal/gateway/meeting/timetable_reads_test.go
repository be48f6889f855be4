package meeting

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// storeLessons is setLessons without the owner's notification. Reads fail while the result is set.
func (c *fakeCluster) storeLessons(lessons ...*clusterpb.Lesson) (areReadsFailing *atomic.Bool) {
	areReadsFailing = new(atomic.Bool)
	c.update(func() {
		c.commitAssignment(false, c.assignment.Forwarders).Lessons = lessons
		stored := proto.CloneOf(c.assignment)
		c.owner.services.ReadAssignment = func(_ string, handleResult func(*clusterpb.Assignment, error)) {
			if areReadsFailing.Load() {
				handleResult(nil, context.DeadlineExceeded)
			} else {
				handleResult(stored, nil)
			}
		}
	})
	return areReadsFailing
}

func TestEditDoesNotUndoLaterModerationOfAPI(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		own := makeLesson(ownLessonID, 0)
		own.Policy = &clusterpb.LessonPolicy{BannedIds: []string{"student"}}
		areReadsFailing := c.storeLessons(own)
		unban := &Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionUnban, ParticipantID: "student"}}
		areReadsFailing.Store(true)
		require.Nil(t, c.owner.RunCall(unban).Acknowledgement, "the owner cannot know of an earlier edit")
		areReadsFailing.Store(false)
		require.NotNil(t, c.owner.RunCall(unban).Acknowledgement)
		c.replaceOwner()
		require.NotNil(t, c.newParticipant("student", signaling.RoleStudent).sendJoin().Joined)
	})
}

func TestJoinIsRedirectedAfterFailedReadOfAddedLesson(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		c.advance(10 * time.Minute)
		areReadsFailing := c.storeLessons(makeLesson(ownLessonID, -10*time.Minute), makeLesson(nextLessonID, 0))
		areReadsFailing.Store(true)
		student := c.newParticipant("student", signaling.RoleStudent)
		require.Equal(t, signaling.CodeUnavailable, student.sendJoin().Error.Code)
		areReadsFailing.Store(false)
		require.Nil(t, student.retryJoin().Waiting, "the student waits in the previous lesson")
		require.EqualValues(t, nextLessonID, student.findTimetable().Lesson.ID)
	})
}

// idleRecorders has capacity, and starts no recorder.
type idleRecorders struct{}

func (idleRecorders) ReserveCapacity(context.Context, string) *signaling.Error { return nil }

func (idleRecorders) PlaceRecorder(context.Context, string, int64, []string) string { return "" }

func TestOwnerWithoutNotificationRefusesDisabledRecording(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.update(func() { c.owner.services.Recorders = idleRecorders{} })
		own := makeLesson(ownLessonID, 0)
		own.Policy = &clusterpb.LessonPolicy{RecordingDisabled: true}
		c.storeLessons(own)
		answer := teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionStartRecording}})
		require.Nil(t, answer.Acknowledgement)
		require.Equal(t, signaling.CodeRecordingDisabled, answer.Error.Code)
	})
}
