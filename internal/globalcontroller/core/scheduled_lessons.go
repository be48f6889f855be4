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
	if schedule := l.schedules.findNearest(meetingID); schedule != nil {
		return &clusterpb.ScheduledLesson{StartUnixMs: schedule.StartUnixMs, Policy: schedule.Policy, PreviousStartUnixMs: l.schedules.findPreviousStart(schedule)}
	}
	return nil
}

// findPreviousStart returns the start of the same meeting's schedule before schedule, which may be nil, or zero.
func (b *scheduleBook) findPreviousStart(schedule *clusterpb.Schedule) int64 {
	list := b.byMeetingID[schedule.GetMeetingId()]
	if index := list.findIndex(schedule.GetStartUnixMs()); index > 0 {
		return list[index-1].StartUnixMs
	}
	return 0
}

// hasStaleLesson reports whether the newest assignment of target, which may be nil, lacks the nearest schedule.
func (l *Leader) hasStaleLesson(target *meeting) bool {
	if target == nil || target.isEnding || target.isDirty {
		return false
	}
	written, nearest := cmp.Or(target.inFlight, target.committed).GetScheduledLesson(), l.schedules.findNearest(target.id)
	return written.GetStartUnixMs() != nearest.GetStartUnixMs() || written.GetPreviousStartUnixMs() != l.schedules.findPreviousStart(nearest) ||
		written.GetPolicy() != nearest.GetPolicy() && !proto.Equal(written.GetPolicy(), nearest.GetPolicy())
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
