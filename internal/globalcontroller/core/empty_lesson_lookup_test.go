package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// lookUpSession returns the key of the assignment for a resume that names no lesson.
func (l *testLeader) lookUpSession() string {
	var result answer
	l.ResolveMeeting(l.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", ResolveLesson: true, LookupOnly: true, NeedsSession: true}, result.receive)
	require.NoError(l.t, result.err)
	return result.GetAssignment().GetMeetingId()
}

func TestLookupSelectsNoEmptyLessonOtherThanTheOpenOne(t *testing.T) {
	leader := newTestLeader(t, 4)
	leader.advanceToMinute(0)
	require.NoError(t, leader.resolveLesson(0, false).err)
	leader.addLesson(0)
	require.ErrorIs(t, leader.resolveLesson(0, true).err, core.ErrNotFound)
	require.Equal(t, "math", leader.lookUpSession(), "only the empty lesson knows why a session has ended")
	require.Equal(t, getMathKey(0), leader.resolveLesson(0, false).GetAssignment().GetMeetingId())
	require.Equal(t, getMathKey(0), leader.resolveLesson(0, true).GetAssignment().GetMeetingId())
}

func TestLookupSelectsNoEmptyDeletedLesson(t *testing.T) {
	leader := newTestLeader(t, 4)
	lessonID := leader.addLesson(60)
	leader.advanceToMinute(0)
	require.Equal(t, getMathKey(60), leader.resolveLesson(0, false).GetAssignment().GetMeetingId())
	require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{LessonId: lessonID}))
	require.ErrorIs(t, leader.resolveLesson(0, true).err, core.ErrNotFound)
	require.Equal(t, getMathKey(60), leader.lookUpSession())
	require.Equal(t, "math", leader.resolveLesson(0, false).GetAssignment().GetMeetingId())
}
