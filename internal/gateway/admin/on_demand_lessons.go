package admin

import (
	"cmp"
	"context"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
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

// EnsureOnDemandLesson returns the meeting's active on-demand lesson or else adds schedule, which has OnDemand.
// The lesson's recordings get metadata as their default. A repetition writes that while the lesson does not run, because the first call may have failed.
func (c *Client) EnsureOnDemandLesson(ctx context.Context, caller *auth.Caller, schedule Schedule, metadata map[string]string) (Schedule, error) {
	if err := cmp.Or(schedule.validate(true), c.checkRecordPolicy(schedule.Policy)); err != nil {
		return Schedule{}, RejectInput(err)
	}
	update := eventdb.RecordingUpdate{Metadata: metadata}
	if err := CheckMetadataSize(eventdb.Recording{Metadata: map[string]string{}}, update); err != nil {
		return Schedule{}, err
	}
	active, err := c.GetOnDemandLesson(ctx, schedule.MeetingID)
	if HasErrorCode(err, CodeNotFound) {
		var stored []Schedule
		request := &clusterpb.SetScheduleRequest{Schedule: convertSchedule(caller, schedule), EnsureOnDemand: true}
		if stored, err = c.sendSchedules(ctx, caller, request, describeChange("set_schedule", schedule)); err == nil {
			active.Schedule = stored[0]
		}
	}
	if err == nil && active.assignment == nil && len(update.Metadata) > 0 {
		command := eventdb.RecordingCommand{Update: &update, CoversLesson: true, IsDefault: true}
		event := command.BuildEvent(&eventdb.Recording{MeetingID: active.MeetingID, LessonID: active.LessonID}, time.Now())
		err = callStore(ctx, func(ctx context.Context) error { return c.outbox.AddChanges(ctx, []events.StoredEvent{event}) })
	}
	return active.Schedule, err
}
