package admin

import (
	"context"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// Schedule announces a meeting, so that capacity is reserved, and overflow zones are started, before it begins.
type Schedule struct {
	MeetingID    string    `json:"meeting_id"`
	StartTime    time.Time `json:"start_time"`
	DeclaredSize uint32    `json:"declared_size"`
	// Zone is the home zone in which the meeting is expected.
	Zone string `json:"zone"`
}

// SetSchedule stores schedule, and replaces an earlier one of the same meeting.
func (c *Client) SetSchedule(ctx context.Context, schedule Schedule) error {
	if schedule.StartTime.IsZero() {
		return RejectInput(errors.New("start_time is missing"))
	}
	return c.sendSchedule(ctx, &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{
		MeetingId: schedule.MeetingID, StartUnixMs: schedule.StartTime.UnixMilli(), DeclaredSize: schedule.DeclaredSize, OriginZone: schedule.Zone,
	}})
}

// DeleteSchedule removes the schedule of a meeting, if there is one.
func (c *Client) DeleteSchedule(ctx context.Context, meetingID string) error {
	return c.sendSchedule(ctx, &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{MeetingId: meetingID}, Remove: true})
}

func (c *Client) sendSchedule(ctx context.Context, request *clusterpb.SetScheduleRequest) error {
	if err := auth.ValidateID("meeting ID", request.Schedule.MeetingId); err != nil {
		return RejectInput(err)
	}
	_, err := CallLeader(ctx, c.leader.SetSchedule, request)
	return err
}

// ListSchedules returns the schedules in order of their start.
func (c *Client) ListSchedules(ctx context.Context) ([]Schedule, error) {
	response, err := CallLeader(ctx, c.leader.ListSchedules, &clusterpb.ListSchedulesRequest{})
	schedules := make([]Schedule, len(response.GetSchedules()))
	for index, stored := range response.GetSchedules() {
		schedules[index] = Schedule{stored.MeetingId, time.UnixMilli(stored.StartUnixMs).UTC(), stored.DeclaredSize, stored.OriginZone}
	}
	return schedules, err
}
