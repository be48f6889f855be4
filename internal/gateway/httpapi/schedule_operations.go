package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// maxUnpagedScheduleCount bounds the gateway's memory for a list without a limit.
const maxUnpagedScheduleCount = 250_000

// parseStartTime returns the zero time if the query has no start_time.
func (r *apiRequest) parseStartTime() (startTime time.Time, err error) {
	query, err := r.parseQuery("start_time")
	if query.Has("start_time") {
		if startTime, err = time.Parse(time.RFC3339, query.Get("start_time")); err != nil || startTime.IsZero() {
			return startTime, admin.RejectInput(fmt.Errorf("start_time is %.40q; expected a time such as 2030-09-02T08:00:00Z", query.Get("start_time")))
		}
	}
	return startTime, err
}

func (r *apiRequest) parsePathLessonID() (int64, error) {
	lessonID, err := strconv.ParseInt(r.PathValue("lesson_id"), 10, 64)
	if err != nil || lessonID < 1 {
		return 0, admin.RejectInput(fmt.Errorf("lesson_id is %.40q; expected a positive integer", r.PathValue("lesson_id")))
	}
	return lessonID, nil
}

// listSchedules serves the list of all meetings, and that of one.
func (h *handler) listSchedules(request *apiRequest) (any, error) {
	names := []string{"from", "to", "time_zone", "meeting_prefix"}
	query, queryErr := request.parseQuery(append(names, pageParameterNames...)...)
	selection, pageErr := request.parsePageRequest(names...)
	if err := cmp.Or(queryErr, pageErr); err != nil {
		return nil, err
	}
	selection.MeetingIDPrefix = cmp.Or(query.Get("meeting_prefix"), selection.MeetingIDPrefix)
	err := request.authorizeMeeting(selection.MeetingIDPrefix)
	if err == nil && request.meetingID == "" {
		selection.ExcludedSchoolNames, err = request.listNestedSchoolNames()
	}
	if err != nil {
		return nil, err
	}
	page, err := h.Admin.ListSchedules(request.Context(), selection, admin.ScheduleFilter{
		MeetingID: request.meetingID, From: query.Get("from"), To: query.Get("to"), TimeZone: query.Get("time_zone"), MaxCount: maxUnpagedScheduleCount,
	})
	return describePage("schedules", page), err
}

func (h *handler) getSchedule(request *apiRequest) (any, error) {
	lessonID, err := request.parsePathLessonID()
	if err != nil {
		return nil, err
	}
	return h.Admin.GetSchedule(request.Context(), request.meetingID, lessonID)
}

func (h *handler) setSchedules(request *apiRequest) (any, error) {
	var body struct {
		Schedules []admin.Schedule `json:"schedules"`
	}
	if err := request.decodeBody(&body, maxBulkBodyBytes); err != nil {
		return nil, err
	}
	request.target = fmt.Sprintf("%d schedules", len(body.Schedules))
	for _, schedule := range body.Schedules {
		if err := request.authorizeMeeting(schedule.MeetingID); err != nil {
			return nil, err
		}
	}
	stored, err := h.Admin.SetSchedules(request.Context(), request.caller, body.Schedules...)
	lessonIDs := make([]int64, len(stored))
	for index, schedule := range stored {
		lessonIDs[index] = schedule.LessonID
	}
	return map[string]any{"stored_count": len(stored), "lesson_ids": lessonIDs}, err
}

func (h *handler) setSchedule(request *apiRequest) (any, error) {
	var schedule admin.Schedule
	if err := request.decodeBody(&schedule, maxBodyBytes); err != nil {
		return nil, err
	}
	schedule.MeetingID = request.meetingID
	stored, err := h.Admin.SetSchedules(request.Context(), request.caller, schedule)
	if err != nil {
		return nil, err
	}
	return stored[0], nil
}

// updateSchedule applies a JSON merge patch (RFC 7396).
func (h *handler) updateSchedule(request *apiRequest) (any, error) {
	var schedule admin.Schedule
	var patch bytes.Buffer
	request.Body = io.NopCloser(io.TeeReader(request.Body, &patch))
	lessonID, err := request.parsePathLessonID()
	if err = cmp.Or(err, request.decodeBody(&schedule, maxBodyBytes)); err != nil {
		return nil, err
	}
	schedule.MeetingID, schedule.LessonID = cmp.Or(schedule.MeetingID, request.meetingID), cmp.Or(schedule.LessonID, lessonID)
	if schedule.MeetingID != request.meetingID || schedule.LessonID != lessonID {
		return nil, admin.RejectInput(errors.New("meeting_id and lesson_id cannot be changed"))
	}
	return h.Admin.UpdateSchedule(request.Context(), request.caller, schedule, listPatchedFields("", patch.Bytes()))
}

// listPatchedFields returns the dotted paths of the values in patch that are no JSON objects. path is that of patch itself.
func listPatchedFields(path string, patch json.RawMessage) (paths []string) {
	var members map[string]json.RawMessage
	if json.Unmarshal(patch, &members) != nil || members == nil {
		return []string{strings.TrimPrefix(path, ".")}
	}
	for name, value := range members {
		// encoding/json matches field names without regard to case.
		paths = append(paths, listPatchedFields(path+"."+strings.ToLower(name), value)...)
	}
	return paths
}

func (h *handler) deleteSchedule(request *apiRequest) (any, error) {
	lessonID, err := request.parsePathLessonID()
	if err != nil {
		return nil, err
	}
	return struct{}{}, h.Admin.DeleteSchedules(request.Context(), request.caller, admin.Schedule{MeetingID: request.meetingID, LessonID: lessonID})
}

func (h *handler) deleteSchedules(request *apiRequest) (any, error) {
	startTime, err := request.parseStartTime()
	if err != nil {
		return nil, err
	}
	return struct{}{}, h.Admin.DeleteSchedules(request.Context(), request.caller, admin.Schedule{MeetingID: request.meetingID, StartTime: startTime})
}
