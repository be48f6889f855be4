package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/fieldmaskpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// Schedule is one scheduled lesson. Its LessonID and its StartTime are each unique within the meeting.
type Schedule struct {
	MeetingID string `json:"meeting_id"`
	// The global leader chooses LessonID.
	LessonID     int64     `json:"lesson_id,omitzero"`
	Title        string    `json:"title,omitzero"`
	StartTime    time.Time `json:"start_time"`
	EndTime      time.Time `json:"end_time,omitzero"`
	DeclaredSize uint32    `json:"declared_size"`
	// Zone is the home zone in which the meeting is expected.
	Zone   string                 `json:"zone"`
	Policy signaling.LessonPolicy `json:"policy,omitzero"`
	// OnDemand is set if a learning platform has created the lesson.
	OnDemand *clusterpb.OnDemandLesson `json:"-"`
}

// recordPathsByField has the JSON fields of Schedule that have another name in clusterpb.Schedule.
var recordPathsByField = map[string]string{"start_time": "start_unix_ms", "end_time": "end_unix_ms", "zone": "origin_zone"}

// validate checks what does not depend on the stored schedule or the cluster file. The global leader checks the rest.
func (s *Schedule) validate(isStartRequired bool) error {
	if isStartRequired && s.StartTime.IsZero() {
		return errors.New("start_time is missing")
	}
	if _, err := s.StartTime.MarshalText(); err != nil {
		return fmt.Errorf("start_time: %w", err)
	}
	return cmp.Or(lesson.ValidateInterval(convertTime(s.StartTime), 0), auth.ValidateID("meeting ID", s.MeetingID), lesson.ValidateTitle(s.Title), lesson.ValidatePolicy(s.Policy))
}

func (s Schedule) getPageToken() string {
	return strconv.FormatInt(s.StartTime.UnixMilli(), 10) + "." + s.MeetingID
}

// convertTime returns Unix milliseconds that are zero only for the zero time, because the leader reads zero as absent.
func convertTime(value time.Time) int64 {
	if value.IsZero() {
		return 0
	}
	return max(value.UnixMilli(), 1)
}

func convertSchedule(caller *auth.Caller, schedule Schedule) *clusterpb.Schedule {
	return &clusterpb.Schedule{
		MeetingId: schedule.MeetingID, LessonId: schedule.LessonID, Title: schedule.Title, StartUnixMs: convertTime(schedule.StartTime), EndUnixMs: convertTime(schedule.EndTime),
		DeclaredSize: schedule.DeclaredSize, OriginZone: schedule.Zone, Policy: lesson.ConvertPolicy(schedule.Policy), CallerPrefix: caller.MeetingIDPrefix,
		OnDemand: schedule.OnDemand,
	}
}

func restoreSchedules(records ...*clusterpb.Schedule) []Schedule {
	schedules := make([]Schedule, len(records))
	for index, record := range records {
		schedules[index] = Schedule{
			record.MeetingId, record.LessonId, record.Title, restoreTime(record.StartUnixMs), restoreTime(record.EndUnixMs),
			record.DeclaredSize, record.OriginZone, lesson.RestorePolicy(record.Policy), record.OnDemand,
		}
	}
	return schedules
}

// describeChange returns the audit record of action on the lessons that selector's lesson ID or start selects.
func describeChange(action string, selector Schedule) Change {
	if selector.LessonID != 0 {
		action += ":" + strconv.FormatInt(selector.LessonID, 10)
	} else if !selector.StartTime.IsZero() {
		action += ":" + selector.StartTime.UTC().Format(time.RFC3339)
	}
	return Change{MeetingID: selector.MeetingID, Action: action}
}

// rejectEntry is RejectInput for the entry at index of a list with entryCount entries.
func rejectEntry(listName string, index, entryCount int, cause error) error {
	if entryCount > 1 {
		cause = fmt.Errorf("%s[%d]: %w", listName, index, cause)
	}
	return RejectInput(cause)
}

func (c *Client) checkRecordPolicy(policy signaling.LessonPolicy) error {
	if policy.Record != "" && !c.environment.Config.Recording.IsEnabled() {
		return fmt.Errorf("policy.record is set, but %w", config.ErrRecordingDisabled)
	}
	return nil
}

