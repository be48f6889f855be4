package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// getUnixMs returns the time minute minutes after lessonStartTime.
func getUnixMs(minute int64) int64 { return lessonStartTime.UnixMilli() + minute*60_000 }

func getMathKey(startMinute int64) string { return lesson.FormatKey("math", getUnixMs(startMinute)) }

func (l *testLeader) commitScheduleRequest(request *clusterpb.SetScheduleRequest) error {
	var result answer
	request.Schedule.MeetingId = "math"
	l.SetSchedule(lessonStartTime, request, result.receiveError)
	l.commitAll()
	require.True(l.t, result.isReceived)
	return result.err
}

// addLesson stores a lesson of 45 minutes in meeting math, and returns its ID.
func (l *testLeader) addLesson(startMinute int64) int64 {
	request := &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{
		Title: "Fractions", StartUnixMs: getUnixMs(startMinute), EndUnixMs: getUnixMs(startMinute + 45), DeclaredSize: 3, OriginZone: "north",
		Policy: &clusterpb.LessonPolicy{Lobby: true, BannedIds: []string{"s1"}},
	}}
	require.NoError(l.t, l.commitScheduleRequest(request))
	return request.Schedules[0].LessonId
}

func (l *testLeader) updateLesson(schedule *clusterpb.Schedule, paths ...string) error {
	return l.commitScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: schedule, UpdateMask: &fieldmaskpb.FieldMask{Paths: paths}})
}

func (l *testLeader) deleteLessons(selector *clusterpb.Schedule) error {
	return l.commitScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: selector, Remove: true})
}

func (l *testLeader) resolveLesson(lessonID int64, isLookup bool) *answer {
	result := &answer{}
	l.ResolveMeeting(l.now, &clusterpb.ResolveMeetingRequest{MeetingId: "math", ResolveLesson: true, LessonId: lessonID, LookupOnly: isLookup, GatewayIncarnation: l.gateway}, result.receive)
	l.commitAll()
	return result
}

func (l *testLeader) advanceToMinute(minute int64) {
	l.AdvanceSchedules(time.UnixMilli(getUnixMs(minute)))
	l.ExpireSchedules(time.UnixMilli(getUnixMs(minute)))
	l.commitAll()
}

func (l *testLeader) listSchedules() []*clusterpb.Schedule {
	return slices.Collect(l.SnapshotSchedules().ScanListed(nil))
}

func listStartMinutes(assignment *clusterpb.Assignment) (startMinutes []int64) {
	for _, assigned := range assignment.Lessons {
		startMinutes = append(startMinutes, (assigned.StartUnixMs-getUnixMs(0))/60_000)
	}
	return startMinutes
}

func TestLeaderAndEveryOwnerResolveToSameLesson(t *testing.T) {
	leader := newTestLeader(t, 4)
	var lessons []lesson.Lesson
	for _, startMinute := range []int64{0, 10, 55, 100, 160, 400} {
		lessons = append(lessons, lesson.Lesson{ID: leader.addLesson(startMinute), StartUnixMs: getUnixMs(startMinute), EndUnixMs: getUnixMs(startMinute + 45)})
	}
	require.Equal(t, getMathKey(400), leader.resolveLesson(getUnixMs(400), false).GetAssignment().GetMeetingId())
	for minute := int64(-20); minute < 450; minute++ {
		leader.AdvanceSchedules(time.UnixMilli(getUnixMs(minute)))
		expectedID := lesson.Resolve(lessons, getUnixMs(minute))
		require.Equal(t, lesson.FormatKey("math", expectedID), leader.resolveLesson(0, false).GetAssignment().GetMeetingId(), "minute %d", minute)
		for key, assignment := range leader.assignments {
			require.Equal(t, expectedID, lesson.Resolve(lesson.DecodeAll(assignment.Lessons), getUnixMs(minute)), "%s in minute %d", key, minute)
		}
	}
}

