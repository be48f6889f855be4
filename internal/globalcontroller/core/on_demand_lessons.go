package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// onDemandJoinTimeout is how long an on-demand lesson is active without an assignment. Its creator may still be testing devices.
const onDemandJoinTimeout = 15 * time.Minute

var errNoOnDemandLesson = fmt.Errorf("%w: the meeting has not been created, or has ended", ErrNotFound)

// GetOnDemandLesson returns the active on-demand lesson of meetingID, which must not be modified.
func (l *Leader) GetOnDemandLesson(meetingID string) (*clusterpb.Schedule, error) {
	minStartUnixMs := l.schedules.wallTime.Add(-onDemandJoinTimeout).UnixMilli()
	for schedule := range l.schedules.ScanListed(&clusterpb.ListSchedulesRequest{MeetingId: meetingID}) {
		if schedule.OnDemand != nil && (schedule.StartUnixMs > minStartUnixMs || l.findLessonMeeting(schedule) != nil) {
			return schedule, nil
		}
	}
	return nil, cmp.Or(l.RequireLoaded(meetingID), errNoOnDemandLesson)
}

// planOnDemandLesson implements SetScheduleRequest.ensure_on_demand. Concurrent requests get one lesson.
func (l *Leader) planOnDemandLesson(wallTime time.Time, request *clusterpb.SetScheduleRequest) ([]ScheduleChange, error) {
	meetingID := request.Schedule.GetMeetingId()
	for lessonKey := range l.schedules.pendingCounts {
		if pendingMeetingID, _ := lesson.ParseKey(lessonKey); pendingMeetingID == meetingID {
			return nil, fmt.Errorf("%w: a schedule of the meeting is being written", ErrOverloaded)
		}
	}
	if active, err := l.GetOnDemandLesson(meetingID); err == nil {
		request.Schedules = []*clusterpb.Schedule{active}
		return nil, nil
	}
	var deletions []ScheduleChange
	for schedule := range l.schedules.ScanListed(&clusterpb.ListSchedulesRequest{MeetingId: meetingID}) {
		if schedule.OnDemand != nil {
			deletions = append(deletions, l.buildDeletion(schedule, wallTime))
		}
	}
	additions, err := l.planScheduleWrites(wallTime, request)
	return append(deletions, additions...), err
}
