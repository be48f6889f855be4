package gateway_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func (c *testCluster) signAsPortal(t *testing.T, participantID string) string {
	content, err := os.ReadFile(filepath.Join(c.SecretsDirectory, pki.TokenKeysFile))
	require.NoError(t, err)
	keys, _, err := pki.ParseTokenKeys(string(content))
	require.NoError(t, err)
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"aud": "galemeet", "sub": participantID, "meeting": "art", "role": "student", "exp": time.Now().Unix() + 3600})
	token.Header["kid"] = keys[0].ID
	signed, err := token.SignedString(keys[0].Secret)
	require.NoError(t, err)
	return signed
}

func TestRevokeMeetingTokensOnRealCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}}})
	joinMeeting := func(gatewayIndex int, token string) error {
		member, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs("")[gatewayIndex:], Token: token, DisableMedia: true, JoinTimeout: stepTimeout}, c.httpClient)
		if err == nil {
			t.Cleanup(member.Close)
		}
		return err
	}
	issueTeacherToken := func() string {
		return strings.TrimSpace(c.runCommand(t, "token", "--meeting", "art", "--participant", "teacher", "--role", "teacher"))
	}
	teacherToken, portalToken, otherToken := issueTeacherToken(), c.signAsPortal(t, "student"), c.signAsPortal(t, "other")
	for index, token := range []string{teacherToken, portalToken, otherToken} {
		require.NoError(t, joinMeeting(index%2, token))
	}

	c.callAPI(t, http.StatusBadRequest, http.MethodPut, "/v1/meetings/math/revocations/"+otherToken, "")
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/math/revocations/"+auth.GetTokenID(otherToken), "")
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/art/revocations/"+auth.GetTokenID(c.apiToken), "")
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/art/revocations/"+auth.GetTokenID(portalToken), "")
	c.runCommand(t, "token", "revoke", teacherToken)
	require.Eventually(t, func() bool { return len(c.describeMeeting(t, "art").Roster.Members) == 1 }, stepTimeout, pollInterval)
	for gatewayIndex, token := range []string{teacherToken, portalToken} {
		require.ErrorContains(t, joinMeeting(gatewayIndex, token), "the token was revoked")
	}
	require.NoError(t, joinMeeting(0, issueTeacherToken()))
	require.Len(t, c.describeMeeting(t, "art").Roster.Members, 2)
	require.Regexp(t, `(?s)api/operator +issue_teacher_token +teacher.*api/portal +revoke_token:`+auth.GetTokenID(portalToken)+
		`.*api/operator +revoke_token:`+auth.GetTokenID(teacherToken), c.runCommand(t, "meeting", "audit", "art"))
}
