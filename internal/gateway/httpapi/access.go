package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// scopeWebhook marks an operation on the fleet that returns or sends the events of all meetings. No token has it.
const scopeWebhook auth.Scope = "webhook"

// authenticate returns the caller of a request whose token is valid and not revoked.
func (h *handler) authenticate(request *http.Request) (*auth.Caller, error) {
	// The scheme is case-insensitive (RFC 9110, section 11.1).
	fields := strings.Fields(request.Header.Get("Authorization"))
	if len(fields) != 2 || !strings.EqualFold(fields[0], "Bearer") {
		return nil, &signaling.Error{Code: signaling.CodeInvalidToken, Message: "the Authorization header must be Bearer and a token from galemeet token --api"}
	}
	caller, err := h.Keyring.VerifyAPIToken(fields[1], time.Now())
	switch {
	case errors.Is(err, auth.ErrExpired):
		return nil, &signaling.Error{Code: signaling.CodeTokenExpired, Message: err.Error()}
	case err != nil:
		return nil, &signaling.Error{Code: signaling.CodeInvalidToken, Message: err.Error()}
	}
	return &caller, h.CheckRevocation(&caller)
}

// authorize checks that the caller may run an operation of scope. An operation checks the meeting IDs in its body itself.
func (r *apiRequest) authorize(scope auth.Scope) error {
	switch {
	case scope == scopeWebhook:
		return cmp.Or(r.authorize(auth.ScopeFleet), r.authorizePersonalData())
	case !r.caller.HasScope(scope) && (r.isChange() || !r.caller.HasScope(auth.ScopeRead)):
		if !r.isChange() {
			scope = auth.ScopeRead
		}
		return forbid("the operation needs a token from galemeet token --api --scope %s", scope)
	case scope == auth.ScopeFleet && r.caller.MeetingIDPrefix != "":
		return forbid("the operation concerns all meetings, and the token has a meeting ID prefix")
	case r.meetingID != "":
		return r.authorizeMeeting(r.meetingID)
	}
	return nil
}

func (r *apiRequest) authorizePersonalData() error {
	if !r.caller.HasScope(auth.ScopeMeetings) && !r.caller.HasScope(auth.ScopeRead) {
		return forbid("webhook events name participants, so the operation needs a token from galemeet token --api --scope fleet,read")
	}
	return nil
}

func (r *apiRequest) authorizeMeeting(meetingID string) error {
	if !auth.MatchesMeetingPrefix(meetingID, r.caller.MeetingIDPrefix) {
		return forbid("the token permits only meeting IDs whose prefix %q ends at one of %s", r.caller.MeetingIDPrefix, auth.IDSeparators)
	}
	// Other IDs are in no nested school, so they need no read of the store.
	if !auth.IsInNestedName(meetingID, r.caller.MeetingIDPrefix) {
		return nil
	}
	names, err := r.listNestedSchoolNames()
	if auth.IsSchoolMeeting(meetingID, names) {
		return forbid("the token with the prefix %q does not permit the meetings of the registered school %q", r.caller.MeetingIDPrefix, auth.ParseSchoolName(meetingID))
	}
	return err
}

func (r *apiRequest) isChange() bool {
	return r.Method != http.MethodGet && r.Method != http.MethodHead
}

func forbid(format string, arguments ...any) error {
	return &signaling.Error{Code: signaling.CodeForbidden, Message: fmt.Sprintf(format, arguments...)}
}

// logChange names the caller of a change and its result. Like every log entry, it has no participant ID.
func (h *handler) logChange(request *apiRequest, err error) {
	result := "ok"
	if err != nil {
		result = string(ConvertError(err).Code)
	}
	attributes := []any{"caller", request.caller.ID, "token_id", request.caller.TokenID, "operation", request.Pattern, "result", result}
	if request.target != "" {
		attributes = append(attributes, "target", request.target)
	} else if target := cmp.Or(request.meetingID, request.PathValue("node"), request.PathValue("zone")); auth.ValidateID("", target) == nil {
		attributes = append(attributes, "target", target)
	}
	h.Logger.Info("API change", attributes...)
}
