package httpapi

import (
	"bytes"
	"cmp"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
)

// listOperations returns the authenticated operations by their http.ServeMux patterns.
func (h *handler) listOperations() map[string]operation {
	const meetings, fleet = auth.ScopeMeetings, auth.ScopeFleet
	return map[string]operation{
		"POST /v1/tokens":                       {meetings, h.issueToken},
		"POST /v1/meetings/{meeting_id}/tokens": {meetings, h.issueClassTokens},

		"GET /v1/meetings":              {meetings, h.listMeetings},
		"GET /v1/meetings/{meeting_id}": {meetings, h.describeMeeting},
		"GET /v1/meetings/{meeting_id}/participants/{participant_id}": {meetings, h.describeParticipant},
		"POST /v1/meetings/{meeting_id}/moderation":                   {meetings, h.moderateMeeting},
		"GET /v1/meetings/{meeting_id}/attendance":                    {meetings, h.listAttendance},
		"GET /v1/meetings/{meeting_id}/attendance.csv":                {meetings, h.exportAttendance},
		"GET /v1/meetings/{meeting_id}/audit":                         {meetings, h.readAudit},

		"GET /v1/schedules":                 {meetings, h.listSchedules},
		"POST /v1/schedules":                {meetings, h.setSchedules},
		"PUT /v1/schedules/{meeting_id}":    {meetings, h.setSchedule},
		"DELETE /v1/schedules/{meeting_id}": {meetings, h.deleteSchedules},
		"GET /v1/schedules/{meeting_id}":    {meetings, h.listSchedules},

		"GET /v1/schedules/{meeting_id}/{lesson_id}":    {meetings, h.getSchedule},
		"PATCH /v1/schedules/{meeting_id}/{lesson_id}":  {meetings, h.updateSchedule},
		"DELETE /v1/schedules/{meeting_id}/{lesson_id}": {meetings, h.deleteSchedule},

		"GET /v1/status":                 {fleet, h.getStatus},
		"GET /v1/provider-groups":        {fleet, h.listProviderGroups},
		"PUT /v1/drains/nodes/{node}":    {fleet, h.setDrain},
		"DELETE /v1/drains/nodes/{node}": {fleet, h.setDrain},
		"PUT /v1/drains/zones/{zone}":    {fleet, h.setDrain},
		"DELETE /v1/drains/zones/{zone}": {fleet, h.setDrain},
		"GET /v1/audit":                  {fleet, h.readFleetAudit},
		"PUT /v1/revocations/{token_id}": {fleet, h.revokeToken},
		"GET /v1/webhook/backlog":        {scopeWebhook, h.listBacklog},
		"POST /v1/webhook/replay":        {scopeWebhook, h.replayEvents},
	}
}

func (h *handler) listMeetings(request *apiRequest) (any, error) {
	selection, err := request.parsePageRequest()
	if err != nil {
		return nil, err
	}
	page, err := h.Admin.ListMeetings(request.Context(), selection)
	return describePage("meetings", page), err
}

func (h *handler) describeMeeting(request *apiRequest) (any, error) {
	lessonID, err := request.parseLessonID()
	if err != nil {
		return nil, err
	}
	return h.Admin.DescribeMeeting(request.Context(), request.caller.ID, request.meetingID, lessonID)
}

func (h *handler) describeParticipant(request *apiRequest) (any, error) {
	lessonID, err := request.parseLessonID()
	if err != nil {
		return nil, err
	}
	return h.Admin.DescribeParticipant(request.Context(), request.caller.ID, request.meetingID, lessonID, request.PathValue("participant_id"))
}

func (h *handler) moderateMeeting(request *apiRequest) (any, error) {
	var moderate signaling.Moderate
	lessonID, err := request.parseLessonID()
	if err = cmp.Or(err, request.decodeBody(&moderate, maxBodyBytes)); err != nil {
		return nil, err
	}
	return h.Admin.Moderate(request.Context(), request.caller.ID, request.meetingID, lessonID, &moderate)
}

func (h *handler) readAttendance(request *apiRequest, otherNames ...string) ([]admin.Attendance, error) {
	lessonID, err := request.parseLessonID(otherNames...)
	if err != nil {
		return nil, err
	}
	return h.Admin.ReadAttendance(request.Context(), request.meetingID, lessonID)
}

func (h *handler) listAttendance(request *apiRequest) (any, error) {
	readSessions := func() ([]admin.Attendance, error) { return h.readAttendance(request, pageParameterNames...) }
	return servePage(request, "sessions", readSessions, func(session admin.Attendance) int64 { return session.JoinedAt.UnixMilli() }, "lesson_id")
}

func (h *handler) exportAttendance(request *apiRequest) (any, error) {
	sessions, err := h.readAttendance(request)
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	err = admin.WriteAttendanceCSV(&content, sessions)
	return document{"text/csv; charset=utf-8", content.Bytes()}, err
}

func (h *handler) readAudit(request *apiRequest) (any, error) {
	return serveAuditPage(request, func() ([]eventlog.Event, error) { return h.Admin.ReadAudit(request.Context(), request.meetingID) })
}

func serveAuditPage(request *apiRequest, readEvents func() ([]eventlog.Event, error)) (any, error) {
	return servePage(request, "events", readEvents, func(event eventlog.Event) int64 { return event.Revision })
}
