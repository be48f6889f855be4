package httpapi

import (
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// testServer has a store but no global leader, so only requests that need none may be sent.
type testServer struct {
	http.Handler
	keyring      *auth.Keyring
	log          *strings.Builder
	store        *store.Client
	stopIngester func()
}

func startTestServer(t testing.TB) testServer {
	return startTestServerOn(t, &config.Cluster{Directory: t.TempDir()})
}

// startTestServerOn uses the history database of cluster.
func startTestServerOn(t testing.TB, cluster *config.Cluster) testServer {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, os.WriteFile(path, []byte("key "+strings.Repeat("ab", 32)), 0o600))
	keyring, err := auth.LoadKeyring(path)
	require.NoError(t, err)
	client, revocations, log := storetest.Connect(t, storetest.StartMember(t)), &admin.Revocations{}, &strings.Builder{}
	require.Error(t, revocations.CheckToken(&auth.Caller{}), "no token is accepted before the revocations are known")
	var follower sync.WaitGroup
	t.Cleanup(follower.Wait)
	follower.Go(func() { _ = revocations.Follow(t.Context(), client) })
	require.Eventually(t, func() bool { return revocations.CheckToken(&auth.Caller{}) == nil }, time.Minute, time.Millisecond)
	environment := &node.Environment{Config: cluster}
	ingester := ingest.New(client, eventdb.New(databasetest.Open(t, environment.Config)), slog.Default(), nil)
	stopIngester := eventstest.StartWorker(t, ingester.Run)
	// The schema migration and the ingester's start would otherwise count toward the timeout of the first request.
	require.Eventually(t, func() bool { return ingester.WaitUntilCurrent(t.Context()) == nil }, time.Minute, 10*time.Millisecond)
	adminClient := admin.NewClient(environment, client)
	t.Cleanup(adminClient.Close)
	return testServer{NewHandler(Services{
		GetCluster: config.NewCluster, Keyring: keyring, CheckRevocation: revocations.CheckToken, PublicURL: "https://meet.example",
		CheckRevocationQuota: revocations.CheckQuota, Admin: adminClient, Logger: slog.New(slog.NewTextHandler(log, nil)),
	}), keyring, log, client, stopIngester}
}

func (s testServer) issueAPIToken(t testing.TB, caller auth.Caller) string {
	token, err := s.keyring.IssueAPIToken(caller, time.Now().Add(time.Hour))
	require.NoError(t, err)
	return token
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
	server := startTestServer(t)
	keyring := server.keyring
	expiredToken, err := keyring.IssueAPIToken(auth.Caller{ID: "portal"}, time.Now().Add(-time.Second))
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
	server := startTestServer(t)
	keyring := server.keyring
	apiToken := server.issueAPIToken(t, auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}})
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
	require.Equal(t, auth.Claims{ParticipantID: "p", MeetingID: "m", Role: signaling.RoleStudent, Lobby: true, ExpiresAt: claims.ExpiresAt, IssuedAt: claims.IssuedAt, TokenID: claims.TokenID,
		IssuerTokenID: auth.GetTokenID(apiToken)}, claims)
	require.Equal(t, "https://meet.example/#token="+issued.Token, issued.Link)

	tomorrow := time.Now().Add(24 * time.Hour).Truncate(time.Second)
	require.NoError(t, json.Unmarshal(sendRequest(server, "POST /v1/tokens", apiToken, valid+`,"not_before":"`+tomorrow.Format(time.RFC3339)+`"}`).Body.Bytes(), &issued))
	for offset, expectedError := range map[time.Duration]error{-time.Second: auth.ErrNotYetValid, 0: nil, 2 * time.Hour: auth.ErrExpired} {
		_, err = keyring.VerifyToken(issued.Token, tomorrow.Add(offset))
		require.ErrorIs(t, err, expectedError)
	}
}

func FuzzIssueToken(f *testing.F) {
	server := startTestServer(f)
	keyring := server.keyring
	apiToken := server.issueAPIToken(f, auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}})
	f.Add(`{"meeting_id":"m","participant_id":"p","name":"A","role":"teacher","lifetime_s":3600,"lobby":true}`)
	f.Fuzz(func(t *testing.T, body string) {
		response := sendRequest(server, "POST /v1/tokens", apiToken, body)
		if response.Code == http.StatusBadRequest {
			return
		}
		var issued struct{ Token string }
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &issued))
		if _, err := keyring.VerifyToken(issued.Token, time.Now()); err != nil && !errors.Is(err, auth.ErrNotYetValid) {
			require.ErrorIs(t, err, auth.ErrExpired)
		}
	})
}
