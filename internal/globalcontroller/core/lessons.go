package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// These limits spread the work for the meetings whose current lesson changes at the same time.
const (
	maxLessonChecksPerScan = 10_000
	maxLessonWritesPerScan = 200
)

// unixInterval is a half-open interval of Unix milliseconds.
type unixInterval struct{ from, until int64 }

func (l *Leader) addMeeting(added *meeting) {
	l.lastMeetingNumber++
	added.number, l.orderedMeetings = l.lastMeetingNumber, append(l.orderedMeetings, added)
	meetingID, _ := lesson.ParseKey(added.id)
	l.meetings[added.id], l.meetingsByMeetingID[meetingID] = added, append(l.meetingsByMeetingID[meetingID], added)
	l.updateOccupancy(added)
}

func (l *Leader) deleteMeeting(deleted *meeting) {
	meetingID, _ := lesson.ParseKey(deleted.id)
	delete(l.meetings, deleted.id)
	l.occupiedMeetings.Delete(deleted.id)
	l.setCommitted(deleted, nil)
	if len(l.orderedMeetings) > 2*len(l.meetings) {
		l.orderedMeetings = slices.DeleteFunc(l.orderedMeetings, func(target *meeting) bool { return l.meetings[target.id] != target })
	}
	l.meetingsByMeetingID[meetingID] = slices.DeleteFunc(l.meetingsByMeetingID[meetingID], func(other *meeting) bool { return other == deleted })
	if len(l.meetingsByMeetingID[meetingID]) == 0 {
		delete(l.meetingsByMeetingID, meetingID)
	}
}

// findCurrent returns the meeting's schedule that lesson.Resolve selects now, or nil, and an interval in which that result holds.
func (x *scheduleIndex) findCurrent(meetingID string) (*clusterpb.Schedule, unixInterval) {
	unixMs, index := x.wallTime.UnixMilli(), x.SelectIndex(meetingID)
	previous, next := index.FindPrevious(meetingID, unixMs+1), index.FindNext(meetingID, unixMs)
	switch {
	case previous == nil && next == nil:
		return nil, unixInterval{math.MinInt64, math.MaxInt64}
	case previous == nil:
		return next, unixInterval{math.MinInt64, next.StartUnixMs}
	case next == nil:
		return previous, unixInterval{previous.StartUnixMs, math.MaxInt64}
	}
	boundary := lesson.ComputeBoundary(previous.StartUnixMs, previous.EndUnixMs, next.StartUnixMs)
	if unixMs < boundary {
		return previous, unixInterval{previous.StartUnixMs, boundary}
	}
	return next, unixInterval{boundary, next.StartUnixMs}
}

// isLessonClosed reports whether the lesson with key is scheduled, but neither open nor due.
func (x *scheduleIndex) isLessonClosed(key string) bool {
	meetingID, lessonID := lesson.ParseKey(key)
	current, _ := x.findCurrent(meetingID)
	return lessonID != 0 && lessonID != current.GetLessonId() && x.findDue(key) == nil
}

// resolveLesson is ResolveMeeting for a request with resolve_lesson.
func (l *Leader) resolveLesson(now time.Duration, request *clusterpb.ResolveMeetingRequest, reply Reply) {
	key, err := l.selectLessonKey(request)
	switch {
	case err != nil:
		reply(nil, err)
	case request.LookupOnly:
		l.resolveKey(now, key, request, func(response *clusterpb.AssignmentResponse, err error) {
			for _, other := range l.listAssignedLessons(request.MeetingId) {
				if err == nil && other.id != key {
					response.OtherAssignments = append(response.OtherAssignments, other.committed)
				}
			}
			reply(response, err)
		})
	case request.LessonId == 0 && (l.isOpenLessonAwaitingImport(request.MeetingId) || request.IsTeacher && l.isRestartAwaitingImport(request.MeetingId)):
		reply(l.newRefusalResponse(now, errAwaitingImport), nil)
	default:
		l.resolveKey(now, key, request, reply)
	}
}

// listAssignedLessons returns the lessons of meetingID that have a committed assignment.
func (l *Leader) listAssignedLessons(meetingID string) []*meeting {
	return slices.DeleteFunc(slices.Clone(l.listLessonMeetings(meetingID)), func(target *meeting) bool { return target.committed == nil || target.isEnding })
}

