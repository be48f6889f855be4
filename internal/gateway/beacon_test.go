package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func (c *testCluster) testApplyBeacons(t *testing.T) {
	// The host's join waits until the meeting has an owner.
	c.addMember(t, 0, `{"meeting_id": "beacon", "participant_id": "host", "name": "Host"}`)
	var issued struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", `{"meeting_id": "beacon", "participant_id": "ada", "name": "Ada"}`)), &issued))
	gatewayURLs := c.GetGatewayURLs("")
	connection, _, err := websocket.Dial(t.Context(), gatewayURLs[0]+signaling.Path, &websocket.DialOptions{HTTPClient: c.httpClient, Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, err)
	buildJoin := func(sessionID string, sequence int, isResume bool) string {
		return fmt.Sprintf(`{"request_id": %d, "join": {"token": %q, "session_id": %q, "connection_sequence": %d, "resume": %t}}`, 2*sequence, issued.Token, sessionID, sequence, isResume)
	}
	require.NoError(t, wsjson.Write(t.Context(), connection, json.RawMessage(buildJoin("page", 1, false))))
	for answer := new(signaling.ServerMessage); answer.Joined == nil; {
		require.NoError(t, wsjson.Read(t.Context(), connection, answer))
		require.Nil(t, answer.Error)
	}
	require.NoError(t, connection.CloseNow())

	postBeacon := func(gatewayURL string, messages ...string) signaling.ErrorCode {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gatewayURL+signaling.Path, strings.NewReader("["+strings.Join(messages, ",")+"]"))
		require.NoError(t, err)
		response, err := c.httpClient.Do(request)
		require.NoError(t, err)
		answer := signaling.ServerMessage{Error: &signaling.Error{}}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		require.NoError(t, response.Body.Close())
		return answer.Error.Code
	}
	buildChange := func(sequence int, isCameraOn bool) string {
		return fmt.Sprintf(`{"request_id": %d, "change": {"camera": %t}}`, 2*sequence+1, isCameraOn)
	}
	hasCamera := func() bool {
		return strings.Contains(strings.ReplaceAll(c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/beacon", ""), " ", ""), `"camera":true`)
	}
	for index, gatewayURL := range gatewayURLs {
		require.Empty(t, postBeacon(gatewayURL, buildJoin("page", 2+index, true), buildChange(2+index, index != 1)))
		require.Equal(t, index != 1, hasCamera(), gatewayURL)
	}

	resume, change := buildJoin("page", 9, true), buildChange(9, false)
	for name, messages := range map[string][]string{
		"delayed beacon": {buildJoin("page", 3, true), buildChange(3, false)},
		"other session":  {buildJoin("other", 9, true), change},
		"new session":    {buildJoin("other", 9, false), change},
		"invalid token":  {strings.Replace(resume, issued.Token, "invalid", 1), change},
		"other request":  {resume, `{"request_id": 19, "leave": {}}`},
		"no change":      {resume},
		"null messages":  {"null", "null"},
		"oversized body": {resume + strings.Repeat(" ", 16<<10), change},
	} {
		require.NotEmpty(t, postBeacon(gatewayURLs[0], messages...), name)
		require.True(t, hasCamera(), name)
	}
}
