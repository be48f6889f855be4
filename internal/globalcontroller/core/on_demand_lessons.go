package core

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// onDemandJoinTimeout is how long an on-demand lesson is active without an assignment. Its creator may still be testing devices.
const onDemandJoinTimeout = 15 * time.Minute

var errNoOnDemandLesson = fmt.Errorf("%w: the meeting has not been created, or has ended", ErrNotFound)

// GetOnDemandLesson returns the active on-demand lesson of meetingID, which must not be modified.
// It depends on the heads for ListTerminableKeys.
func (l *Leader) GetOnDemandLesson(meetingID string) (*clusterpb.Schedule, error) {
	minStartUnixMs := l.schedules.wallTime.Add(-onDemandJoinTimeout).UnixMilli()
	for schedule := range l.schedules.ScanListed(&clusterpb.ListSchedulesRequest{MeetingId: meetingID}) {
		switch target := l.findLessonMeeting(schedule); {
		case schedule.OnDemand == nil || l.isLessonOver(schedule):
		case target != nil && !l.isWritable(meetingID):
			return nil, ErrShardUnavailable
		case schedule.StartUnixMs > minStartUnixMs || target != nil && target.phase != lesson.PhaseTimedOut:
			return schedule, nil
		}
	}
	return nil, cmp.Or(l.RequireLoaded(meetingID), errNoOnDemandLesson)
}

// GetOnDemandLessons answers the RPC of that name.
func (l *Leader) GetOnDemandLessons(request *clusterpb.GetOnDemandLessonsRequest) *clusterpb.GetOnDemandLessonsResponse {
	response := &clusterpb.GetOnDemandLessonsResponse{}
	for _, meetingID := range request.MeetingIds {
		schedule, err := l.GetOnDemandLesson(meetingID)
		lookup := &clusterpb.OnDemandLookup{Schedule: schedule, ShardUnavailable: errors.Is(err, ErrShardUnavailable)}
		if err == nil {
			if target := l.findLessonMeeting(schedule); target != nil && target.committed != nil {
				lookup.Assignment = &clusterpb.Assignment{MeetingId: target.committed.MeetingId, Owner: target.committed.Owner}
			}
		}
		response.Lookups = append(response.Lookups, lookup)
	}
	return response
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
