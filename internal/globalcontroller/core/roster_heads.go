package core

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// ListRosterKeys returns the assignments on whose rosters the effect of request depends.
// Before SetSchedule, the caller reads their stored heads and calls SetRosterHeads.
func (l *Leader) ListRosterKeys(request *clusterpb.SetScheduleRequest) (keys []string) {
	if request.EnsureOnDemand {
		keys = l.ListTerminableKeys(request.Schedule.GetMeetingId())
	}
	for _, schedule := range append(slices.Clip(request.Schedules), request.Schedule) {
		for _, target := range l.listLessonMeetings(schedule.GetMeetingId()) {
			if request.Remove || schedule.LessonId == 0 && target == l.findUnscheduled(schedule.MeetingId) {
				keys = append(keys, target.id)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// SetRosterHeads takes the heads for ListRosterKeys or ListTerminableKeys. It calls handleCommit once each Assignment.unscheduled_lesson_id is stored.
func (l *Leader) SetRosterHeads(heads map[string]*clusterpb.RosterHeadRecord, handleCommit func()) {
	remainingCount := 1
	countCommit := func(*clusterpb.AssignmentResponse, error) {
		if remainingCount--; remainingCount == 0 {
			handleCommit()
		}
	}
	for key, head := range ordered.Entries(heads) {
		target := l.findMeeting(key)
		if target == nil {
			continue
		}
		target.hasStarted = head.LessonId != 0 || head.Ended
		target.phase = lesson.ComputePhase(head.LessonId, head.EmptySinceUnixMs == 0, head.LessonNumber, head.Stops.GetSession())
		if target.phase == lesson.PhaseAttended && head.Revived {
			target.phase = lesson.PhaseRevived
		}
		if stored := l.findUnrecordedEnd(target); stored != nil && l.schedules.pendingCounts[getLessonKey(stored)] == 0 && l.isWritable(key) {
			l.writeSchedule(l.buildDeletion(stored, l.schedules.wallTime), func() {})
		}
		if meetingID, _ := lesson.ParseKey(key); target != l.findUnscheduled(meetingID) || l.isAwaitingImport(target) {
			continue
		}
		if target.unscheduledLessonID != head.LessonId {
			target.unscheduledLessonID = head.LessonId
			l.commitMeeting(target, nil)
		}
		remainingCount++
		target.replyWhenCommitted(countCommit)
	}
	countCommit(nil, nil)
}
