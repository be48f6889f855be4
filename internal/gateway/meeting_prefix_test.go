package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestPrefixOmitsOnlyRegisteredSchoolOnRealCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}})
	const ownID, registeredID = "district-a.math", "district-b.math"
	formatTokenRequest := func(meetingID string) string {
		return fmt.Sprintf(`{"meeting_id":%q,"participant_id":"ada","role":"teacher"}`, meetingID)
	}
	for _, meetingID := range []string{ownID, registeredID} {
		_, err := c.joinMeeting(t, 0, stepTimeout, formatTokenRequest(meetingID))
		require.NoError(t, err)
		c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/"+meetingID, `{"start_time":"`+time.Now().Add(24*time.Hour).Format(time.RFC3339)+`","declared_size":3,"zone":"north"}`)
	}
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "district", "--scope", "meetings", "--meeting-prefix", "district"))
	listPaths := []string{"/v1/meetings", "/v1/schedules", "/v1/schedules?meeting_prefix=district-", "/v1/attendance", "/v1/attendance/lessons"}
	for _, path := range listPaths {
		require.Eventually(t, func() bool {
			body := c.callAPI(t, http.StatusOK, http.MethodGet, path, "")
			return strings.Contains(body, ownID) && strings.Contains(body, registeredID)
		}, stepTimeout, pollInterval, path)
	}

	earlierTokens := map[string]string{}
	for _, meetingID := range []string{ownID, registeredID} {
		var issued struct{ Token string }
		require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", formatTokenRequest(meetingID))), &issued))
		earlierTokens[meetingID] = issued.Token
	}
	joinWithEarlierToken := func(meetingID string) error {
		member, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: earlierTokens[meetingID], DisableMedia: true, JoinTimeout: stepTimeout}, c.httpClient)
		if err == nil {
			member.Close()
		}
		return err
	}
	require.NoError(t, joinWithEarlierToken(registeredID))

	c.registerSchool(t, "district-b")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.ErrorContains(collector, joinWithEarlierToken(registeredID), `before "district-b" was registered`)
	}, stepTimeout, pollInterval)
	require.NoError(t, joinWithEarlierToken(ownID))
	for _, path := range listPaths {
		body := c.callAPI(t, http.StatusOK, http.MethodGet, path, "")
		require.Contains(t, body, ownID, path)
		require.NotContains(t, body, registeredID, path)
	}
	for meetingID, expectedStatus := range map[string]int{ownID: http.StatusOK, registeredID: http.StatusForbidden} {
		c.callAPI(t, expectedStatus, http.MethodPost, "/v1/tokens", formatTokenRequest(meetingID))
		c.callAPI(t, expectedStatus, http.MethodGet, "/v1/schedules/"+meetingID, "")
		c.callAPI(t, expectedStatus, http.MethodGet, "/v1/meetings/"+meetingID, "")
	}
}
