package httpapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
)

// newTestHandler has no cluster behind it, so only requests that end before they reach one may be sent.
func newTestHandler(t testing.TB) (http.Handler, *auth.Keyring) {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, os.WriteFile(path, []byte("key "+strings.Repeat("ab", 32)), 0o600))
	keyring, err := auth.LoadKeyring(path)
	require.NoError(t, err)
	return NewHandler(config.NewCluster(), keyring, "https://meet.example", nil, nil, nil), keyring
}

func sendRequest(handler http.Handler, pattern, token, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(regexp.MustCompile(`[{}]`).ReplaceAllString(pattern, ""), " ")
	request, recorder := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	handler.ServeHTTP(recorder, request)
	return recorder
}

func TestOpenAPIDescribesExactlyTheServedOperations(t *testing.T) {
	var description struct{ Paths map[string]map[string]any }
	require.NoError(t, yaml.Unmarshal(api.OpenAPI, &description))
	var described []string
	for path, operations := range description.Paths {
		for method := range operations {
			if method != "parameters" {
				described = append(described, strings.ToUpper(method)+" "+path)
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(new(handler).listOperations())), described)
}

func TestEveryOperationRequiresValidAPIToken(t *testing.T) {
	server, keyring := newTestHandler(t)
	expiredToken, err := keyring.IssueAPIToken("portal", time.Now().Add(-time.Second))
	require.NoError(t, err)
	teacherToken, err := keyring.IssueToken(auth.Claims{ParticipantID: "t", MeetingID: "m", Role: signaling.RoleTeacher, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	for pattern := range new(handler).listOperations() {
		for _, token := range []string{"", expiredToken, teacherToken} {
			require.Equal(t, http.StatusUnauthorized, sendRequest(server, pattern, token, "{}").Code, pattern)
		}
	}
	require.Equal(t, http.StatusOK, sendRequest(server, "GET /v1/openapi.yaml", "", "").Code)
}

func TestIssueTokenValidatesItsBody(t *testing.T) {
	server, keyring := newTestHandler(t)
	apiToken, err := keyring.IssueAPIToken("portal", time.Now().Add(time.Hour))
	require.NoError(t, err)
	const valid = `{"meeting_id":"m","participant_id":"p"`
	for body, expectedMessage := range map[string]string{
		valid:                           "unexpected EOF",
		valid + `}{}`:                   "data follows",
		valid + `,"rol":"teacher"}`:     "unknown field",
		valid + `,"lifetime_s":"60"}`:   "lifetime_s cannot be the JSON string",
		valid + `,"role":"principal"}`:  "role is",
		valid + `,"zone":"moon"}`:       "not in the cluster file",
		valid + `,"lifetime_s":700000}`: "the limit is 604800",
		valid + `,"name":"` + strings.Repeat("a", maxBodyBytes) + `"}`: "too large",
	} {
		response := sendRequest(server, "POST /v1/tokens", apiToken, body)
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), expectedMessage)
	}

	var issued struct{ Token, Link string }
	require.NoError(t, json.Unmarshal(sendRequest(server, "POST /v1/tokens", apiToken, valid+`,"lobby":true}`).Body.Bytes(), &issued))
	claims, err := keyring.VerifyToken(issued.Token, time.Now())
	require.NoError(t, err)
	require.Equal(t, auth.Claims{ParticipantID: "p", MeetingID: "m", Role: signaling.RoleStudent, Lobby: true, ExpiresAt: claims.ExpiresAt}, claims)
	require.Equal(t, "https://meet.example/#token="+issued.Token, issued.Link)
}

func FuzzIssueToken(f *testing.F) {
	server, keyring := newTestHandler(f)
	apiToken, err := keyring.IssueAPIToken("portal", time.Now().Add(time.Hour))
	require.NoError(f, err)
	f.Add(`{"meeting_id":"m","participant_id":"p","name":"A","role":"teacher","lifetime_s":3600,"lobby":true}`)
	f.Fuzz(func(t *testing.T, body string) {
		response := sendRequest(server, "POST /v1/tokens", apiToken, body)
		if response.Code == http.StatusBadRequest {
			return
		}
		var issued struct{ Token string }
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &issued))
		if _, err := keyring.VerifyToken(issued.Token, time.Now()); err != nil {
			require.ErrorIs(t, err, auth.ErrExpired)
		}
	})
}
