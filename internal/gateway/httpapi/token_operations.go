package httpapi

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/web"
)

func (h *handler) newTokenIssuer() admin.TokenIssuer {
	return admin.TokenIssuer{Client: h.Admin, GetCluster: h.GetCluster, Keyring: h.Keyring, PublicURL: h.PublicURL}
}

func (h *handler) issueToken(request *apiRequest) (any, error) {
	var body struct {
		MeetingID string `json:"meeting_id"`
		admin.TokenOptions
		admin.Participant
	}
	if err := request.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	request.meetingID = body.MeetingID
	if err := request.authorizeMeeting(body.MeetingID); err != nil {
		return nil, err
	}
	tokens, err := h.newTokenIssuer().IssueTokens(request.Context(), request.caller, body.MeetingID, body.TokenOptions, body.Participant)
	if err != nil {
		return nil, err
	}
	ticket, err := auth.IssueRedirectTicket(tokens[0].Token, time.Now())
	return struct {
		admin.IssuedToken
		RedirectLink string `json:"redirect_link"`
	}{tokens[0], web.GetRedirectLink(h.PublicURL, ticket)}, err
}

func (h *handler) issueClassTokens(request *apiRequest) (any, error) {
	var body struct {
		admin.TokenOptions
		Participants []admin.Participant `json:"participants"`
	}
	if err := request.decodeBody(&body, maxBulkBodyBytes); err != nil {
		return nil, err
	}
	tokens, err := h.newTokenIssuer().IssueTokens(request.Context(), request.caller, request.meetingID, body.TokenOptions, body.Participants...)
	return map[string]any{"tokens": tokens}, err
}