func TestAssignmentFollowsEditsAndIsNotWrittenAtBoundary(t *testing.T) {
	leader := newTestLeader(t, 1)
	firstID, secondID, _ := leader.addLesson(0), leader.addLesson(60), leader.addLesson(120)
	leader.advanceToMinute(0)
	created := leader.resolveLesson(0, false).GetAssignment()
	require.Equal(t, []int64{0, 60}, listStartMinutes(created))
	require.Equal(t, []bool{true, false}, []bool{created.Lessons[0].Policy.GetLobby(), created.Lessons[1].Policy.GetLobby()})
	leader.advanceToMinute(61)
	require.Equal(t, created.Epoch, leader.assignments[getMathKey(0)].Epoch)

	require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: firstID, Policy: &clusterpb.LessonPolicy{ChatDisabled: true}}, "policy.chat_disabled"))
	require.True(t, leader.assignments[getMathKey(0)].Lessons[0].Policy.ChatDisabled)

	// The term ends between the commit of a deletion and that of the assignment.
	schedules := leader.SnapshotSchedules()[sharding.GlobalGroup]
	schedules.Delete("math", secondID)
	leader.schedules = schedules
	leader.startTerm()
	leader.advanceToMinute(61)
	require.Equal(t, []int64{0, 120}, listStartMinutes(leader.assignments[getMathKey(0)]))
}

func TestPartialUpdateKeepsOtherFieldsAndMoveKeepsIDAndDuration(t *testing.T) {
	leader := newTestLeader(t, 1)
	lessonID, _ := leader.addLesson(0), leader.addLesson(60)
	expected := proto.CloneOf(leader.listSchedules()[0])
	expected.DeclaredSize, expected.StartUnixMs, expected.EndUnixMs, expected.Policy.Lobby = 32, getUnixMs(10), getUnixMs(55), false
	require.NoError(t, leader.updateLesson(&clusterpb.Schedule{StartUnixMs: getUnixMs(0), DeclaredSize: 32}, "declared_size"))
	require.NoError(t, leader.updateLesson(&clusterpb.Schedule{StartUnixMs: getUnixMs(0), DeclaredSize: 1, OriginZone: "south"}), "an empty mask only adds")
	for range 2 {
		require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: lessonID, StartUnixMs: getUnixMs(10)}, "start_unix_ms", "policy.lobby"))
	}
	require.ErrorContains(t, leader.updateLesson(&clusterpb.Schedule{LessonId: lessonID, StartUnixMs: getUnixMs(60)}, "start_unix_ms"), "already has this start_time")
	require.ErrorContains(t, leader.updateLesson(&clusterpb.Schedule{LessonId: lessonID, StartUnixMs: getUnixMs(-121)}, "start_unix_ms"), "in the past")
	require.ErrorContains(t, leader.updateLesson(&clusterpb.Schedule{LessonId: lessonID, EndUnixMs: getUnixMs(10)}, "end_unix_ms"), "not after start_time")
	require.ErrorIs(t, leader.updateLesson(&clusterpb.Schedule{LessonId: 1}, "title"), core.ErrNotFound)
	require.True(t, proto.Equal(expected, leader.listSchedules()[0]), "schedule is %v", leader.listSchedules()[0])
}

func TestPartialUpdateValidatesTheMergedPolicy(t *testing.T) {
	leader := newTestLeader(t, 1)
	lessonID := leader.addLesson(0)
	require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: lessonID, Policy: &clusterpb.LessonPolicy{Record: "everyone"}}, "policy.record"))
	edit := &clusterpb.Schedule{LessonId: lessonID, Policy: &clusterpb.LessonPolicy{RecordingDisabled: true}}
	require.ErrorContains(t, leader.updateLesson(edit, "policy.recording_disabled"), "policy.record and policy.recording_disabled are both set")
	require.NoError(t, leader.updateLesson(edit, "policy.recording_disabled", "policy.record"))
}

func TestIDOfMovedLessonIsNotReused(t *testing.T) {
	leader := newTestLeader(t, 1)
	movedID := leader.addLesson(1000)
	require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: movedID, StartUnixMs: getUnixMs(0)}, "start_unix_ms"))
	leader.advanceToMinute(121)
	require.Empty(t, leader.listSchedules())
	require.ErrorIs(t, leader.resolveLesson(movedID, false).err, core.ErrNotFound)
	require.Equal(t, movedID+1, leader.addLesson(1000))
	require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{}))
	require.Equal(t, movedID+1, leader.addLesson(1000), "a repeated import keeps the ID")
	leader.advanceToMinute(1121)
	require.Zero(t, leader.SnapshotSchedules().CountAll())
}

