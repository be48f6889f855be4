package gateway_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

func (c *testCluster) testStartLessonWithScheduledPolicy(t *testing.T) {
	startTime := time.Now().Add(time.Hour).Format(time.RFC3339)
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/history",
		`{"start_time":"`+startTime+`","declared_size":28,"zone":"north","policy":{"chat_disabled":true,"banned_ids":["banned"]}}`)
	_, err := c.joinMeeting(t, 0, stepTimeout, `{"meeting_id":"history","participant_id":"banned"}`)
	require.ErrorContains(t, err, string(signaling.CodeBanned))

	var issued struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", `{"meeting_id":"history","participant_id":"early"}`)), &issued))
	results := make(chan error, 1)
	go func() {
		early, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: issued.Token, DisableMedia: true}, c.httpClient)
		if err == nil {
			defer early.Close()
			err = early.SendChat(t.Context(), "hello")
		}
		results <- err
	}()
	require.Eventually(t, func() bool { return c.describeMeeting(t, "history").Lobby.Count == 1 }, stepTimeout, pollInterval)
	c.addMember(t, 1, `{"meeting_id":"history","participant_id":"teacher","role":"teacher"}`)
	require.ErrorContains(t, <-results, "turned the chat off")
	require.Regexp(t, `banned +- +banned`, c.runCommand(t, "meeting", "show", "history"))
	c.runCommand(t, "meeting", "moderate", "history", "end")
	c.runCommand(t, "meeting", "unschedule", "history")
}
