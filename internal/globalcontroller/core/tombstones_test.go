package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// repeatImport deletes all lessons of meeting math at minute, stores schedule, and returns its ID.
func (l *testLeader) repeatImport(minute int64, schedule *clusterpb.Schedule) int64 {
	schedule.MeetingId, schedule.OriginZone = "math", "north"
	request := &clusterpb.SetScheduleRequest{Schedule: schedule}
	for _, step := range []*clusterpb.SetScheduleRequest{{Schedule: &clusterpb.Schedule{MeetingId: "math"}, Remove: true}, request} {
		var result answer
		l.SetSchedule(time.UnixMilli(getUnixMs(minute)), step, result.receiveError)
		l.advanceToMinute(minute)
		require.True(l.t, result.isReceived)
		require.NoError(l.t, result.err)
	}
	return request.Schedules[0].LessonId
}

func TestImportRestoresLastDeletedOfEqualLessons(t *testing.T) {
	leader := newTestLeader(t, 1)
	importLesson := func(minute int64, declaredSize uint32) int64 {
		return leader.repeatImport(minute, &clusterpb.Schedule{StartUnixMs: getUnixMs(60), DeclaredSize: declaredSize})
	}
	editSize := func(lessonID int64, declaredSize uint32) {
		require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: lessonID, DeclaredSize: declaredSize}, "declared_size"))
	}
	firstID, secondID := importLesson(0, 28), importLesson(1, 29)
	editSize(secondID, 30)
	require.Equal(t, firstID, importLesson(2, 28))
	editSize(firstID, 30)
	require.Equal(t, firstID, importLesson(3, 30))

	thirdID := importLesson(4, 31)
	editSize(thirdID, 30)
	require.Equal(t, thirdID, importLesson(5, 30))
}

func TestImportRestoresLessonThatBeganOverTwoHoursAgo(t *testing.T) {
	for name, endUnixMs := range map[string]int64{"long": getUnixMs(240), "overdue with an assignment": 0} {
		t.Run(name, func(t *testing.T) {
			leader := newTestLeader(t, 1)
			importLesson := func(minute int64) int64 {
				return leader.repeatImport(minute, &clusterpb.Schedule{StartUnixMs: getUnixMs(0), EndUnixMs: endUnixMs, DeclaredSize: 3})
			}
			lessonID := importLesson(0)
			if endUnixMs == 0 {
				leader.createMeeting(getMathKey(0), 0)
			}
			require.Equal(t, lessonID, importLesson(130))
		})
	}
}