func TestRunningLessonOutlastsDeletionAndExpiry(t *testing.T) {
	leader := newTestLeader(t, 1)
	lessonID := leader.addLesson(0)
	leader.advanceToMinute(0)
	leader.createMeeting(getMathKey(0), 2)
	require.ErrorContains(t, leader.deleteLessons(&clusterpb.Schedule{StartUnixMs: getUnixMs(0)}), "PATCH")
	require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{}))
	leader.advanceToMinute(1)
	require.Empty(t, leader.listSchedules())
	require.Equal(t, getMathKey(0), leader.resolveLesson(0, false).GetAssignment().GetMeetingId())

	require.Equal(t, lessonID, leader.addLesson(0))
	leader.advanceToMinute(200)
	require.Len(t, leader.listSchedules(), 1)
	require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{LessonId: lessonID}))
	leader.SetMemberCount(leader.now, getMathKey(0), 0)
	leader.advanceToMinute(2)
	require.Equal(t, getMathKey(0), leader.resolveLesson(0, false).GetAssignment().GetMeetingId(), "the empty lesson still has its decisions")
	leader.EndMeeting(newEndRequest(leader.assignments[getMathKey(0)]), func(err error) { require.NoError(t, err) })
	leader.commitAll()
	leader.advanceToMinute(3)
	require.ErrorIs(t, leader.resolveLesson(lessonID, false).err, core.ErrNotFound)
	leader.advanceToMinute(121)
	require.Zero(t, leader.SnapshotSchedules().CountAll())
}

func TestLaterScheduleDoesNotSplitRunningUnscheduledLesson(t *testing.T) {
	leader := newTestLeader(t, 2)
	leader.createMeeting("math", 2)
	leader.addLesson(60)
	leader.advanceToMinute(44)
	require.Equal(t, "math", leader.resolveLesson(0, false).GetAssignment().GetMeetingId())
	leader.advanceToMinute(45)
	require.Equal(t, getMathKey(60), leader.resolveLesson(0, false).GetAssignment().GetMeetingId())
	require.Equal(t, "math", leader.resolveLesson(7, false).GetAssignment().GetMeetingId(), "only its owner knows the ID of an unscheduled lesson")
}

func TestLookupPrefersCurrentLessonIfItHasMembers(t *testing.T) {
	leader := newTestLeader(t, 2)
	firstID, _ := leader.addLesson(0), leader.addLesson(60)
	leader.advanceToMinute(58)
	require.ErrorIs(t, leader.resolveLesson(0, true).err, core.ErrNotFound)
	first, second := leader.createMeeting(getMathKey(0), 3), leader.createMeeting(getMathKey(60), 0)
	require.Same(t, first, leader.resolveLesson(0, true).GetAssignment())
	leader.SetMemberCount(leader.now, getMathKey(60), 1)
	result := leader.resolveLesson(0, true)
	require.Equal(t, []*clusterpb.Assignment{first, second}, append(result.OtherAssignments, result.GetAssignment()))
	require.Same(t, first, leader.resolveLesson(firstID, true).GetAssignment())
}

func TestListsOfOneSchoolOmitSchoolWithLongerName(t *testing.T) {
	leader := newTestLeader(t, 2)
	for _, prefix := range []string{"school-1.", "school-12."} {
		leader.commitDueSchedule(prefix, 2)
		leader.createMeeting(lesson.FormatKey(prefix+"exam", getUnixMs(0)), 1)
	}
	require.Len(t, leader.ListMeetings(&clusterpb.ListMeetingsRequest{MeetingIdPrefix: "school-1", Limit: 9}), 1)
	require.Len(t, leader.ListMeetings(&clusterpb.ListMeetingsRequest{MeetingIdPrefix: "school-1.exam", Limit: 9}), 1)
	require.Len(t, slices.Collect(leader.SnapshotSchedules().ScanListed(&clusterpb.ListSchedulesRequest{MeetingIdPrefix: "school-1"})), 1)
}

