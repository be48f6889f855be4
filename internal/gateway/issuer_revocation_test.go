package gateway_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestRevocationOfAPITokenCoversItsMeetingTokens(t *testing.T) {
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}})
	const tokenRequest = `{"meeting_id": "art", "participant_id": "teacher", "role": "teacher"}`
	var issued admin.IssuedToken
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", tokenRequest)), &issued))
	// The scope meetings cannot revoke an API token, nor through it other tokens.
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/art/revocations/"+auth.GetTokenID(c.apiToken), "")
	require.NoError(t, c.joinWithToken(t, 0, issued.Token))
	require.NoError(t, c.joinWithToken(t, 0, c.signAsPortal(t, "other")))

	c.runCommand(t, "token", "revoke", c.apiToken)
	revoked := *c
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
	require.Eventually(t, func() bool { return len(c.describeMeeting(t, "art").Roster.Members) == 1 }, stepTimeout, pollInterval)
	revoked.callAPI(t, http.StatusUnauthorized, http.MethodPost, "/v1/tokens", tokenRequest)
	require.ErrorContains(t, c.joinWithToken(t, 0, issued.Token), "revoked with the API token", "the meeting token outlives its issuer")
	c.addMember(t, 0, tokenRequest)
}
