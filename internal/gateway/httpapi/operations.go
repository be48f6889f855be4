package httpapi

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// listOperations returns the authenticated operations by their http.ServeMux patterns.
func (h *handler) listOperations() map[string]operation {
	const meetings, fleet = auth.ScopeMeetings, auth.ScopeFleet
	return map[string]operation{
		"POST /v1/tokens":                       {meetings, h.issueToken},
		"POST /v1/meetings/{meeting_id}/tokens": {meetings, h.issueClassTokens},

		"PUT /v1/meetings/{meeting_id}/revocations/{token_id}": {meetings, h.revokeToken},

		"GET /v1/meetings":              {meetings, h.listMeetings},
		"GET /v1/meetings/{meeting_id}": {meetings, h.describeMeeting},
		"GET /v1/meetings/{meeting_id}/participants/{participant_id}": {meetings, h.describeParticipant},
		"POST /v1/meetings/{meeting_id}/moderation":                   {meetings, h.moderateMeeting},
		"POST /v1/meetings/{meeting_id}/chat":                         {meetings, h.sendChat},
		"GET /v1/meetings/{meeting_id}/polls":                         {meetings, h.listPolls},
		"GET /v1/meetings/{meeting_id}/polls.csv":                     {meetings, h.exportPolls},
		"POST /v1/meetings/{meeting_id}/captions":                     {meetings, h.sendCaption},
		"GET /v1/meetings/{meeting_id}/captions.vtt":                  {meetings, h.exportCaptions},
		"GET /v1/meetings/{meeting_id}/attendance":                    {meetings, h.listAttendance},
		"GET /v1/meetings/{meeting_id}/attendance.csv":                {meetings, h.exportAttendance},
		"GET /v1/meetings/{meeting_id}/quality":                       {meetings, h.readQuality},
		"GET /v1/meetings/{meeting_id}/audit":                         {meetings, h.readAudit},

		"GET /v1/attendance":         {meetings, h.searchAttendance},
		"GET /v1/attendance.csv":     {meetings, h.exportSearchedAttendance},
		"GET /v1/attendance/lessons": {meetings, h.listAttendedLessons},

		"GET /v1/recordings":                       {meetings, h.listRecordings},
		"GET /v1/recordings/{recording_id}":        {meetings, h.bindRecording(describeRecording)},
		"PATCH /v1/recordings/{recording_id}":      {meetings, h.bindRecording(h.updateRecording)},
		"DELETE /v1/recordings/{recording_id}":     {meetings, h.bindRecording(h.deleteRecording)},
		"POST /v1/recordings/{recording_id}/links": {meetings, h.bindRecording(h.shareRecording)},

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
		"GET /v1/webhook/rejected":       {scopeWebhook, h.listRejected},
		"POST /v1/webhook/resend":        {scopeWebhook, h.resendRejected},
	}
}

func (h *handler) listMeetings(request *apiRequest) (any, error) {
	selection, err := request.parsePageRequest()
	if err == nil {
		selection.ExcludedSchoolNames, err = request.listNestedSchoolNames()
	}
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
	if err = cmp.Or(err, request.decodeBody(&moderate, signaling.MaxClientMessageBytes)); err != nil {
		return nil, err
	}
	return h.Admin.Moderate(request.Context(), request.caller.ID, request.meetingID, lessonID, &moderate)
}

func (h *handler) sendChat(request *apiRequest) (any, error) {
	var body struct {
		signaling.Chat
		To json.RawMessage `json:"to"`
	}
	lessonID, err := request.parseLessonID()
	if err = cmp.Or(err, request.decodeBody(&body, maxBodyBytes)); err != nil {
		return nil, err
	}
	if body.To != nil && (json.Unmarshal(body.To, &body.Chat.To) != nil || body.Chat.To == "") {
		return nil, admin.RejectInput(meeting.ErrEmptyRecipient)
	}
	return h.Admin.SendChat(request.Context(), request.caller.ID, request.meetingID, lessonID, &body.Chat)
}

func (h *handler) readAudit(request *apiRequest) (any, error) {
	return servePage(request, "events", func(ctx context.Context, selection admin.PageRequest) (admin.Page[events.Event], error) {
		return h.Admin.ReadAudit(ctx, request.meetingID, selection)
	})
}