// selectLessonKey implements the rules at ResolveMeetingRequest.lesson_id.
func (l *Leader) selectLessonKey(request *clusterpb.ResolveMeetingRequest) (string, error) {
	meetingID := request.MeetingId
	if request.LessonId != 0 {
		switch key := l.getAssignmentKey(meetingID, request.LessonId); {
		case l.findMeeting(key) != nil || timetable.IsJoinable(l.schedules.FindByID(meetingID, request.LessonId)):
			return key, nil
		case l.findUnscheduled(meetingID) != nil:
			return meetingID, nil
		}
		return "", newUnknownLessonError(request.LessonId)
	}
	current, _ := l.schedules.findCurrent(meetingID)
	key := l.getAssignmentKey(meetingID, current.GetLessonId())
	if unscheduled := l.findUnscheduled(meetingID); unscheduled.isRunning() && l.schedules.keepsUnscheduled(unscheduled) || request.IsTeacher && l.isKeptOnlyForLobby(current) {
		key = meetingID
	}
	if !request.LookupOnly || l.findMeeting(key).isRunning() {
		return key, nil
	}
	if assigned := l.listAssignedLessons(meetingID); len(assigned) > 0 {
		largest := slices.MaxFunc(assigned, func(a, b *meeting) int {
			return cmp.Compare(a.placement.GetMemberCount(), b.placement.GetMemberCount())
		})
		if target := l.findMeeting(key); largest.isRunning() || request.NeedsSession && (target == nil || target.isEnding) {
			return largest.id, nil
		}
	}
	return key, nil
}

// getLessonID returns the ID that the schedule of m has, if there is one.
func (m *meeting) getLessonID() int64 {
	_, lessonID := lesson.ParseKey(m.id)
	return cmp.Or(lessonID, m.unscheduledLessonID)
}

// buildLessons returns Assignment.lessons for target, which spares its joins a read of the store, and sets target.lessonsValidity.
func (l *Leader) buildLessons(target *meeting) []*clusterpb.Lesson {
	meetingID, _ := lesson.ParseKey(target.id)
	lessonID := target.getLessonID()
	current, validity := l.schedules.findCurrent(meetingID)
	if len(l.schedules.listRecentDeletions(meetingID)) > 0 || target.id == meetingID && l.isAwaitingImport(target) {
		// Each scan reevaluates isOpenLessonAwaitingImport and isAwaitingImport.
		validity = unixInterval{}
	}
	if target.lessonsValidity = validity; current == nil {
		return nil
	}
	var schedules []*clusterpb.Schedule
	index := l.schedules.SelectIndex(meetingID)
	for _, center := range []*clusterpb.Schedule{index.FindByID(meetingID, lessonID), current} {
		if timetable.IsJoinable(center) && !slices.Contains(schedules, center) {
			schedules = append(schedules, index.FindPrevious(meetingID, center.StartUnixMs), center, index.FindNext(meetingID, center.StartUnixMs))
		}
	}
	return describeLessons(lessonID, schedules...)
}

// describeLessons returns each of schedules that is not nil once, in order of their start. Only ownLessonID has its policy.
func describeLessons(ownLessonID int64, schedules ...*clusterpb.Schedule) (lessons []*clusterpb.Lesson) {
	for index, schedule := range schedules {
		if schedule == nil || slices.Contains(schedules[:index], schedule) {
			continue
		}
		described := &clusterpb.Lesson{Id: schedule.LessonId, Title: schedule.Title, StartUnixMs: schedule.StartUnixMs, EndUnixMs: schedule.EndUnixMs}
		status := getLessonStatus(schedule)
		described.IsOnDemand, described.IsDeleted = status.IsOnDemand, status.IsDeleted
		if schedule.LessonId == ownLessonID {
			described.Policy = schedule.Policy
		}
		lessons = append(lessons, described)
	}
	slices.SortFunc(lessons, func(a, b *clusterpb.Lesson) int { return cmp.Compare(a.StartUnixMs, b.StartUnixMs) })
	return lessons
}

// refreshLessons writes the assignment of target if its lessons are outdated, and reports whether it did.
func (l *Leader) refreshLessons(target *meeting) bool {
	isEqual := func(a, b *clusterpb.Lesson) bool { return proto.Equal(a, b) }
	newest := cmp.Or(target.inFlight, target.committed)
	if target.isEnding || target.isDirty || slices.EqualFunc(newest.Lessons, l.buildLessons(target), isEqual) &&
		newest.HasUnscheduledMembers == l.hasUnscheduledMembers(target) && newest.UnscheduledUntilUnixMs == l.getUnscheduledEnd(target) &&
		newest.AwaitsImport == l.isAwaitingImport(target) && newest.OpenLessonAwaitsImport == l.isOpenLessonAwaitingImport(target.id) {
		return false
	}
	l.commitMeeting(target, nil)
	return true
}

func (l *Leader) refreshMeetingLessons(meetingID string) {
	for _, target := range l.listLessonMeetings(meetingID) {
		l.refreshLessons(target)
	}
}

// refreshAssignedLessons follows the wall clock, and completes the updates of an earlier leader.
func (l *Leader) refreshAssignedLessons() {
	unixMs := l.schedules.wallTime.UnixMilli()
	checkCount, writeCount := 0, 0
	for _, target := range l.orderedMeetings {
		if checkCount == maxLessonChecksPerScan || writeCount == maxLessonWritesPerScan {
			return
		}
		if target.isEnding || unixMs >= target.lessonsValidity.from && unixMs < target.lessonsValidity.until {
			continue
		}
		if checkCount++; l.refreshLessons(target) {
			writeCount++
		}
	}
}
