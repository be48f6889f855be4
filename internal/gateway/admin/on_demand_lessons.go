package admin

import (
	"cmp"
	"context"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// GetOnDemandLesson returns the active lesson that EnsureOnDemandLesson has added to meetingID.
func (c *Client) GetOnDemandLesson(ctx context.Context, meetingID string) (Schedule, error) {
	record, err := callLeader(ctx, c.leader.GetSchedule, &clusterpb.GetScheduleRequest{MeetingId: meetingID, OnDemand: true})
	if err != nil {
		return Schedule{}, err
	}
	return restoreSchedules(record)[0], nil
}

// EnsureOnDemandLesson returns the meeting's active on-demand lesson without a write, or else adds schedule, which has OnDemand.
func (c *Client) EnsureOnDemandLesson(ctx context.Context, caller *auth.Caller, schedule Schedule) (Schedule, error) {
	if err := cmp.Or(schedule.validate(true), c.checkRecordPolicy(schedule.Policy)); err != nil {
		return Schedule{}, RejectInput(err)
	}
	if active, err := c.GetOnDemandLesson(ctx, schedule.MeetingID); !HasErrorCode(err, CodeNotFound) {
		return active, err
	}
	request := &clusterpb.SetScheduleRequest{Schedule: convertSchedule(caller, schedule), EnsureOnDemand: true}
	stored, err := c.sendSchedules(ctx, caller, request, describeChange("set_schedule", schedule))
	if err != nil {
		return Schedule{}, err
	}
	return stored[0], nil
}
