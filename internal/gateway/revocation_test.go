package gateway_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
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

func (c *testCluster) joinWithToken(t testing.TB, gatewayIndex int, token string) error {
	member, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs("")[gatewayIndex:], Token: token, DisableMedia: true, JoinTimeout: stepTimeout}, c.httpClient)
	if err == nil {
		t.Cleanup(member.Close)
	}
	return err
}

// revokeBareID returns the output of a revocation that must have the exit status of an unverified ID.
func (c *testCluster) revokeBareID(t *testing.T, arguments ...string) string {
	command := exec.CommandContext(t.Context(), c.binary, append([]string{"token", "revoke", "--config", c.ConfigPath}, arguments...)...)
	output, err := command.Output()
	require.Equal(t, 3, command.ProcessState.ExitCode(), err)
	return string(output)
}

func TestRevokeMeetingTokensOnRealCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}}})
	issueTeacherToken := func() string {
		return strings.TrimSpace(c.runCommand(t, "token", "--meeting", "art", "--participant", "teacher", "--role", "teacher"))
	}
	teacherToken, portalToken, otherToken := issueTeacherToken(), c.signAsPortal(t, "student"), c.signAsPortal(t, "other")
	for index, token := range []string{teacherToken, portalToken, otherToken} {
		require.NoError(t, c.joinWithToken(t, index%2, token))
	}

	c.callAPI(t, http.StatusBadRequest, http.MethodPut, "/v1/meetings/math/revocations/"+otherToken, "")
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/math/revocations/"+auth.GetTokenID(otherToken), "")
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/art/revocations/"+auth.GetTokenID(c.apiToken), "")
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/meetings/art/revocations/"+auth.GetTokenID(portalToken), "")
	require.Equal(t, "Revoked token "+auth.GetTokenID(teacherToken)+"\n", c.runCommand(t, "token", "revoke", teacherToken))
	require.Regexp(t, "^Unverified: ", c.revokeBareID(t, "0123456789abcdef"))
	require.JSONEq(t, `{"token_id":"0123456789abcdef","is_verified":false}`, c.revokeBareID(t, "0123456789abcdef", "--json"))
	require.Eventually(t, func() bool { return len(c.describeMeeting(t, "art").Roster.Members) == 1 }, stepTimeout, pollInterval)
	for gatewayIndex, token := range []string{teacherToken, portalToken} {
		require.ErrorContains(t, c.joinWithToken(t, gatewayIndex, token), "the token was revoked")
	}
	require.NoError(t, c.joinWithToken(t, 0, issueTeacherToken()))
	require.Len(t, c.describeMeeting(t, "art").Roster.Members, 2)
	require.Regexp(t, `(?s)api/operator +issue_teacher_token +teacher.*api/portal +revoke_token:`+auth.GetTokenID(portalToken)+
		`.*api/operator +revoke_token:`+auth.GetTokenID(teacherToken), c.runCommand(t, "meeting", "audit", "art"))
}

// requireRevocationAfterRestore revokes a token without an iat claim after a backup, kills every node, deletes the selected data and restores that backup.
func requireRevocationAfterRestore(t *testing.T, losesStore, losesHistory bool) {
	c, backupPath := startReleaseCluster(t, clustertest.BuildBinary(t), false), filepath.Join(t.TempDir(), "backup")
	revokedToken := c.signAsPortal(t, "student")
	c.runCommand(t, "backup", backupPath)
	c.runCommand(t, "token", "revoke", revokedToken)
	require.Contains(t, c.runCommand(t, "meeting", "audit", "art"), "revoke_token")
	localcluster.KillAll(c.Processes)
	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		if losesStore {
			require.NoError(t, os.RemoveAll(controller.DataDirectory))
		}
	}
	if losesHistory {
		require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(c.ConfigPath), "history")))
	}
	c.restoreBackup(t, backupPath)
	c.startAll(t)
	require.NoError(t, c.joinWithToken(t, 0, c.signAsPortal(t, "other")))
	require.ErrorContains(t, c.joinWithToken(t, 0, revokedToken), "the token was revoked", "the restore has revived the token")
}

func TestRestoreKeepsRevocationThatNoGatewayHas(t *testing.T) {
	t.Parallel()
	requireRevocationAfterRestore(t, true, false)
}

func TestRestoreKeepsRevocationThatNeitherGatewayNorDatabaseHas(t *testing.T) {
	t.Parallel()
	requireRevocationAfterRestore(t, false, true)
}

func TestRestoreKeepsRevocationWhoseEveryCopyIsLost(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "restore-without-history-revives-token", "the restore has revived the token", func(t *testing.T) {
		requireRevocationAfterRestore(t, true, true)
	})
}
