package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// blockedWriter calls whileBlocked before it takes the body of a successful response.
type blockedWriter struct {
	*httptest.ResponseRecorder
	whileBlocked func()
}

func (w blockedWriter) Write(content []byte) (int, error) {
	if w.Code == http.StatusOK {
		w.whileBlocked()
	}
	return w.ResponseRecorder.Write(content)
}

func TestUnreadResponseHoldsItsSlot(t *testing.T) {
	server := startTestServer(t)
	token := server.issueAPIToken(t, auth.Caller{ID: "office", Scopes: []auth.Scope{auth.ScopeRead}})
	unreadCount := 0
	var sendUnreadRequest func()
	sendUnreadRequest = func() {
		request := httptest.NewRequest(http.MethodGet, "/v1/audit", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		server.ServeHTTP(blockedWriter{httptest.NewRecorder(), func() {
			unreadCount++
			require.Less(t, unreadCount, maxConcurrentRequestCount)
			sendUnreadRequest()
		}}, request)
	}
	sendUnreadRequest()
	require.Equal(t, 103, unreadCount)
	require.Equal(t, http.StatusOK, sendRequest(server, "GET /v1/audit", token, "").Code)
}

func TestSlowReadersOfLargeListsBlockNoOtherList(t *testing.T) {
	server := startTestServer(t)
	var sessions []roster.Event
	for index := range admin.MaxPageSize + 1 {
		sessions = append(sessions, eventstest.NewSession(1, fmt.Sprint("student-", index), time.Now().Add(-time.Hour), time.Minute)...)
	}
	for group := range slices.Chunk(sessions, 200) {
		eventstest.CommitEvents(t, server.store, "math", group...)
	}
	// Each caller's response stays unread while the following callers send their requests.
	var sendUnreadRequests func(callerIDs ...string)
	sendUnreadRequests = func(callerIDs ...string) {
		if len(callerIDs) == 0 {
			return
		}
		request, recorder := httptest.NewRequest(http.MethodGet, "/v1/meetings/math/attendance", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+server.issueAPIToken(t, auth.Caller{ID: callerIDs[0], Scopes: []auth.Scope{auth.ScopeRead}}))
		server.ServeHTTP(blockedWriter{recorder, func() { sendUnreadRequests(callerIDs[1:]...) }}, request)
		require.Equal(t, http.StatusOK, recorder.Code, "list of %s: %.200s", callerIDs[0], recorder.Body)
		require.Contains(t, recorder.Body.String(), fmt.Sprint("student-", admin.MaxPageSize))
	}
	sendUnreadRequests("north", "south", "west", "north")
}
