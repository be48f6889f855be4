package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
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

func TestCallerWithoutSlotCausesNoReadOfNestedSchools(t *testing.T) {
	server := startTestServer(t)
	eventstest.ApplyOperations(t, server.store, clientv3.OpPut(store.SchoolPrefix+"north-b", ""))
	token := server.issueAPIToken(t, auth.Caller{ID: "office", Scopes: []auth.Scope{auth.ScopeRead}, MeetingIDPrefix: "north"})
	// Only a read of the store can yield 403 for this meeting.
	const nestedPattern = "GET /v1/meetings/north-b.math"
	require.Equal(t, http.StatusForbidden, sendRequest(server, nestedPattern, token, "").Code)
	var occupySlot func()
	occupySlot = func() {
		request, recorder := httptest.NewRequest(http.MethodGet, "/v1/attendance", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		if server.ServeHTTP(blockedWriter{recorder, occupySlot}, request); recorder.Code != http.StatusOK {
			require.Equal(t, recorder.Body.String(), sendRequest(server, nestedPattern, token, "").Body.String())
			require.Contains(t, recorder.Body.String(), errNoSlot.Message)
		}
	}
	occupySlot()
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
	// The copy of that many events into the history can outlast a request's wait for it.
	token := server.issueAPIToken(t, auth.Caller{ID: "east", Scopes: []auth.Scope{auth.ScopeRead}})
	require.Eventually(t, func() bool {
		return sendRequest(server, "GET /v1/meetings/math/attendance?limit=1", token, "").Code == http.StatusOK
	}, time.Minute, 10*time.Millisecond)
	// Each caller's response stays unread while the following callers send their requests.
	var sendUnreadRequests func(callerIDs ...string)
	sendUnreadRequests = func(callerIDs ...string) {
		if len(callerIDs) == 0 {
			return
		}
		request, recorder := httptest.NewRequest(http.MethodGet, "/v1/meetings/math/attendance", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+server.issueAPIToken(t, auth.Caller{ID: callerIDs[0], Scopes: []auth.Scope{auth.ScopeRead}}))
		server.ServeHTTP(blockedWriter{recorder, sync.OnceFunc(func() { sendUnreadRequests(callerIDs[1:]...) })}, request)
		require.Equal(t, http.StatusOK, recorder.Code, "list of %s: %.200s", callerIDs[0], recorder.Body)
		require.Contains(t, recorder.Body.String(), fmt.Sprint("student-", admin.MaxPageSize))
	}
	sendUnreadRequests("north", "south", "west", "north")
}
