package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestAssignmentFollowsNearestSchedule(t *testing.T) {
	leader, monday := newTestLeader(t, 1), time.Date(2030, 1, 7, 9, 0, 0, 0, time.UTC)
	newSchedule := func(startTime time.Time) *clusterpb.Schedule {
		return &clusterpb.Schedule{MeetingId: "math", StartUnixMs: startTime.UnixMilli(), DeclaredSize: 10, OriginZone: "north"}
	}
	sendRequest := func(request *clusterpb.SetScheduleRequest) {
		leader.SetSchedule(monday, request, func(err error) { require.NoError(t, err) })
		leader.commitAll()
	}
	getLessonAt := func(wallTime time.Time) *clusterpb.ScheduledLesson {
		leader.AdvanceSchedules(wallTime)
		leader.commitAll()
		return leader.assignments["math"].ScheduledLesson
	}
	first, second := newSchedule(monday), newSchedule(monday.Add(time.Hour))
	leader.AdvanceSchedules(monday)
	sendRequest(&clusterpb.SetScheduleRequest{Schedules: []*clusterpb.Schedule{first, second}})
	created := leader.createMeeting("math", 1)
	require.Equal(t, first.StartUnixMs, created.ScheduledLesson.StartUnixMs)
	require.Equal(t, second.StartUnixMs, created.ScheduledLesson.GetNext().GetStartUnixMs())
	getLessonAt(monday.Add(20 * time.Minute))
	require.Equal(t, created.Epoch, leader.assignments["math"].Epoch)
	require.Equal(t, second.StartUnixMs, getLessonAt(monday.Add(40*time.Minute)).StartUnixMs)
	require.Equal(t, first.StartUnixMs, leader.assignments["math"].ScheduledLesson.PreviousStartUnixMs)
	editedFirst := newSchedule(monday)
	editedFirst.Policy = &clusterpb.LessonPolicy{ChatDisabled: true}
	sendRequest(&clusterpb.SetScheduleRequest{Schedule: editedFirst})
	require.True(t, leader.assignments["math"].ScheduledLesson.GetPrevious().GetPolicy().GetChatDisabled(), "the running lesson's edit reaches its owner")
	sendRequest(&clusterpb.SetScheduleRequest{Schedule: first, Remove: true})
	require.Zero(t, leader.assignments["math"].ScheduledLesson.PreviousStartUnixMs)

	edited := newSchedule(monday.Add(time.Hour))
	edited.Policy = &clusterpb.LessonPolicy{Lobby: true}
	sendRequest(&clusterpb.SetScheduleRequest{Schedule: edited})
	require.True(t, leader.assignments["math"].ScheduledLesson.Policy.GetLobby())
	sendRequest(&clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{MeetingId: "math"}, Remove: true})
	require.Nil(t, leader.assignments["math"].ScheduledLesson)
}

func TestAssignmentHasTimeOfFirstWriteOfEachStart(t *testing.T) {
	leader, monday := newTestLeader(t, 1), time.Date(2030, 1, 7, 9, 0, 0, 0, time.UTC)
	leader.AdvanceSchedules(monday)
	for index, startTime := range []time.Time{monday, monday.Add(10 * time.Minute), monday} {
		schedule := &clusterpb.Schedule{MeetingId: "math", StartUnixMs: startTime.UnixMilli(), DeclaredSize: 10, OriginZone: "north"}
		leader.SetSchedule(monday.Add(time.Duration(index)*time.Second), &clusterpb.SetScheduleRequest{Schedule: schedule}, func(err error) { require.NoError(t, err) })
		leader.commitAll()
	}
	lesson := leader.createMeeting("math", 1).ScheduledLesson
	require.Equal(t, monday.UnixMilli(), lesson.AddedUnixMs)
	require.Equal(t, monday.Add(time.Second).UnixMilli(), lesson.GetNext().GetAddedUnixMs())
}
