package httpapi

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/web"
)

const (
	defaultTokenLifetimeSeconds = 2 * 60 * 60
	// maxTokenLifetimeSeconds is a week. Only a key rotation revokes a token.
	maxTokenLifetimeSeconds = 7 * 24 * 60 * 60
)

// listOperations returns the authenticated operations by their http.ServeMux patterns.
func (h *handler) listOperations() map[string]operation {
	return map[string]operation{
		"POST /v1/tokens": h.issueToken,

		"GET /v1/meetings":              h.listMeetings,
		"GET /v1/meetings/{meeting_id}": h.describeMeeting,
		"GET /v1/meetings/{meeting_id}/participants/{participant_id}": h.describeParticipant,
		"POST /v1/meetings/{meeting_id}/moderation":                   h.moderateMeeting,
		"GET /v1/meetings/{meeting_id}/attendance":                    h.readAttendance,
		"GET /v1/meetings/{meeting_id}/attendance.csv":                h.exportAttendance,
		"GET /v1/meetings/{meeting_id}/audit":                         h.readAudit,

		"GET /v1/schedules":                 h.listSchedules,
		"PUT /v1/schedules/{meeting_id}":    h.setSchedule,
		"DELETE /v1/schedules/{meeting_id}": h.deleteSchedule,

		"GET /v1/status":                 h.getStatus,
		"GET /v1/provider-groups":        h.listProviderGroups,
		"PUT /v1/drains/nodes/{node}":    h.setDrain,
		"DELETE /v1/drains/nodes/{node}": h.setDrain,
		"PUT /v1/drains/zones/{zone}":    h.setDrain,
		"DELETE /v1/drains/zones/{zone}": h.setDrain,
	}
}

func (r *apiRequest) getMeetingID() string { return r.PathValue("meeting_id") }

type tokenRequest struct {
	MeetingID       string         `json:"meeting_id"`
	ParticipantID   string         `json:"participant_id"`
	Role            signaling.Role `json:"role"`
	Name            string         `json:"name"`
	LifetimeSeconds uint32         `json:"lifetime_s"`
	DeclaredSize    uint32         `json:"declared_size"`
	Zone            string         `json:"zone"`
	Lobby           bool           `json:"lobby"`
}

func (h *handler) issueToken(request *apiRequest) (any, error) {
	var body tokenRequest
	if err := request.decodeBody(&body); err != nil {
		return nil, err
	}
	if body.LifetimeSeconds > maxTokenLifetimeSeconds {
		return nil, admin.RejectInput(fmt.Errorf("lifetime_s is %d; the limit is %d", body.LifetimeSeconds, maxTokenLifetimeSeconds))
	}
	if body.Zone != "" && h.cluster.FindZone(body.Zone) == nil {
		return nil, admin.RejectInput(fmt.Errorf("zone %.40q is not in the cluster file", body.Zone))
	}
	expiresAt := time.Unix(time.Now().Unix()+int64(cmp.Or(body.LifetimeSeconds, defaultTokenLifetimeSeconds)), 0).UTC()
	token, err := h.keyring.IssueToken(auth.Claims{
		ParticipantID: body.ParticipantID,
		MeetingID:     body.MeetingID,
		Role:          cmp.Or(body.Role, signaling.RoleStudent),
		Name:          body.Name,
		ExpiresAt:     expiresAt,
		DeclaredSize:  body.DeclaredSize,
		PinnedZone:    body.Zone,
		Lobby:         body.Lobby,
	})
	if err != nil {
		return nil, admin.RejectInput(err)
	}
	return map[string]any{"token": token, "expires_at": expiresAt, "link": web.GetMeetingLink(h.publicURL, token)}, nil
}

func (h *handler) listMeetings(request *apiRequest) (any, error) {
	meetings, err := h.meetings.ListMeetings(request.Context())
	return map[string]any{"meetings": meetings}, err
}

func (h *handler) describeMeeting(request *apiRequest) (any, error) {
	return h.meetings.DescribeMeeting(request.Context(), request.callerID, request.getMeetingID())
}

func (h *handler) describeParticipant(request *apiRequest) (any, error) {
	return h.meetings.DescribeParticipant(request.Context(), request.callerID, request.getMeetingID(), request.PathValue("participant_id"))
}

func (h *handler) moderateMeeting(request *apiRequest) (any, error) {
	var moderate signaling.Moderate
	if err := request.decodeBody(&moderate); err != nil {
		return nil, err
	}
	return h.meetings.Moderate(request.Context(), request.callerID, request.getMeetingID(), &moderate)
}

func (h *handler) readAttendance(request *apiRequest) (any, error) {
	sessions, err := h.meetings.ReadAttendance(request.Context(), request.getMeetingID())
	return map[string]any{"sessions": sessions}, err
}

func (h *handler) exportAttendance(request *apiRequest) (any, error) {
	sessions, err := h.meetings.ReadAttendance(request.Context(), request.getMeetingID())
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	err = admin.WriteAttendanceCSV(&content, sessions)
	return document{"text/csv; charset=utf-8", content.Bytes()}, err
}

func (h *handler) readAudit(request *apiRequest) (any, error) {
	events, err := h.meetings.ReadAudit(request.Context(), request.getMeetingID())
	return map[string]any{"events": events}, err
}

func (h *handler) listSchedules(request *apiRequest) (any, error) {
	schedules, err := h.meetings.ListSchedules(request.Context())
	return map[string]any{"schedules": schedules}, err
}

func (h *handler) setSchedule(request *apiRequest) (any, error) {
	var schedule admin.Schedule
	if err := request.decodeBody(&schedule); err != nil {
		return nil, err
	}
	schedule.MeetingID = request.getMeetingID()
	return schedule, h.meetings.SetSchedule(request.Context(), schedule)
}

func (h *handler) deleteSchedule(request *apiRequest) (any, error) {
	return struct{}{}, h.meetings.DeleteSchedule(request.Context(), request.getMeetingID())
}

func (h *handler) getStatus(request *apiRequest) (any, error) {
	return admin.CallLeader(request.Context(), h.leader.GetStatus, &clusterpb.GetStatusRequest{})
}

func (h *handler) listProviderGroups(request *apiRequest) (any, error) {
	groups, err := h.providers.ListGroups(request.Context())
	return map[string]any{"groups": groups}, err
}

func (h *handler) setDrain(request *apiRequest) (any, error) {
	target := &clusterpb.DrainTarget{NodeName: request.PathValue("node"), Zone: request.PathValue("zone")}
	return admin.CallLeader(request.Context(), h.leader.SetDrain, &clusterpb.SetDrainRequest{Target: target, Draining: request.Method == http.MethodPut})
}
