package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// Tokens name a lesson by its ID, so the ID of a deleted lesson returns only with that lesson (journal/bugs/cancelled-links-enter-other-class.md).

var errAwaitingImport = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the meeting's schedules were deleted, and the open lesson has not been imported again yet"}

// buildTombstone returns the change that leaves of stored only what reserves its ID and what findRestorable needs.
func buildTombstone(stored *clusterpb.Schedule, wallTime time.Time) ScheduleChange {
	tombstone := &clusterpb.Schedule{
		MeetingId: stored.MeetingId, LessonId: stored.LessonId, StartUnixMs: stored.StartUnixMs, CallerPrefix: stored.CallerPrefix,
		State: clusterpb.ScheduleState_SCHEDULE_STATE_TOMBSTONE, IsRestorable: stored.IsRestorable, DeletionUnixMs: stored.DeletionUnixMs,
	}
	if stored.IsRestorable {
		tombstone.Title, tombstone.EndUnixMs, tombstone.DeclaredSize, tombstone.OnDemand = stored.Title, stored.EndUnixMs, stored.DeclaredSize, stored.OnDemand
	}
	return ScheduleChange{Schedule: tombstone, IsRemoved: timetable.ComputeExpiry(tombstone) < wallTime.UnixMilli()}
}

// findRestorable returns the last deleted of the lessons that the new schedule imports again, or nil.
// A class that is present is recognized by its title alone, because a new ID would split it.
func (l *Leader) findRestorable(schedule *clusterpb.Schedule) (restorable *clusterpb.Schedule) {
	isSameLesson := func(deleted *clusterpb.Schedule) bool {
		return deleted.GetIsRestorable() && deleted.Title == schedule.Title &&
			(deleted.EndUnixMs == schedule.EndUnixMs && deleted.DeclaredSize == schedule.DeclaredSize || l.findLessonMeeting(deleted).isRunning())
	}
	index := l.schedules.SelectIndex(schedule.MeetingId)
	if deleted := index.FindByStart(schedule.MeetingId, schedule.StartUnixMs); isSameLesson(deleted) {
		return deleted
	}
	for tombstone := range index.ScanTombstones(schedule.MeetingId, schedule.StartUnixMs, schedule.StartUnixMs+1) {
		if isSameLesson(tombstone) && tombstone.DeletionUnixMs >= restorable.GetDeletionUnixMs() {
			restorable = tombstone
		}
	}
	return restorable
}

// isAwaitingImport returns Assignment.awaits_import. Another lesson at the same start shows that the import has changed this one.
// An adopted lesson waits only for lesson.CancellationTimeout, because the unscheduled lessons need its key.
func (l *Leader) isAwaitingImport(target *meeting) bool {
	meetingID, _ := lesson.ParseKey(target.id)
	stored := l.schedules.FindByID(meetingID, target.getLessonID())
	return stored.GetIsRestorable() && (target.id != meetingID || l.schedules.isRecentDeletion(stored)) &&
		l.schedules.SelectIndex(meetingID).FindByStart(meetingID, stored.StartUnixMs) == nil
}

// isRecentDeletion reports whether deleted is restorable and younger than lesson.CancellationTimeout.
func (x *scheduleIndex) isRecentDeletion(deleted *clusterpb.Schedule) bool {
	// Another leader's clock may have been ahead.
	return deleted.IsRestorable && x.wallTime.Sub(time.UnixMilli(deleted.DeletionUnixMs)).Abs() < lesson.CancellationTimeout
}

// listRecentDeletions returns the tombstones with isRecentDeletion, in order of their start, that could change the result of findCurrent.
func (x *scheduleIndex) listRecentDeletions(meetingID string) (deletions []*clusterpb.Schedule) {
	unixMs, index := x.wallTime.UnixMilli(), x.SelectIndex(meetingID)
	fromUnixMs, untilUnixMs := index.FindPrevious(meetingID, unixMs+1).GetStartUnixMs()+1, cmp.Or(index.FindNext(meetingID, unixMs).GetStartUnixMs(), math.MaxInt64)
	for tombstone := range index.ScanTombstones(meetingID, fromUnixMs, untilUnixMs) {
		if x.isRecentDeletion(tombstone) {
			if deletions = append(deletions, tombstone); tombstone.StartUnixMs > unixMs {
				break
			}
		}
	}
	return deletions
}

// isOpenLessonAwaitingImport returns Assignment.open_lesson_awaits_import for the meeting of key: one of
// listRecentDeletions would be open, and a join without a lesson ID would enter or start another lesson instead.
func (l *Leader) isOpenLessonAwaitingImport(key string) bool {
	meetingID, _ := lesson.ParseKey(key)
	deletions := l.schedules.listRecentDeletions(meetingID)
	if len(deletions) == 0 {
		return false
	}
	unixMs, index := l.schedules.wallTime.UnixMilli(), l.schedules.SelectIndex(meetingID)
	previous, next := index.FindPrevious(meetingID, unixMs+1), index.FindNext(meetingID, unixMs)
	if unscheduled := l.findUnscheduled(meetingID); unscheduled.isRunning() && l.schedules.keepsUnscheduled(unscheduled) {
		// The deletion has recorded the ID of an unscheduled lesson that was running then.
		beginUnixMs := unscheduled.unscheduledLessonID
		return beginUnixMs != 0 && slices.ContainsFunc(deletions, func(deleted *clusterpb.Schedule) bool {
			return beginUnixMs < deleted.DeletionUnixMs && !lesson.IsEarlierPeriod(deleted.StartUnixMs, deleted.EndUnixMs, beginUnixMs) &&
				unixMs >= lesson.ComputeUnscheduledEnd(deleted.StartUnixMs)
		})
	}
	openID := lesson.Resolve(lesson.DecodeAll(describeLessons(0, append(deletions, previous, next)...)), unixMs)
	return openID != previous.GetLessonId() && openID != next.GetLessonId()
}

// isRestartAwaitingImport reports whether the open lesson has ended and has isRecentDeletion. After its import, a teacher
// restarts it, instead of starting an unscheduled one.
func (l *Leader) isRestartAwaitingImport(meetingID string) bool {
	current, _ := l.schedules.findCurrent(meetingID)
	return l.isKeptOnlyForLobby(current) && l.schedules.isRecentDeletion(current)
}
