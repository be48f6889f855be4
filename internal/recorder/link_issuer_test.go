package recorder

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevocationOfAPITokenCoversItsPlaybackLinks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	linksPath := "/v1/recordings/" + c.recordLesson("north.math") + "/links"
	issueManifestPath := func(apiToken string) string {
		var shared struct{ Link string }
		c.waitUntil("a link is issued", func() bool {
			return json.Unmarshal([]byte(c.sendRequestWithToken(apiToken, "POST", linksPath, "")), &shared) == nil && shared.Link != ""
		})
		path := "/playback/" + strings.Split(shared.Link, "#token=")[1] + "/manifest.json"
		c.waitForResponse("GET", path, "", `"audio-1"`)
		return path
	}
	leakedToken := c.issueAPIToken("north")
	leakedPath, otherPath := issueManifestPath(leakedToken), issueManifestPath(c.issueAPIToken("north"))
	output, err := exec.CommandContext(t.Context(), c.binary, "token", "revoke", leakedToken, "--config", c.ConfigPath).CombinedOutput()
	require.NoError(t, err, string(output))
	c.waitUntil("the gateway has the revocation", func() bool {
		return strings.Contains(c.sendRequestWithToken(leakedToken, "POST", linksPath, ""), "was revoked")
	})
	require.Contains(t, c.sendRequest("north", "GET", leakedPath, ""), "no longer valid")
	c.waitForResponse("GET", otherPath, "", `"audio-1"`)
}