// SetSchedules stores schedules, and returns them with their lesson IDs. It ignores the given IDs: each schedule replaces
// the one of the same meeting and start, and keeps that one's ID. If one is invalid, none is stored.
func (c *Client) SetSchedules(ctx context.Context, caller *auth.Caller, schedules ...Schedule) ([]Schedule, error) {
	if len(schedules) == 0 || len(schedules) > MaxPageSize {
		return nil, RejectInput(fmt.Errorf("schedules has %d entries; expected 1 to %d", len(schedules), MaxPageSize))
	}
	request, changes, indexes := &clusterpb.SetScheduleRequest{}, []Change{}, map[string]int{}
	for index, schedule := range schedules {
		err := cmp.Or(schedule.validate(true), c.checkRecordPolicy(schedule.Policy))
		if firstIndex, isRepeated := indexes[schedule.getPageToken()]; isRepeated {
			err = fmt.Errorf("it repeats the meeting_id and start_time of schedules[%d]", firstIndex)
		}
		if err != nil {
			return nil, rejectEntry("schedules", index, len(schedules), err)
		}
		indexes[schedule.getPageToken()], schedule.LessonID = index, 0
		request.Schedules, changes = append(request.Schedules, convertSchedule(caller, schedule)), append(changes, describeChange("set_schedule", schedule))
	}
	return c.sendSchedules(ctx, caller, request, changes...)
}

// UpdateSchedule copies fields, which are JSON paths such as "policy.lobby", from schedule to the stored lesson with
// its ID, and returns the result. Without an ID, it selects the lesson by its start, or adds schedule if none has that.
func (c *Client) UpdateSchedule(ctx context.Context, caller *auth.Caller, schedule Schedule, fields []string) (Schedule, error) {
	if err := cmp.Or(schedule.validate(schedule.LessonID == 0 || slices.Contains(fields, "start_time")), c.checkRecordPolicy(schedule.Policy)); err != nil {
		return Schedule{}, RejectInput(err)
	}
	request := &clusterpb.SetScheduleRequest{Schedule: convertSchedule(caller, schedule), UpdateMask: &fieldmaskpb.FieldMask{}}
	for _, field := range fields {
		request.UpdateMask.Paths = append(request.UpdateMask.Paths, cmp.Or(recordPathsByField[field], field))
	}
	stored, err := c.sendSchedules(ctx, caller, request, describeChange("set_schedule", schedule))
	if err != nil {
		return Schedule{}, err
	}
	return stored[0], nil
}

// DeleteSchedules removes the meeting's lesson with the ID of selector, or else with its start, if there is one. With neither, it removes all.
func (c *Client) DeleteSchedules(ctx context.Context, caller *auth.Caller, selector Schedule) error {
	if err := auth.ValidateID("meeting ID", selector.MeetingID); err != nil {
		return RejectInput(err)
	}
	_, err := c.sendSchedules(ctx, caller, &clusterpb.SetScheduleRequest{Schedule: convertSchedule(caller, selector), Remove: true}, describeChange("delete_schedule", selector))
	return err
}

func (c *Client) sendSchedules(ctx context.Context, caller *auth.Caller, request *clusterpb.SetScheduleRequest, changes ...Change) ([]Schedule, error) {
	if len(changes) > 1 {
		releaseSlot, err := c.importSlot.acquireSlot(ctx, caller)
		if err != nil {
			return nil, err
		}
		defer releaseSlot()
	}
	var response *clusterpb.SetScheduleResponse
	err := c.applyAudited(ctx, caller, func() (err error) {
		// The leader takes a bounded number of writes at a time, also of one deletion.
		for deadline := time.Now().Add(CallTimeout); ; {
			response, err = callLeaderWithTicket(ctx, c.leader, c.leader.SetSchedule, request, &request.Ticket)
			if !HasErrorCode(err, signaling.CodeOverloaded) || time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
				return err
			}
		}
	}, changes...)
	return restoreSchedules(response.GetSchedules()...), err
}

