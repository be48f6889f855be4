package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
)

func TestScopesPermitOnlyTheirOperations(t *testing.T) {
	for pattern, selected := range new(handler).listOperations() {
		method, path, _ := strings.Cut(pattern, " ")
		isRead := method == http.MethodGet
		isMeetingOperation := strings.HasPrefix(path, "/v1/attendance") || strings.HasPrefix(path, "/v1/meetings") || strings.HasPrefix(path, "/v1/schedules") || strings.HasPrefix(path, "/v1/recordings") || path == "/v1/tokens"
		hasMeetingID := strings.Contains(path, "{meeting_id}")
		for _, testCase := range []struct {
			caller      auth.Caller
			isPermitted bool
		}{
			{auth.Caller{}, isRead},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeRead}}, isRead},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeMeetings}}, isMeetingOperation},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeFleet}}, !isMeetingOperation && !strings.HasPrefix(path, "/v1/webhook")},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeFleet, auth.ScopeRead}}, isRead || !isMeetingOperation},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeFleet, auth.ScopeMeetings}}, true},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: "north"}, isMeetingOperation},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: "north-math"}, isMeetingOperation},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: "nor"}, isMeetingOperation && !hasMeetingID},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeRead}, MeetingIDPrefix: "north-"}, isRead && isMeetingOperation},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: "north-"}, isMeetingOperation},
			{auth.Caller{Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: "south-"}, isMeetingOperation && !hasMeetingID},
		} {
			request := &apiRequest{Request: httptest.NewRequest(method, "/", nil), caller: &testCase.caller}
			if hasMeetingID {
				request.meetingID = "north-math"
			}
			require.Equal(t, testCase.isPermitted, request.authorize(selected.scope) == nil, "%s for %+v", pattern, testCase.caller)
		}
	}
}

func TestRefuseMeetingOutsidePrefixInPathAndBody(t *testing.T) {
	server := startTestServer(t)
	token := server.issueAPIToken(t, auth.Caller{ID: "north", Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: "north-"})
	for pattern, body := range map[string]string{
		"POST /v1/tokens":                        `{"meeting_id":"south-math","participant_id":"p"}`,
		"POST /v1/schedules":                     `{"schedules":[{"meeting_id":"north-math"},{"meeting_id":"south-math"}]}`,
		"PUT /v1/schedules/south-math":           `{"meeting_id":"north-math"}`,
		"GET /v1/meetings/south-math/attendance": "",
		"PUT /v1/drains/zones/north":             "",
	} {
		require.Equal(t, http.StatusForbidden, sendRequest(server, pattern, token, body).Code, pattern)
	}
	require.Contains(t, server.log.String(), `caller=north token_id=`+auth.GetTokenID(token)+` operation="PUT /v1/drains/zones/{zone}" result=forbidden target=north`)
}

func TestAuditAndRevokeOneToken(t *testing.T) {
	server := startTestServer(t)
	portal := auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}}
	leakedToken, otherToken := server.issueAPIToken(t, portal), server.issueAPIToken(t, portal)
	fleetToken := server.issueAPIToken(t, auth.Caller{ID: "console", Scopes: []auth.Scope{auth.ScopeFleet}})
	require.Equal(t, http.StatusNotFound, sendRequest(server, "GET /v1/meetings/math/audit", otherToken, "").Code)
	require.Equal(t, http.StatusOK, sendRequest(server, "POST /v1/tokens", leakedToken, `{"meeting_id":"math","participant_id":"ada","role":"teacher"}`).Code)
	require.Equal(t, http.StatusNotFound, sendRequest(server, "GET /v1/meetings/math/attendance", otherToken, "").Code)
	require.NotContains(t, server.log.String(), "ada")

	var audit struct{ Events []map[string]any }
	require.NoError(t, json.Unmarshal(sendRequest(server, "GET /v1/meetings/math/audit", otherToken, "").Body.Bytes(), &audit))
	require.Subset(t, audit.Events[0], map[string]any{"kind": "changed", "action": "issue_teacher_token", "participant_id": "ada", "actor_id": "api/portal"})
	tokenID := audit.Events[0]["token_id"].(string)
	revocation := sendRequest(server, "PUT /v1/revocations/"+tokenID, fleetToken, "")
	require.Equal(t, http.StatusOK, revocation.Code)
	require.JSONEq(t, `{"token_id":"`+tokenID+`","is_verified":false}`, revocation.Body.String())
	require.Eventually(t, func() bool {
		return sendRequest(server, "GET /v1/meetings/math/audit", leakedToken, "").Code == http.StatusUnauthorized
	}, time.Minute, 10*time.Millisecond)
	// The last character of the signature has two bits that decoding ignores.
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	lastIndex := len(leakedToken) - 1
	reencodedToken := leakedToken[:lastIndex] + string(alphabet[strings.IndexByte(alphabet, leakedToken[lastIndex])+1])
	require.Equal(t, http.StatusUnauthorized, sendRequest(server, "GET /v1/meetings/math/audit", reencodedToken, "").Code)
	require.Equal(t, http.StatusOK, sendRequest(server, "GET /v1/meetings/math/audit", otherToken, "").Code)
	require.Contains(t, sendRequest(server, "GET /v1/audit", fleetToken, "").Body.String(), `"action":"revoke_token:`+tokenID+`","actor_id":"api/console"`)
}

func TestAcceptAnyCaseOfBearer(t *testing.T) {
	server := startTestServer(t)
	request, recorder := httptest.NewRequest(http.MethodGet, "/v1/audit", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "bearer  "+server.issueAPIToken(t, auth.Caller{ID: "dashboard"}))
	server.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusOK, recorder.Code)
}

func TestRefuseInvalidQuery(t *testing.T) {
	server := startTestServer(t)
	token := server.issueAPIToken(t, auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings, auth.ScopeFleet}})
	for pattern, expectedMessage := range map[string]string{
		"DELETE /v1/schedules/math?start=2030-09-02T08:00:00Z": "is unknown; expected start_time",
		"DELETE /v1/schedules/math?start_time=":                "expected a time such as",
		"GET /v1/schedules?limit=1001":                         "expected 1 to 1000",
		"GET /v1/schedules?page_token=x":                       "next_page_token",
		"GET /v1/meetings?page_token=%ff":                      "next_page_token",
		"GET /v1/webhook/backlog?page_token=-1":                "next_page_token",
		"GET /v1/meetings/math/attendance?lesson_id=0":         "positive integer",
		"PUT /v1/revocations/portal":                           "hexadecimal digits",
	} {
		response := sendRequest(server, pattern, token, "")
		require.Equal(t, http.StatusBadRequest, response.Code, pattern)
		require.Contains(t, response.Body.String(), expectedMessage)
	}
}

func TestRefuseNameWithInvalidUnicode(t *testing.T) {
	server := startTestServer(t)
	token := server.issueAPIToken(t, auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}})
	for name, expectedMessage := range map[string]string{"M\xfcller": "not valid UTF-8", `A \ud83d`: "unpaired surrogate"} {
		response := sendRequest(server, "POST /v1/tokens", token, `{"meeting_id":"m","participant_id":"p","name":"`+name+`"}`)
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), expectedMessage)
	}
}
