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

func TestOnDemandLessonEndsWithCommitOfItsRoster(t *testing.T) {
	closed, timedOut := &clusterpb.RosterHeadRecord{Ended: true, LessonNumber: 1, Stops: &clusterpb.StopVersionsRecord{Session: 7}}, &clusterpb.RosterHeadRecord{LessonNumber: 1}
	for _, test := range []struct {
		head     *clusterpb.RosterHeadRecord
		minute   int64
		isActive bool
	}{{closed, 1, false}, {closed, 45, false}, {timedOut, 1, true}, {timedOut, 45, false}, {&clusterpb.RosterHeadRecord{}, 45, true}} {
		leader := newTestLeader(t, 1)
		require.NoError(t, leader.commitScheduleRequest(newOnDemandRequest(0)))
		leader.createMeeting(getMathKey(0), 0)
		leader.advanceToMinute(test.minute)
		require.Equal(t, []string{getMathKey(0)}, leader.ListTerminableKeys("math"))
		leader.SetRosterHeads(map[string]*clusterpb.RosterHeadRecord{getMathKey(0): test.head}, func() {})
		_, err := leader.GetOnDemandLesson("math")
		require.Equal(t, test.isActive, err == nil, "%+v", test)
		if test.head == closed {
			leader.EndMeeting(newEndRequest(leader.assignments[getMathKey(0)]), func(err error) { require.ErrorIs(t, err, core.ErrStaleEpoch) })
			leader.commitAll()
			require.Empty(t, leader.listSchedules(), "the end must outlast the roster")
		}
	}
}

func TestReplacedScheduleStaysOnDemand(t *testing.T) {
	leader := newTestLeader(t, 1)
	require.NoError(t, leader.commitScheduleRequest(newOnDemandRequest(0)))
	leader.advanceToMinute(0)
	lessonID := leader.addLesson(0)
	active, err := leader.GetOnDemandLesson("math")
	require.NoError(t, err)
	require.Equal(t, lessonID, active.LessonId)
}
