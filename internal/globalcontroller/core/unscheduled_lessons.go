package core

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// A schedule adopts a running unscheduled lesson by taking its ID. A key cannot change while its assignment exists, so that
// lesson stays under the meeting ID until then. The assignment stores the ID first, and the schedule's write alone decides.

// findUnscheduled returns the assignment with the key meetingID, or nil if it is absent or a schedule has adopted it.
func (l *Leader) findUnscheduled(meetingID string) *meeting {
	target := l.findMeeting(meetingID)
	if target == nil || target.isEnding || timetable.IsJoinable(l.schedules.FindByID(meetingID, target.unscheduledLessonID)) {
		return nil
	}
	return target
}

// hasUnscheduledMembers returns Assignment.has_unscheduled_members for target.
func (l *Leader) hasUnscheduledMembers(target *meeting) bool {
	meetingID, lessonID := lesson.ParseKey(target.id)
	return lessonID != 0 && l.findUnscheduled(meetingID).isRunning()
}

// getUnscheduledEnd returns Assignment.unscheduled_until_unix_ms for target.
func (l *Leader) getUnscheduledEnd(target *meeting) int64 {
	meetingID, _ := lesson.ParseKey(target.id)
	unscheduled := l.findUnscheduled(meetingID)
	if target != unscheduled && !l.hasUnscheduledMembers(target) || l.schedules.SelectIndex(meetingID).FindNext(meetingID, 0) == nil {
		return 0
	}
	return l.schedules.computeUnscheduledEnd(unscheduled)
}

// getAssignmentKey returns the key under which a lesson runs, or would run.
func (l *Leader) getAssignmentKey(meetingID string, lessonID int64) string {
	if target := l.findMeeting(meetingID); target != nil && target.unscheduledLessonID == lessonID {
		return meetingID
	}
	return lesson.FormatKey(meetingID, lessonID)
}

// keepsUnscheduled reports whether unscheduled is open now if it has members.
func (x *scheduleIndex) keepsUnscheduled(unscheduled *meeting) bool {
	return x.wallTime.UnixMilli() < x.computeUnscheduledEnd(unscheduled)
}

// computeUnscheduledEnd is lesson.ComputeUnscheduledEnd for the committed schedules.
func (x *scheduleIndex) computeUnscheduledEnd(unscheduled *meeting) int64 {
	index := x.SelectIndex(unscheduled.id)
	for next := index.FindNext(unscheduled.id, 0); next != nil; next = index.FindNext(unscheduled.id, next.StartUnixMs) {
		if !lesson.IsEarlierPeriod(next.StartUnixMs, next.EndUnixMs, unscheduled.unscheduledLessonID) {
			return lesson.ComputeUnscheduledEnd(next.StartUnixMs)
		}
	}
	return math.MaxInt64
}

// findAdoptedID returns the ID of the unscheduled lesson with members that the new schedule adopts, or zero.
// Among the schedules of one batch, the one that starts nearest to that lesson's beginning does.
// It fails while that lesson is in lesson.PhaseRevived, which lasts until a member returns or all have expired.
func (l *Leader) findAdoptedID(wallTime time.Time, schedule *clusterpb.Schedule, batch []*clusterpb.Schedule) (int64, error) {
	target := l.findUnscheduled(schedule.MeetingId)
	if target == nil || !target.phase.HasMembers() || !l.schedules.keepsUnscheduled(target) {
		return 0, nil
	}
	lessonID := target.unscheduledLessonID
	canAdopt := func(candidate *clusterpb.Schedule) bool {
		return candidate.MeetingId == target.id && lesson.CanAdopt(candidate.StartUnixMs, candidate.EndUnixMs, lessonID, wallTime.UnixMilli())
	}
	getDistance := func(candidate *clusterpb.Schedule) int64 {
		return max(candidate.StartUnixMs-lessonID, lessonID-candidate.StartUnixMs)
	}
	isNearer := func(other *clusterpb.Schedule) bool {
		return canAdopt(other) && getDistance(other) < getDistance(schedule)
	}
	if !canAdopt(schedule) || slices.ContainsFunc(batch, isNearer) {
		return 0, nil
	}
	if target.phase == lesson.PhaseRevived {
		return 0, fmt.Errorf("%w: a restore of the store has revived a lesson of %q, whose members must first return or expire", ErrOverloaded, target.id)
	}
	return lessonID, nil
}
