package core

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// maxLessonUpdatesPerScan spreads the writes for meetings whose nearest schedule changes at the same time.
const maxLessonUpdatesPerScan = 200

// buildScheduledLesson returns the value for the meeting's assignment, which spares its first join a read of the store.
func (l *Leader) buildScheduledLesson(meetingID string) *clusterpb.ScheduledLesson {
	previous, nearest, next := l.schedules.findAdjacent(meetingID)
	lesson := describeSchedule(nearest)
	if lesson != nil {
		lesson.PreviousStartUnixMs, lesson.Previous, lesson.Next = previous.GetStartUnixMs(), describeSchedule(previous), describeSchedule(next)
	}
	return lesson
}

// describeSchedule returns the fields of schedule that its owner needs, or nil for nil.
func describeSchedule(schedule *clusterpb.Schedule) *clusterpb.ScheduledLesson {
	if schedule == nil {
		return nil
	}
	return &clusterpb.ScheduledLesson{StartUnixMs: schedule.StartUnixMs, Policy: schedule.Policy, AddedUnixMs: schedule.AddedUnixMs}
}

// isSameSchedule reports whether written is what describeSchedule returns for schedule. Both may be nil.
func isSameSchedule(written *clusterpb.ScheduledLesson, schedule *clusterpb.Schedule) bool {
	return written.GetStartUnixMs() == schedule.GetStartUnixMs() && (written.GetPolicy() == schedule.GetPolicy() || proto.Equal(written.GetPolicy(), schedule.GetPolicy()))
}

// findAdjacent returns the meeting's nearest schedule and its neighbors. Each may be nil.
func (x *scheduleIndex) findAdjacent(meetingID string) (previous, nearest, next *clusterpb.Schedule) {
	unixMs := x.wallTime.UnixMilli()
	previous, nearest = x.FindPrevious(meetingID, unixMs), x.FindNext(meetingID, unixMs-1)
	if nearest == nil || previous != nil && unixMs-previous.StartUnixMs < nearest.StartUnixMs-unixMs {
		nearest = previous
	}
	if nearest == nil {
		return nil, nil, nil
	}
	return x.FindPrevious(meetingID, nearest.StartUnixMs), nearest, x.FindNext(meetingID, nearest.StartUnixMs)
}

// hasStaleLesson reports whether the newest assignment of target, which may be nil, lacks the nearest schedule or a neighbor.
func (l *Leader) hasStaleLesson(target *meeting) bool {
	if target == nil || target.isEnding || target.isDirty {
		return false
	}
	written := cmp.Or(target.inFlight, target.committed).GetScheduledLesson()
	previous, nearest, next := l.schedules.findAdjacent(target.id)
	return written.GetPreviousStartUnixMs() != previous.GetStartUnixMs() ||
		!isSameSchedule(written, nearest) || !isSameSchedule(written.GetPrevious(), previous) || !isSameSchedule(written.GetNext(), next)
}

func (l *Leader) updateScheduledLesson(meetingID string) {
	if target := l.meetings[meetingID]; l.hasStaleLesson(target) {
		l.commitMeeting(target, nil)
	}
}

// updateScheduledLessons follows the wall clock, and completes the updates of an earlier leader.
func (l *Leader) updateScheduledLessons() {
	var staleIDs []string
	for meetingID, target := range l.meetings {
		if l.hasStaleLesson(target) {
			staleIDs = append(staleIDs, meetingID)
		}
	}
	slices.Sort(staleIDs)
	for _, meetingID := range staleIDs[:min(len(staleIDs), maxLessonUpdatesPerScan)] {
		l.updateScheduledLesson(meetingID)
	}
}
