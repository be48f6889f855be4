package httpapi

import (
	"errors"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// revokeToken revokes any token, or with a meeting ID in the path only one of that meeting.
func (h *handler) revokeToken(request *apiRequest) (any, error) {
	token, err := auth.ParseTokenReference(request.PathValue("token_id"), func() (*auth.Keyring, error) { return h.Keyring, nil })
	if err != nil {
		return nil, admin.RejectInput(err)
	}
	// The path may hold the token itself, which must not be logged.
	request.target = token.ID
	if request.meetingID != "" {
		if token.IsVerified && token.MeetingID != request.meetingID {
			return nil, admin.RejectInput(errors.New("the token does not belong to the meeting_id in the path"))
		}
		token.MeetingID = request.meetingID
	}
	if err := h.CheckRevocationQuota(request.caller, token); err != nil {
		return nil, err
	}
	return admin.RevocationResult{TokenID: token.ID, IsVerified: token.IsVerified}, h.Admin.RevokeToken(request.Context(), request.caller, token)
}
