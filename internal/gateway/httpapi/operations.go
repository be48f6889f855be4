package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/web"
)

const (
	defaultTokenLifetimeSeconds = 2 * 60 * 60
	// maxTokenLifetimeSeconds is a week. Only a key rotation revokes a meeting token.
	maxTokenLifetimeSeconds = 7 * 24 * 60 * 60
	// maxTokenDelay bounds not_before to a school year.
	maxTokenDelay = 366 * 24 * time.Hour
)

// listOperations returns the authenticated operations by their http.ServeMux patterns.
func (h *handler) listOperations() map[string]operation {
	const meetings, fleet = auth.ScopeMeetings, auth.ScopeFleet
	return map[string]operation{
		"POST /v1/tokens": {meetings, h.issueToken},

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

type tokenRequest struct {
	MeetingID       string         `json:"meeting_id"`
	ParticipantID   string         `json:"participant_id"`
	Role            signaling.Role `json:"role"`
	Name            string         `json:"name"`
	LifetimeSeconds uint32         `json:"lifetime_s"`
	DeclaredSize    uint32         `json:"declared_size"`
	Zone            string         `json:"zone"`
	Lobby           bool           `json:"lobby"`
	NotBefore       time.Time      `json:"not_before"`
}

func (h *handler) issueToken(request *apiRequest) (any, error) {
	body := tokenRequest{LifetimeSeconds: defaultTokenLifetimeSeconds}
	if err := request.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	request.meetingID = body.MeetingID
	if err := request.authorizeMeeting(body.MeetingID); err != nil {
		return nil, err
	}
	if time.Until(body.NotBefore) > maxTokenDelay {
		return nil, admin.RejectInput(errors.New("not_before is more than a year ahead"))
	}
	if body.LifetimeSeconds == 0 {
		return nil, admin.RejectInput(errors.New("lifetime_s is 0; expected at least 1"))
	}
	if body.LifetimeSeconds > maxTokenLifetimeSeconds {
		return nil, admin.RejectInput(fmt.Errorf("lifetime_s is %d; the limit is %d", body.LifetimeSeconds, maxTokenLifetimeSeconds))
	}
	if body.Zone != "" && h.Cluster.FindZone(body.Zone) == nil {
		return nil, admin.RejectInput(fmt.Errorf("zone %.40q is not in the cluster file", body.Zone))
	}
	expiresAt := time.Unix(max(time.Now().Unix(), body.NotBefore.Unix())+int64(body.LifetimeSeconds), 0).UTC()
	token, err := h.Keyring.IssueToken(auth.Claims{
		ParticipantID: body.ParticipantID,
		MeetingID:     body.MeetingID,
		Role:          cmp.Or(body.Role, signaling.RoleStudent),
		Name:          body.Name,
		ExpiresAt:     expiresAt,
		NotBefore:     body.NotBefore,
		DeclaredSize:  body.DeclaredSize,
		PinnedZone:    body.Zone,
		Lobby:         body.Lobby,
	})
	if err != nil {
		return nil, admin.RejectInput(err)
	}
	// Other tokens are as many as joins, and a write for each would double the store's load. The log names their caller.
	if body.Role == signaling.RoleTeacher {
		change := admin.Change{MeetingID: body.MeetingID, Action: "issue_teacher_token", ParticipantID: body.ParticipantID}
		if err := h.Admin.RecordChanges(request.Context(), request.caller, change); err != nil {
			return nil, err
		}
	}
	return map[string]any{"token": token, "expires_at": expiresAt, "link": web.GetMeetingLink(h.PublicURL, token)}, nil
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
	return h.Admin.DescribeMeeting(request.Context(), request.caller.ID, request.meetingID)
}

func (h *handler) describeParticipant(request *apiRequest) (any, error) {
	return h.Admin.DescribeParticipant(request.Context(), request.caller.ID, request.meetingID, request.PathValue("participant_id"))
}

func (h *handler) moderateMeeting(request *apiRequest) (any, error) {
	var moderate signaling.Moderate
	if err := request.decodeBody(&moderate, maxBodyBytes); err != nil {
		return nil, err
	}
	return h.Admin.Moderate(request.Context(), request.caller.ID, request.meetingID, &moderate)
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

func (h *handler) listSchedules(request *apiRequest) (any, error) {
	selection, err := request.parsePageRequest()
	if err != nil {
		return nil, err
	}
	page, err := h.Admin.ListSchedules(request.Context(), selection)
	return describePage("schedules", page), err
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
	return map[string]int{"stored_count": len(body.Schedules)}, h.Admin.SetSchedules(request.Context(), request.caller, body.Schedules...)
}

func (h *handler) setSchedule(request *apiRequest) (any, error) {
	var schedule admin.Schedule
	if err := request.decodeBody(&schedule, maxBodyBytes); err != nil {
		return nil, err
	}
	schedule.MeetingID = request.meetingID
	return schedule, h.Admin.SetSchedules(request.Context(), request.caller, schedule)
}

func (h *handler) deleteSchedules(request *apiRequest) (any, error) {
	startTime, err := request.parseStartTime()
	if err != nil {
		return nil, err
	}
	return struct{}{}, h.Admin.DeleteSchedules(request.Context(), request.caller, request.meetingID, startTime)
}
