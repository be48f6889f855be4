package admin

import (
	"cmp"
	"context"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

var (
	errNoOnDemandLesson = &signaling.Error{Code: CodeNotFound, Message: "the meeting has not been created, or has ended"}
	errShardUnavailable = &signaling.Error{Code: signaling.CodeUnavailable, Message: "a shard of the store is unavailable"}
)

// ActiveLesson is an on-demand lesson that has not ended.
type ActiveLesson struct {
	Schedule
	// assignment is nil if the lesson had none.
	assignment *clusterpb.Assignment
}

// GetOnDemandLesson returns the active lesson that EnsureOnDemandLesson has added to meetingID.
func (c *Client) GetOnDemandLesson(ctx context.Context, meetingID string) (ActiveLesson, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for {
		switch lookup, err := c.onDemand.lookUpMeeting(ctx, c.leader, meetingID); {
		case err != nil:
			return ActiveLesson{}, err
		case lookup.Schedule != nil:
			return ActiveLesson{restoreSchedules(lookup.Schedule)[0], lookup.Assignment}, nil
		case !lookup.ShardUnavailable:
			return ActiveLesson{}, errNoOnDemandLesson
		case !clock.Sleep(ctx, retryInterval):
			return ActiveLesson{}, errShardUnavailable
		}
	}
}

// DescribeActiveLesson is DescribeMeeting without a further lookup of the owner.
func (c *Client) DescribeActiveLesson(ctx context.Context, callerID string, active ActiveLesson) (*meeting.Description, error) {
	reply, err := c.callKnownOwner(ctx, active.assignment, active.MeetingID, active.LessonID, &meeting.Call{CallerID: callerID})
	return reply.Meeting, err
}

// EnsureOnDemandLesson returns the meeting's active on-demand lesson without a write, or else adds schedule, which has OnDemand.
func (c *Client) EnsureOnDemandLesson(ctx context.Context, caller *auth.Caller, schedule Schedule) (Schedule, error) {
	if err := cmp.Or(schedule.validate(true), c.checkRecordPolicy(schedule.Policy)); err != nil {
		return Schedule{}, RejectInput(err)
	}
	if active, err := c.GetOnDemandLesson(ctx, schedule.MeetingID); !HasErrorCode(err, CodeNotFound) {
		return active.Schedule, err
	}
	request := &clusterpb.SetScheduleRequest{Schedule: convertSchedule(caller, schedule), EnsureOnDemand: true}
	stored, err := c.sendSchedules(ctx, caller, request, describeChange("set_schedule", schedule))
	if err != nil {
		return Schedule{}, err
	}
	return stored[0], nil
}