func TestNearestScheduleOfBatchAdoptsUnscheduledLesson(t *testing.T) {
	leader, lessonID := newTestLeader(t, 2), getUnixMs(-2)
	assignment := leader.createMeeting("math", 2)
	leader.advanceToMinute(0)
	leader.SetRosterHeads(map[string]*clusterpb.RosterHeadRecord{"math": {LessonId: lessonID}}, func() {})
	request := &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{StartUnixMs: getUnixMs(10), DeclaredSize: 3, OriginZone: "north"}}
	for _, startMinute := range []int64{-60, 0} {
		request.Schedules = append(request.Schedules, &clusterpb.Schedule{MeetingId: "math", StartUnixMs: getUnixMs(startMinute), DeclaredSize: 3, OriginZone: "north"})
	}
	require.NoError(t, leader.commitScheduleRequest(request))
	for index, expectedID := range []int64{getUnixMs(-60), lessonID, getUnixMs(10)} {
		require.Equal(t, expectedID, leader.listSchedules()[index].LessonId)
	}
	require.Equal(t, assignment.OwnerEpoch, leader.resolveLesson(0, false).GetAssignment().OwnerEpoch)
	require.ErrorIs(t, leader.resolveLesson(7, false).err, core.ErrNotFound)
}

func TestIDOfDeletedLessonReturnsOnlyWithUnchangedImport(t *testing.T) {
	for _, memberCount := range []int{0, 2} {
		leader := newTestLeader(t, 1)
		cancelledID := leader.addLesson(0)
		leader.createMeeting(getMathKey(0), memberCount)
		require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{LessonId: cancelledID}))
		importedID := leader.addLesson(0)
		require.NotEqual(t, cancelledID, importedID, "a deletion of one lesson is final")
		require.Equal(t, lesson.FormatKey("math", importedID), leader.resolveLesson(0, false).GetAssignment().GetMeetingId())

		require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: importedID, StartUnixMs: getUnixMs(600)}, "start_unix_ms"))
		require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{}))
		leader.schedules = leader.SnapshotSchedules()[sharding.GlobalGroup]
		leader.startTerm()
		leader.advanceToMinute(300)
		require.Equal(t, importedID, leader.addLesson(600), "an unchanged import keeps the ID, also of a moved lesson")

		require.NoError(t, leader.updateLesson(&clusterpb.Schedule{LessonId: importedID, Title: "Another class"}, "title"))
		require.NoError(t, leader.deleteLessons(&clusterpb.Schedule{}))
		require.NotEqual(t, importedID, leader.addLesson(600))
		leader.advanceToMinute(721)
		require.Zero(t, leader.SnapshotSchedules().CountAll())
	}
}

func TestScheduleAdoptsRevivedLessonOnlyAfterItsMembersReturn(t *testing.T) {
	lessonID := getUnixMs(-2)
	for expectedID, laterHead := range map[int64]*clusterpb.RosterHeadRecord{
		lessonID:     {LessonId: lessonID},
		getUnixMs(0): {LessonId: lessonID, Revived: true, EmptySinceUnixMs: getUnixMs(0)},
	} {
		leader := newTestLeader(t, 2)
		leader.createMeeting("math", 2)
		leader.advanceToMinute(0)
		leader.SetRosterHeads(map[string]*clusterpb.RosterHeadRecord{"math": {LessonId: lessonID, Revived: true}}, func() {})
		request := &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{StartUnixMs: getUnixMs(0), DeclaredSize: 3, OriginZone: "north"}}
		require.ErrorIs(t, leader.commitScheduleRequest(request), core.ErrOverloaded)
		require.Empty(t, leader.listSchedules())
		require.Equal(t, getUnixMs(60), leader.addLesson(60), "a schedule that adopts nothing does not wait")
		leader.SetRosterHeads(map[string]*clusterpb.RosterHeadRecord{"math": laterHead}, func() {})
		require.Equal(t, expectedID, leader.addLesson(0))
	}
}
