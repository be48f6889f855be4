package admin

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// maxYear is the last one that RFC 3339 can express.
const maxYear = 9999

// Schedule announces a lesson, which MeetingID and StartTime identify. Capacity is reserved, and overflow zones are started, before it begins.
type Schedule struct {
	MeetingID    string    `json:"meeting_id"`
	StartTime    time.Time `json:"start_time"`
	DeclaredSize uint32    `json:"declared_size"`
	// Zone is the home zone in which the meeting is expected.
	Zone   string                 `json:"zone"`
	Policy signaling.LessonPolicy `json:"policy,omitzero"`
}

func (s *Schedule) validate() error {
	if s.StartTime.IsZero() {
		return errors.New("start_time is missing")
	}
	if year := s.StartTime.UTC().Year(); year > maxYear {
		return fmt.Errorf("start_time is in the year %d in UTC; expected at most %d", year, maxYear)
	}
	if _, err := s.StartTime.MarshalText(); err != nil {
		return fmt.Errorf("start_time: %w", err)
	}
	if err := auth.ValidateID("meeting ID", s.MeetingID); err != nil {
		return err
	}
	return lesson.ValidatePolicy(s.Policy)
}

func (s Schedule) getPageToken() string {
	return strconv.FormatInt(s.StartTime.UnixMilli(), 10) + "." + s.MeetingID
}

// SetSchedules stores schedules. Each replaces an earlier one of the same meeting and start. If one is invalid, none is stored.
func (c *Client) SetSchedules(ctx context.Context, caller *auth.Caller, schedules ...Schedule) error {
	if len(schedules) == 0 || len(schedules) > MaxPageSize {
		return RejectInput(fmt.Errorf("schedules has %d entries; expected 1 to %d", len(schedules), MaxPageSize))
	}
	request, changes, indexes := &clusterpb.SetScheduleRequest{}, []Change{}, map[string]int{}
	for index, schedule := range schedules {
		err := schedule.validate()
		if firstIndex, isRepeated := indexes[schedule.getPageToken()]; isRepeated {
			err = fmt.Errorf("it repeats the meeting_id and start_time of schedules[%d]", firstIndex)
		}
		if err != nil && len(schedules) > 1 {
			err = fmt.Errorf("schedules[%d]: %w", index, err)
		}
		if err != nil {
			return RejectInput(err)
		}
		indexes[schedule.getPageToken()] = index
		request.Schedules = append(request.Schedules, &clusterpb.Schedule{
			MeetingId: schedule.MeetingID, StartUnixMs: schedule.StartTime.UnixMilli(), DeclaredSize: schedule.DeclaredSize,
			OriginZone: schedule.Zone, Policy: lesson.ConvertPolicy(schedule.Policy), CallerPrefix: caller.MeetingIDPrefix,
		})
		changes = append(changes, Change{MeetingID: schedule.MeetingID, Action: "set_schedule:" + schedule.StartTime.UTC().Format(time.RFC3339)})
	}
	return c.sendSchedules(ctx, caller, request, changes...)
}

// DeleteSchedules removes the schedule of a meeting at startTime, if there is one, or with a zero startTime all its schedules.
func (c *Client) DeleteSchedules(ctx context.Context, caller *auth.Caller, meetingID string, startTime time.Time) error {
	if err := auth.ValidateID("meeting ID", meetingID); err != nil {
		return RejectInput(err)
	}
	request := &clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{MeetingId: meetingID}, Remove: true}
	change := Change{MeetingID: meetingID, Action: "delete_schedule"}
	if !startTime.IsZero() {
		// The leader reads zero as every start.
		request.Schedule.StartUnixMs = max(startTime.UnixMilli(), 1)
		change.Action += ":" + startTime.UTC().Format(time.RFC3339)
	}
	return c.sendSchedules(ctx, caller, request, change)
}

func (c *Client) sendSchedules(ctx context.Context, caller *auth.Caller, request *clusterpb.SetScheduleRequest, changes ...Change) error {
	if len(changes) > 1 {
		releaseSlot, err := c.importSlot.acquireSlot(ctx, caller)
		if err != nil {
			return err
		}
		defer releaseSlot()
	}
	return c.applyAudited(ctx, caller, func() error {
		// The leader takes a bounded number of writes at a time, also of one deletion.
		for deadline := time.Now().Add(CallTimeout); ; {
			err := callLeaderWithTicket(ctx, c.leader, c.leader.SetSchedule, request, &request.Ticket)
			if !hasErrorCode(err, signaling.CodeOverloaded) || time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
				return err
			}
		}
	}, changes...)
}

// restoreStartTime returns a time in UTC, unless only a western time zone can express it. Earlier releases stored such starts.
func restoreStartTime(unixMs int64) time.Time {
	startTime := time.UnixMilli(unixMs).UTC()
	if startTime.Year() > maxYear {
		return startTime.In(time.FixedZone("", -(24*60-1)*60))
	}
	return startTime
}

// ListSchedules returns the schedules in order of their start.
func (c *Client) ListSchedules(ctx context.Context, request PageRequest) (Page[Schedule], error) {
	return collectPage(request, func(token string, limit uint32) ([]Schedule, error) {
		selection := &clusterpb.ListSchedulesRequest{MeetingIdPrefix: request.MeetingIDPrefix, Limit: limit}
		if token != "" {
			start, meetingID, _ := strings.Cut(token, ".")
			startUnixMs, err := strconv.ParseInt(start, 10, 64)
			if err != nil || auth.ValidateID("", meetingID) != nil {
				return nil, errInvalidPageToken
			}
			selection.After = &clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: startUnixMs}
		}
		response, err := callLeader(ctx, c.leader.ListSchedules, selection)
		schedules := make([]Schedule, len(response.GetSchedules()))
		for index, stored := range response.GetSchedules() {
			schedules[index] = Schedule{stored.MeetingId, restoreStartTime(stored.StartUnixMs), stored.DeclaredSize, stored.OriginZone, lesson.RestorePolicy(stored.Policy)}
		}
		return schedules, err
	}, Schedule.getPageToken)
}
