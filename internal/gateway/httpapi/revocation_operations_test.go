package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestQuotaOfRevocationsLimitsOnlyItsSchool(t *testing.T) {
	t.Parallel()
	server := startTestServer(t)
	issueSchoolToken := func(prefix string) string {
		return server.issueAPIToken(t, auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: prefix})
	}
	revokeID := func(apiToken, meetingID string, index int) int {
		return sendRequest(server, fmt.Sprintf("PUT /v1/meetings/%s/revocations/%016x", meetingID, index), apiToken, "").Code
	}
	leakedToken, ownToken := issueSchoolToken("north"), issueSchoolToken("north")
	require.Equal(t, http.StatusOK, revokeID(leakedToken, "north.math", 0))
	first, err := server.store.ReadEntry(t.Context(), fmt.Sprintf("%snorth.math/%016x", store.RevocationPrefix, 0))
	require.NoError(t, err)
	for firstIndex := 0; firstIndex < admin.MaxRevocationCount; firstIndex += 1000 {
		var writes []clientv3.Op
		for offset := range 1000 {
			writes = append(writes, clientv3.OpPut(fmt.Sprintf("%snorth.math/%016x", store.RevocationPrefix, firstIndex+offset), string(first.Value)))
		}
		require.NoError(t, server.store.Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Txn(ctx).Then(writes...).Commit()
			return err
		}))
	}
	nextIndex := admin.MaxRevocationCount
	waitForStatus := func(apiToken, meetingID string, expected int) {
		require.Eventually(t, func() bool { nextIndex++; return revokeID(apiToken, meetingID, nextIndex) == expected }, 30*time.Second, 10*time.Millisecond)
	}
	waitForStatus(ownToken, "north.math", http.StatusBadRequest)
	require.Equal(t, http.StatusOK, revokeID(ownToken, "north.math", 0), "a repeated revocation needs no quota")
	require.Equal(t, http.StatusOK, revokeID(issueSchoolToken("northern"), "northern.math", 0))
	fleetToken := server.issueAPIToken(t, auth.Caller{ID: "console", Scopes: []auth.Scope{auth.ScopeFleet}})
	require.Equal(t, http.StatusOK, sendRequest(server, "PUT /v1/revocations/"+auth.GetTokenID(leakedToken), fleetToken, "").Code)
	waitForStatus(ownToken, "north.math", http.StatusOK)
}
