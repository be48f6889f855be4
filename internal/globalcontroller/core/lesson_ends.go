package core

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// A lesson ends in a commit of its roster. Where an answer depends on that, the leader reads the roster's head first.

func getLessonStatus(schedule *clusterpb.Schedule) lesson.Status {
	return lesson.Status{IsOnDemand: schedule.OnDemand != nil, IsDeleted: !timetable.IsListed(schedule), IsRemoved: !timetable.IsJoinable(schedule)}
}

// findOwnSchedule returns the joinable schedule of target, or nil.
func (l *Leader) findOwnSchedule(target *meeting) *clusterpb.Schedule {
	meetingID, _ := lesson.ParseKey(target.id)
	if stored := l.schedules.FindByID(meetingID, target.getLessonID()); timetable.IsJoinable(stored) {
		return stored
	}
	return nil
}

// ListTerminableKeys returns the assignments of the meetings of keys whose lessons cannot restart after an end.
// The caller reads their stored heads and calls SetRosterHeads.
func (l *Leader) ListTerminableKeys(keys ...string) (terminableKeys []string) {
	for _, key := range keys {
		meetingID, _ := lesson.ParseKey(key)
		for _, target := range l.listLessonMeetings(meetingID) {
			if stored := l.findOwnSchedule(target); stored != nil && getLessonStatus(stored).IsOver(lesson.PhaseClosed) && l.isWritable(meetingID) {
				terminableKeys = append(terminableKeys, target.id)
			}
		}
	}
	return terminableKeys
}

// isLessonOver is lesson.Status.IsOver at the last SetRosterHeads.
func (l *Leader) isLessonOver(schedule *clusterpb.Schedule) bool {
	phase := lesson.PhaseUnstarted
	if target := l.findLessonMeeting(schedule); target != nil {
		phase = target.phase
	}
	return getLessonStatus(schedule).IsOver(phase)
}

// findUnrecordedEnd returns the schedule of target if it is listed although its lesson is over, or nil.
// It must be deleted before the roster, which has the only record of that end.
func (l *Leader) findUnrecordedEnd(target *meeting) *clusterpb.Schedule {
	if stored := l.findOwnSchedule(target); timetable.IsListed(stored) && l.isLessonOver(stored) {
		return stored
	}
	return nil
}

// isKeptOnlyForLobby reports whether schedule, which may be nil, is deleted and stays joinable only so that students wait for a teacher.
func (l *Leader) isKeptOnlyForLobby(schedule *clusterpb.Schedule) bool {
	return schedule != nil && !timetable.IsListed(schedule) && l.isLessonOver(schedule) && l.isScheduleInUse(schedule) && !l.findLessonMeeting(schedule).isRunning()
}
