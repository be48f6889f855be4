package core

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// Tokens name a lesson by its ID, so the ID of a deleted lesson returns only with that lesson (journal/bugs/cancelled-links-enter-other-class.md).

// buildTombstone returns the change that leaves of stored only what reserves its ID and what findRestorable needs.
func buildTombstone(stored *clusterpb.Schedule, wallTime time.Time) ScheduleChange {
	tombstone := &clusterpb.Schedule{
		MeetingId: stored.MeetingId, LessonId: stored.LessonId, StartUnixMs: stored.StartUnixMs, CallerPrefix: stored.CallerPrefix,
		State: clusterpb.ScheduleState_SCHEDULE_STATE_TOMBSTONE, IsRestorable: stored.IsRestorable,
	}
	if stored.IsRestorable {
		tombstone.Title, tombstone.EndUnixMs, tombstone.DeclaredSize, tombstone.OnDemand = stored.Title, stored.EndUnixMs, stored.DeclaredSize, stored.OnDemand
	}
	return ScheduleChange{Schedule: tombstone, IsRemoved: timetable.ComputeExpiry(tombstone) < wallTime.UnixMilli()}
}

// findRestorable returns the deleted lesson that the new schedule imports again, or nil.
// A class that is present is recognized by its title alone, because a new ID would split it.
func (l *Leader) findRestorable(schedule *clusterpb.Schedule) *clusterpb.Schedule {
	isSameLesson := func(deleted *clusterpb.Schedule) bool {
		return deleted.GetIsRestorable() && deleted.Title == schedule.Title &&
			(deleted.EndUnixMs == schedule.EndUnixMs && deleted.DeclaredSize == schedule.DeclaredSize || l.findLessonMeeting(deleted).isRunning())
	}
	index := l.schedules.SelectIndex(schedule.MeetingId)
	if deleted := index.FindByStart(schedule.MeetingId, schedule.StartUnixMs); isSameLesson(deleted) {
		return deleted
	}
	for tombstone := range index.ScanTombstones(schedule.MeetingId, schedule.StartUnixMs) {
		if isSameLesson(tombstone) {
			return tombstone
		}
	}
	return nil
}

// isAwaitingImport returns Assignment.awaits_import. Another lesson at the same start shows that the import has changed this one.
func (l *Leader) isAwaitingImport(target *meeting) bool {
	meetingID, lessonID := lesson.ParseKey(target.id)
	stored := l.schedules.FindByID(meetingID, lessonID)
	return stored.GetIsRestorable() && l.schedules.SelectIndex(meetingID).FindByStart(meetingID, stored.StartUnixMs) == nil
}
