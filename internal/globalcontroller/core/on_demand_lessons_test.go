package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func newOnDemandRequest(startMinute int64) *clusterpb.SetScheduleRequest {
	return &clusterpb.SetScheduleRequest{EnsureOnDemand: true, Schedule: &clusterpb.Schedule{
		MeetingId: "math", StartUnixMs: getUnixMs(startMinute), DeclaredSize: 3, OriginZone: "north", OnDemand: &clusterpb.OnDemandLesson{},
	}}
}

func TestOnDemandLessonIsReplacedOnlyAfterItsEnd(t *testing.T) {
	leader := newTestLeader(t, 1)
	ensureLesson := func(minute int64) int64 {
		leader.advanceToMinute(minute)
		request := newOnDemandRequest(minute)
		require.NoError(t, leader.commitScheduleRequest(request))
		require.Len(t, leader.listSchedules(), 1)
		return request.Schedules[0].LessonId
	}
	leader.SetSchedule(lessonStartTime, newOnDemandRequest(0), func(err error) { require.NoError(t, err) })
	require.ErrorIs(t, leader.commitScheduleRequest(newOnDemandRequest(1)), core.ErrOverloaded, "the first write is in flight")
	require.Equal(t, getUnixMs(0), ensureLesson(14))
	require.Equal(t, getUnixMs(16), ensureLesson(16), "nobody has joined")

	assignment := leader.createMeeting(getMathKey(16), 1)
	require.Equal(t, getUnixMs(16), ensureLesson(60))
	leader.SetMemberCount(leader.now, getMathKey(16), 0)
	leader.EndMeeting(newEndRequest(assignment), func(err error) { require.NoError(t, err) })
	leader.commitAll()
	_, err := leader.GetOnDemandLesson("math")
	require.ErrorIs(t, err, core.ErrNotFound)
	require.Equal(t, getUnixMs(61), ensureLesson(61))
}
