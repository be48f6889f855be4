package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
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
