package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// format3Release is the only release that writes format 3.
const format3Release = "b5090c41"

// readHistoryOutput returns what the commands show of the history and the schedules.
func (c *releaseCluster) readHistoryOutput(t *testing.T) (output string) {
	for _, command := range []string{"attendance sessions", "attendance lessons", "meeting audit math", "history retention", "webhook export"} {
		output += c.runCommand(t, append(strings.Fields(command), "--json")...)
	}
	return output + c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")
}

// requireStartRefusal starts the stopped process with binary, and kills it once it has logged reason.
func requireStartRefusal(t *testing.T, process *localcluster.Process, binary, reason string) {
	process.SetBinary(binary)
	require.NoError(t, errors.Join(os.Truncate(process.LogPath, 0), process.Start()))
	require.Eventually(t, func() bool { return strings.Contains(process.ReadLogTail(), reason) }, stepTimeout, pollInterval, "%s does not log %q", process.Name, reason)
	require.False(t, process.GetStatus().Ready)
	process.Kill()
}

func TestUpgradeFromFormat3AndRollback(t *testing.T) {
	t.Parallel()
	releaseBinary, binary := clustertest.BuildRelease(t, format3Release), clustertest.BuildBinary(t)
	databasetest.RunWithEachEngine(t, func(t *testing.T, engine *config.Cluster) {
		c, backupPath := startReleaseCluster(t, releaseBinary, false), filepath.Join(t.TempDir(), "backup")
		restartCluster := func(binary string) {
			localcluster.KillAll(c.Processes)
			c.binary = binary
			c.startAll(t)
			c.issueMeetingsToken(t)
		}
		if urlFile := engine.History.DatabaseURLFile; urlFile != "" {
			content, err := os.ReadFile(c.ConfigPath)
			require.NoError(t, errors.Join(err, os.WriteFile(c.ConfigPath, fmt.Appendf(content, "history: {database_url_file: %q}\n", urlFile), 0o600)))
			c.runCommand(t, "history", "attach")
		}
		restartCluster(releaseBinary)
		c.runCommand(t, "meeting", "schedule", "assembly", "--start", "2040-09-03T08:00:00Z", "--size", "9", "--zone", "north")
		teacher := c.addMember(t, 0, `{"meeting_id":"math","participant_id":"teacher","role":"teacher","name":"Müller"}`)
		c.addMember(t, 0, `{"meeting_id":"math","participant_id":"erased"}`)
		c.addMember(t, 0, bannedStudent)
		require.NoError(t, teacher.Moderate(t.Context(), signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "banned"}))
		c.runCommand(t, "history", "erase", "erased")
		c.runCommand(t, "history", "retention", "--set", "400d")
		expected := c.readHistoryOutput(t)
		c.runCommand(t, "backup", backupPath)

		// A rolling upgrade stops at its first controller, and changes nothing.
		controller := c.SelectRole(pki.RoleGlobalController)[0]
		controller.Kill()
		requireStartRefusal(t, controller, binary, "runs a release with another store format")
		require.Equal(t, expected, c.readHistoryOutput(t))

		restartCluster(binary)
		require.Equal(t, expected, c.readHistoryOutput(t))
		_, err := c.joinMeeting(t, 0, stepTimeout, bannedStudent)
		require.ErrorContains(t, err, string(signaling.CodeBanned))
		forwarder := c.SelectRole(pki.RoleForwarder)[0]
		forwarder.Kill()
		requireStartRefusal(t, forwarder, releaseBinary, "does not have the protocol")
		controller.Kill()
		requireStartRefusal(t, controller, releaseBinary, "store member cannot start yet")
		ctx, cancel := context.WithTimeout(t.Context(), 2*stepTimeout)
		defer cancel()
		output, err := exec.CommandContext(ctx, releaseBinary, "history", "erase", "teacher", "--config", c.ConfigPath).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "store is unavailable")
		require.Equal(t, expected, c.readHistoryOutput(t))

		for _, restoringBinary := range []string{binary, releaseBinary} {
			c.binary = restoringBinary
			c.restoreBackup(t, backupPath)
			restartCluster(restoringBinary)
			require.Equal(t, expected, c.readHistoryOutput(t))
		}
	})
}
