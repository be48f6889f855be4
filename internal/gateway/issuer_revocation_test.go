package gateway_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestRevocationOfAPITokenCoversItsMeetingTokens(t *testing.T) {
	knownbug.ExpectFailure(t, "meeting-token-outlives-issuer", "the meeting token outlives its issuer", func(t *testing.T) {
		c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}})
		const tokenRequest = `{"meeting_id": "art", "participant_id": "teacher", "role": "teacher"}`
		var issued admin.IssuedToken
		require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", tokenRequest)), &issued))
		c.runCommand(t, "token", "revoke", c.apiToken)

		// The gateway applies revocations in order, so it knows the first once it refuses the second.
		markerToken := c.signAsPortal(t, "marker")
		c.runCommand(t, "token", "revoke", markerToken)
		require.Eventually(t, func() bool { return c.joinWithToken(t, 0, markerToken) != nil }, stepTimeout, pollInterval)
		c.callAPI(t, http.StatusUnauthorized, http.MethodPost, "/v1/tokens", tokenRequest)

		require.Error(t, c.joinWithToken(t, 0, issued.Token), "the meeting token outlives its issuer")
	})
}
