package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const historyClassSize = 30

// historyCluster records the sessions that the cluster has acknowledged.
type historyCluster struct {
	*testCluster
	// expectedSessions has "MEETING PARTICIPANT END_REASON", and expectedEvents "MEETING PARTICIPANT KIND".
	expectedSessions, expectedEvents []string
}

func startHistoryCluster(t *testing.T, history config.History) *historyCluster {
	return &historyCluster{testCluster: startWebhookCluster(t, func(cluster *config.Cluster) {
		cluster.History, cluster.Lease.OutageDuration, cluster.Gateway.MemberTimeout = history, 0, 10*time.Minute
	})}
}

// runClass lets students join and leave over 1.5 s, and calls injectFault after the first has left.
func (c *historyCluster) runClass(t *testing.T, meetingID string, injectFault func()) {
	tokens := make([]string, historyClassSize)
	for index := range tokens {
		var issued struct{ Token string }
		request, label := fmt.Sprintf(`{"meeting_id":%q,"participant_id":"s%d"}`, meetingID, index), fmt.Sprintf("%s s%d", meetingID, index)
		require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", request)), &issued))
		tokens[index], c.expectedSessions, c.expectedEvents = issued.Token, append(c.expectedSessions, label+" left"), append(c.expectedEvents, label+" joined", label+" left")
	}
	runSession := func(index int) {
		time.Sleep(time.Duration(index) * 50 * time.Millisecond)
		member, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: tokens[index], DisableMedia: true, JoinTimeout: stepTimeout}, c.httpClient)
		if assert.NoError(t, err) {
			defer member.Close()
			ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
			defer cancel()
			assert.NoError(t, member.Leave(ctx))
		}
	}
	var students sync.WaitGroup
	defer students.Wait()
	for index := 1; index < historyClassSize; index++ {
		students.Go(func() { runSession(index) })
	}
	runSession(0)
	injectFault()
}

func (c *historyCluster) requireCompleteHistory(t *testing.T) {
	c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/attendance?limit=1", "")
	var sessions []admin.Attendance
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, "attendance", "sessions", "--meeting-prefix", "north", "--json")), &sessions))
	var sessionLabels []string
	for _, session := range sessions {
		sessionLabels = append(sessionLabels, fmt.Sprint(session.MeetingID, " ", session.ParticipantID, " ", session.EndReason))
	}
	require.ElementsMatch(t, c.expectedSessions, sessionLabels)
	assert.Eventually(t, func() bool { return len(c.receiver.copyEvents()) >= len(c.expectedEvents) }, stepTimeout, pollInterval)
	var eventLabels []string
	for _, event := range c.receiver.copyEvents() {
		eventLabels = append(eventLabels, fmt.Sprint(event.MeetingID, " ", event.ParticipantID, " ", event.Kind))
	}
	require.ElementsMatch(t, c.expectedEvents, eventLabels)
}

// restoreBackup calls whileStopped after it has killed the global controllers and the gateways.
func (c *historyCluster) restoreBackup(t *testing.T, backupPath string, whileStopped func()) {
	processes := append(c.SelectRole(pki.RoleGlobalController), c.SelectRole(pki.RoleGateway)...)
	localcluster.KillAll(processes)
	whileStopped()
	c.runCommand(t, "restore", backupPath, "--name", processes[0].Name, "--data-directory", processes[0].DataDirectory, "--keep-api-tokens")
	startProcesses(t, processes...)
}

func startProcesses(t *testing.T, processes ...*localcluster.Process) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	for _, process := range processes {
		require.NoError(t, process.Start())
	}
	for _, process := range processes {
		require.NoError(t, process.WaitUntilReady(ctx))
	}
}

func TestHistoryHasEachSessionOnceAfterKillsAndRestore(t *testing.T) {
	server, backupPath := databasetest.StartPostgreSQL(t), filepath.Join(t.TempDir(), "backup")
	c := startHistoryCluster(t, server.GetCluster().History)
	c.runClass(t, "north.database", server.Kill)
	c.runCommand(t, "backup", backupPath)
	server.Start()
	c.runClass(t, "north.workers", func() {
		localcluster.KillAll(c.SelectRole(pki.RoleGateway))
		startProcesses(t, c.SelectRole(pki.RoleGateway)...)
	})
	c.runClass(t, "north.leader", func() {
		var leader *localcluster.Process
		require.Eventually(t, func() bool { leader = c.FindGlobalLeader(); return leader != nil }, stepTimeout, pollInterval)
		leader.Kill()
	})
	c.requireCompleteHistory(t)
	c.restoreBackup(t, backupPath, func() {})
	c.runClass(t, "north.restored", func() {})
	c.requireCompleteHistory(t)
	require.NotContains(t, c.runCommand(t, "audit"), "history_gap")
}

func TestBackupRestoresEmbeddedDatabase(t *testing.T) {
	c, backupPath := startHistoryCluster(t, config.History{}), filepath.Join(t.TempDir(), "backup")
	c.runClass(t, "north.math", func() { c.runCommand(t, "history", "retention", "--set", "400d") })
	c.runCommand(t, "backup", backupPath)
	databasePath, err := c.Config.GetEmbeddedDatabasePath()
	require.NoError(t, err)
	c.restoreBackup(t, backupPath, func() { require.NoError(t, os.Remove(databasePath)) })
	c.requireCompleteHistory(t)

	output, err := exec.CommandContext(t.Context(), c.binary, "history", "retention", "--set", "30d", "--config", c.ConfigPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "present 400 days; add --delete-older")
	require.Contains(t, c.runCommand(t, "recording", "retention"), "is 90 days")
	require.Contains(t, c.runCommand(t, "recording", "retention", "--set", "30d", "--delete-older"), "is 30 days")
	require.Contains(t, c.runCommand(t, "history", "retention"), "is 400 days")
	require.Contains(t, c.runCommand(t, "history", "erase", "s7"), "Erased 3 records")
	require.Regexp(t, fmt.Sprintf(`\nnorth\.math +\d+ +\S+Z +\S+Z +%d\n$`, historyClassSize-1), c.runCommand(t, "attendance", "lessons"))
}

// eraseStore kills the global and zone controllers, deletes the store, and returns those processes.
func (c *historyCluster) eraseStore(t *testing.T) []*localcluster.Process {
	processes := append(c.SelectRole(pki.RoleGlobalController), c.SelectRole(pki.RoleZoneController)...)
	localcluster.KillAll(processes)
	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		require.NoError(t, os.RemoveAll(controller.DataDirectory))
	}
	return processes
}

// Only the database and the running gateways know the earlier generations.
func TestRestoreAndBootstrapOnEmptyDisksRepeatNoGeneration(t *testing.T) {
	c, backupPath := startHistoryCluster(t, config.History{}), filepath.Join(t.TempDir(), "backup")
	c.requireCompleteHistory(t)
	c.runCommand(t, "backup", backupPath)
	for _, generation := range []string{"2", "3"} {
		processes := c.eraseStore(t)
		require.Contains(t, c.runCommand(t, "restore", backupPath, "--name", processes[0].Name, "--data-directory", processes[0].DataDirectory, "--keep-api-tokens"), "generation "+generation)
		startProcesses(t, processes...)
		c.runClass(t, "north.restored-"+generation, func() {})
		c.requireCompleteHistory(t)
	}
	processes := c.eraseStore(t)
	for _, process := range processes {
		require.NoError(t, process.Start())
	}
	require.Contains(t, c.runCommand(t, "bootstrap"), "as generation 4")
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
	c.runClass(t, "north.bootstrapped", func() {})
	c.requireCompleteHistory(t)
}
