package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events"
)

var allScopes = []auth.Scope{auth.ScopeMeetings, auth.ScopeFleet}

func TestOneCallerCannotTakeEverySlot(t *testing.T) {
	server := startTestServer(t)
	busyToken := server.issueAPIToken(t, auth.Caller{ID: "north", Scopes: allScopes})
	var requests sync.WaitGroup
	defer requests.Wait()
	for range maxConcurrentRequestCount {
		body, bodyWriter := io.Pipe()
		defer bodyWriter.Close()
		request := httptest.NewRequest(http.MethodPost, "/v1/tokens", body)
		request.Header.Set("Authorization", "Bearer "+busyToken)
		requests.Go(func() {
			defer body.Close()
			server.ServeHTTP(httptest.NewRecorder(), request)
		})
		_, _ = bodyWriter.Write([]byte("{")) // It returns once the request has a slot or was refused.
	}
	otherToken := server.issueAPIToken(t, auth.Caller{ID: "south", Scopes: allScopes})
	require.Equal(t, http.StatusOK, sendRequest(server, "POST /v1/tokens", otherToken, `{"meeting_id":"m","participant_id":"p"}`).Code)
}

func TestAPIMatchesItsDescription(t *testing.T) {
	server := startTestServer(t)
	token := server.issueAPIToken(t, auth.Caller{ID: "portal", Scopes: allScopes})
	assert.Equal(t, http.StatusBadRequest, sendRequest(server, "POST /v1/tokens", token, `{"meeting_id":"m","participant_id":"p","lifetime_s":0}`).Code)

	var expectedActions, actions []string
	for index := range 3 {
		tokenID := fmt.Sprintf("%016x", index)
		require.Equal(t, http.StatusOK, sendRequest(server, "PUT /v1/revocations/"+tokenID, token, "").Code)
		assert.Contains(t, server.log.String(), "target="+tokenID)
		expectedActions = append(expectedActions, "revoke_token:"+tokenID)
	}
	pageToken := ""
	for _, expectedCount := range []int{2, 1} {
		var page struct {
			Events    []events.Event
			NextToken string `json:"next_page_token"`
		}
		require.NoError(t, json.Unmarshal(sendRequest(server, "GET /v1/audit?limit=2&page_token="+pageToken, token, "").Body.Bytes(), &page))
		require.Len(t, page.Events, expectedCount)
		for _, event := range page.Events {
			actions = append(actions, event.Action)
		}
		pageToken = page.NextToken
	}
	require.Equal(t, expectedActions, actions)
	require.Empty(t, pageToken)
}

func TestBodyThatArrivesTooSlowlyCanBeRetried(t *testing.T) {
	server, recorder := startTestServer(t), httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodPost, "/v1/schedules", iotest.ErrReader(os.ErrDeadlineExceeded))
	request.Header.Set("Authorization", "Bearer "+server.issueAPIToken(t, auth.Caller{ID: "portal", Scopes: allScopes}))
	server.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
}
