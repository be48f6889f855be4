package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestEditIsAnsweredAfterAssignmentWhoseCreationWasInFlight(t *testing.T) {
	leader := newTestLeader(t, 1)
	lessonID := leader.addLesson(0)
	leader.advanceToMinute(0)
	isAnswered := false
	leader.SetSchedule(lessonStartTime, &clusterpb.SetScheduleRequest{
		Schedule:   &clusterpb.Schedule{MeetingId: "math", LessonId: lessonID, Policy: &clusterpb.LessonPolicy{Locked: true}},
		UpdateMask: &fieldmaskpb.FieldMask{Paths: []string{"policy.locked"}},
	}, func(err error) {
		require.NoError(t, err)
		stored := leader.ListOwnedAssignments(leader.gateway)
		require.Len(t, stored, 1, "the edit was answered while an assignment with the earlier policy was being written")
		require.True(t, stored[0].Lessons[0].Policy.Locked)
		isAnswered = true
	})
	require.NoError(t, leader.resolveLesson(0, false).err)
	require.True(t, isAnswered)
}
