package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestLookupSelectsNoEmptyLessonOtherThanTheOpenOne(t *testing.T) {
	knownbug.ExpectFailure(t, "empty-lesson-takes-ban", "the lookup selects the empty unscheduled lesson", func(t *testing.T) {
		leader := newTestLeader(t, 4)
		leader.advanceToMinute(0)
		require.NoError(t, leader.resolveLesson(0, false).err)
		leader.addLesson(0)
		lookup := leader.resolveLesson(0, true)
		require.Equal(t, getMathKey(0), leader.resolveLesson(0, false).GetAssignment().GetMeetingId())
		require.NotEqual(t, "math", lookup.GetAssignment().GetMeetingId(), "the lookup selects the empty unscheduled lesson")
	})
}
