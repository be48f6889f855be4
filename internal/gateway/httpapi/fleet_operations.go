package httpapi

import (
	"fmt"
	"net/http"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func (h *handler) getStatus(request *apiRequest) (any, error) {
	return h.Admin.GetStatus(request.Context(), false)
}

func (h *handler) listProviderGroups(request *apiRequest) (any, error) {
	groups, err := h.Providers.ListGroups(request.Context())
	return map[string]any{"groups": groups}, err
}

func (h *handler) setDrain(request *apiRequest) (any, error) {
	target := &clusterpb.DrainTarget{NodeName: request.PathValue("node"), Zone: request.PathValue("zone")}
	return struct{}{}, h.Admin.SetDrain(request.Context(), request.caller, target, request.Method == http.MethodPut)
}

func (h *handler) readFleetAudit(request *apiRequest) (any, error) {
	return servePage(request, "events", h.Admin.ReadFleetAudit)
}

func (h *handler) listBacklog(request *apiRequest) (any, error) {
	selection, err := request.parsePageRequest()
	if err != nil {
		return nil, err
	}
	page, err := h.Admin.ListBacklog(request.Context(), selection)
	response := describePage("events", page)
	if err == nil {
		response["backlog_count"], err = h.Admin.CountBacklog(request.Context())
	}
	return response, err
}

func (h *handler) replayEvents(request *apiRequest) (any, error) {
	var body struct {
		Since time.Time `json:"since"`
	}
	if err := request.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	request.target = body.Since.UTC().Format(time.RFC3339)
	backlogCount, err := h.Admin.ReplayEvents(request.Context(), request.caller, body.Since)
	return map[string]uint64{"backlog_count": backlogCount}, err
}

func (h *handler) listRejected(request *apiRequest) (any, error) {
	return servePage(request, "rejected_events", h.Admin.ListRejected)
}

func (h *handler) resendRejected(request *apiRequest) (any, error) {
	var body struct {
		EventID string `json:"event_id"`
	}
	if err := request.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	resentCount, err := h.Admin.ResendRejected(request.Context(), request.caller, body.EventID)
	request.target = fmt.Sprintf("%d events", resentCount)
	return map[string]int64{"resent_count": resentCount}, err
}