// restoreTime is the inverse of convertTime. Its result is in UTC, unless only a western time zone can express a migrated start.
func restoreTime(unixMs int64) time.Time {
	switch restored := time.UnixMilli(unixMs).UTC(); {
	case unixMs == 0:
		return time.Time{}
	case restored.Year() > lesson.MaxYear:
		return restored.In(time.FixedZone("", -(24*60-1)*60))
	default:
		return restored
	}
}

// GetSchedule returns one scheduled lesson.
func (c *Client) GetSchedule(ctx context.Context, meetingID string, lessonID int64) (Schedule, error) {
	record, err := c.readSchedule(ctx, meetingID, lessonID)
	if err != nil {
		return Schedule{}, err
	}
	return restoreSchedules(record)[0], nil
}

func (c *Client) readSchedule(ctx context.Context, meetingID string, lessonID int64) (*clusterpb.Schedule, error) {
	if err := auth.ValidateID("meeting ID", meetingID); err != nil {
		return nil, RejectInput(err)
	}
	return callLeader(ctx, c.leader.GetSchedule, &clusterpb.GetScheduleRequest{MeetingId: meetingID, LessonId: lessonID})
}

// ScheduleFilter restricts ListSchedules. A zero field restricts nothing.
type ScheduleFilter struct {
	MeetingID string
	// From and To bound the start. They and TimeZone have the forms of AttendanceQuery.
	From, To, TimeZone string
	// A list with more than MaxCount schedules is refused.
	MaxCount int
}

// ListSchedules returns the schedules in order of their start.
func (c *Client) ListSchedules(ctx context.Context, request PageRequest, filter ScheduleFilter) (Page[Schedule], error) {
	for name, id := range map[string]string{"meeting ID": filter.MeetingID, "meeting prefix": request.MeetingIDPrefix} {
		if err := auth.ValidateID(name, id); id != "" && err != nil {
			return Page[Schedule]{}, RejectInput(err)
		}
	}
	from, to, err := parseTimeRange(filter.From, filter.To, filter.TimeZone)
	if err != nil {
		return Page[Schedule]{}, err
	}
	count := 0
	return collectPage(request, func(token string, limit uint32) ([]Schedule, error) {
		selection := &clusterpb.ListSchedulesRequest{
			MeetingIdPrefix: request.MeetingIDPrefix, ExcludedSchoolNames: request.ExcludedSchoolNames,
			MeetingId: filter.MeetingID, FromUnixMs: convertTime(from), UntilUnixMs: convertTime(to), Limit: limit,
		}
		if token != "" {
			start, meetingID, _ := strings.Cut(token, ".")
			startUnixMs, err := strconv.ParseInt(start, 10, 64)
			if err != nil || auth.ValidateID("", meetingID) != nil {
				return nil, errInvalidPageToken
			}
			selection.After = &clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: startUnixMs}
		}
		if token != request.Token {
			if err := c.acquireListSlot(ctx); err != nil {
				return nil, err
			}
		}
		records, err := c.readSchedules(ctx, selection)
		if count += len(records); filter.MaxCount != 0 && count > filter.MaxCount {
			return nil, RejectInput(fmt.Errorf("more than %d schedules match; pass limit and page_token", filter.MaxCount))
		}
		return restoreSchedules(records...), err
	}, Schedule.getPageToken)
}

// readSchedules returns up to selection.Limit records. If they exceed one response of the leader, they are a large list.
func (c *Client) readSchedules(ctx context.Context, selection *clusterpb.ListSchedulesRequest) (records []*clusterpb.Schedule, _ error) {
	for {
		response, err := callLeader(ctx, c.leader.ListSchedules, selection)
		if records = append(records, response.GetSchedules()...); !response.GetIsTruncated() {
			return records, err
		}
		if err := c.acquireListSlot(ctx); err != nil {
			return nil, err
		}
		last := records[len(records)-1]
		selection.After, selection.Limit = &clusterpb.Schedule{MeetingId: last.MeetingId, StartUnixMs: last.StartUnixMs}, selection.Limit-uint32(len(response.Schedules))
	}
}
