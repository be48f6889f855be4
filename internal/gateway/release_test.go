package gateway_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/recovery"
)

const (
	// The two IDs have equal lengths, so that one can replace the other in a record.
	endedMeetingID, archivedMeetingID = "drama", "opera"
	admittedStudent                   = `{"meeting_id":"math","participant_id":"admitted"}`
	// schoolDayEventCount is the webhook's backlog after runSchoolDay: 6 joins, 4 leaves and 4 moderation actions.
	schoolDayEventCount = 14
)

// runSchoolDay leaves a scheduled and an unscheduled lesson running, an ended and an archived one, and future ones.
func (c *releaseCluster) runSchoolDay(t *testing.T, isFirstRelease bool) releaseState {
	require.NoError(t, c.addMember(t, 0, `{"meeting_id":"`+endedMeetingID+`","participant_id":"alone"}`).Leave(t.Context()))
	c.addEarlierLesson(t, isFirstRelease)
	for meetingID, timeUntilStart := range map[string]time.Duration{"math": 0, "assembly": 90 * time.Minute, "play": 90 * time.Minute} {
		c.runCommand(t, "meeting", "schedule", meetingID, "--start", time.Now().Add(timeUntilStart).UTC().Format(time.RFC3339), "--size", "9", "--zone", "north")
	}
	teacher := c.addMember(t, 0, `{"meeting_id":"math","participant_id":"teacher","role":"teacher","name":"Müller"}`)
	student := c.addMember(t, 0, `{"meeting_id":"math","participant_id":"stays"}`)
	require.NoError(t, student.Change(t.Context(), signaling.Change{Hand: new(true)}))
	require.NoError(t, c.addMember(t, 0, `{"meeting_id":"math","participant_id":"leaves"}`).Leave(t.Context()))
	c.addMember(t, 0, `{"meeting_id":"tutoring","participant_id":"tutor","role":"teacher"}`)
	c.addMember(t, 0, bannedStudent)
	require.NoError(t, teacher.Moderate(t.Context(), signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "banned"}))
	for _, action := range [][]string{{"mute_all"}, {"enable_lobby"}, {"admit", "admitted"}} {
		c.runCommand(t, append([]string{"meeting", "moderate", "math"}, action...)...)
	}
	chatText := ""
	if !isFirstRelease {
		chatText = "Größer als 7?"
		require.NoError(t, student.SendChat(t.Context(), chatText))
		c.waitForKey(t, store.CommitteePrefix)
	}
	// The scheduled lesson must continue without a teacher.
	require.NoError(t, teacher.Leave(t.Context()))
	state := c.readState(t)
	state.ChatText = chatText
	require.Len(t, state.Attendance, 4)
	require.Eventually(t, func() bool { return len(c.refused.copyEvents()) > 0 }, 2*stepTimeout, pollInterval)
	state.Events = c.refused.copyEvents()
	return state
}

// applyOperation bypasses store.Client's reads, which refuse an earlier format.
func (c *releaseCluster) applyOperation(t *testing.T, operation clientv3.Op) (response clientv3.OpResponse) {
	secrets, err := pki.Load(c.SecretsDirectory, pki.RoleOperator)
	require.NoError(t, err)
	storeClient, err := store.NewClient(store.ClientOptions{Addresses: []string{c.Config.GlobalControllers[0].StoreClientAddress}, TLS: secrets.NewTLSConfig()})
	require.NoError(t, err)
	defer storeClient.Close()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	require.NoError(t, storeClient.Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) (err error) {
		response, err = etcd.Do(ctx, operation)
		return err
	}))
	return response
}

func (c *releaseCluster) waitForKey(t *testing.T, prefix string) {
	require.Eventually(t, func() bool { return c.applyOperation(t, clientv3.OpGet(prefix, clientv3.WithPrefix())).Get().Count > 0 },
		2*stepTimeout, pollInterval, "no key has the prefix %q", prefix)
}

// addEarlierLesson copies the logged events of endedMeetingID to archivedMeetingID, three hours earlier, and lets the release archive them.
func (c *releaseCluster) addEarlierLesson(t *testing.T, isFirstRelease bool) {
	convert := func(content []byte) []byte {
		return shiftTimes(bytes.ReplaceAll(content, []byte(endedMeetingID), []byte(archivedMeetingID)), time.Now(), -3*time.Hour)
	}
	for _, pair := range c.applyOperation(t, clientv3.OpGet("e/", clientv3.WithPrefix())).Get().Kvs {
		c.applyOperation(t, clientv3.OpPut(string(convert(pair.Key)), string(convertFormat2Value(t, pair, convert))))
	}
	if !isFirstRelease {
		// A gateway archives at its start.
		localcluster.KillAll(c.SelectRole(pki.RoleGateway))
		c.startAll(t)
		c.waitForKey(t, "a/")
	}
}

// A release runs a school day while its webhook's receiver is down, and then every process is killed.
func TestUpgradeFromRelease(t *testing.T) {
	t.Parallel()
	for index, release := range clustertest.Releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			releaseBinary, isFirstRelease := clustertest.BuildRelease(t, release), index == 0
			c := startReleaseCluster(t, releaseBinary, isFirstRelease)
			revokedToken := strings.TrimSpace(c.runCommand(t, "token", "--api", "portal"))
			if c.apiToken = revokedToken; !isFirstRelease {
				c.runCommand(t, "token", "revoke", revokedToken)
				c.issueMeetingsToken(t)
			}
			expected := c.runSchoolDay(t, isFirstRelease)
			lobbyContext, cancelJoins := context.WithCancel(t.Context())
			defer cancelJoins()
			c.enterLobby(lobbyContext, t, "waiting")
			c.enterLobby(lobbyContext, t, "disconnected")
			expected.StoresWaits = index >= 2
			if *updatesFixtures {
				c.writeFixture(t, release, expected)
			}

			localcluster.KillAll(c.Processes)
			cancelJoins()
			releaseSecrets := t.TempDir()
			require.NoError(t, os.CopyFS(releaseSecrets, os.DirFS(c.SecretsDirectory)))
			c.binary = clustertest.BuildBinary(t)
			c.requireState(t, expected)
			c.requireFailover(t)
			if c.apiToken = revokedToken; isFirstRelease {
				// That release has neither revocations nor scopes, and its tokens only read.
				c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")
				c.callAPI(t, http.StatusForbidden, http.MethodPost, "/v1/tokens", bannedStudent)
			} else {
				c.callAPI(t, http.StatusUnauthorized, http.MethodGet, "/v1/schedules", "")
			}

			localcluster.KillAll(c.Processes)
			tokenKeys, err := os.ReadFile(filepath.Join(c.SecretsDirectory, pki.TokenKeysFile))
			require.NoError(t, err)
			require.True(t, strings.HasSuffix(string(tokenKeys), "\nformat 3\n"), "no gateway has appended the format line to the token keys")
			require.NoError(t, os.Rename(filepath.Join(releaseSecrets, pki.TokenKeysFile), filepath.Join(c.SecretsDirectory, pki.TokenKeysFile)))
			c.requireRefusal(t, releaseBinary)
			c.requireRollback(t, releaseBinary, isFirstRelease, expected)
		})
	}
}

// hashStoreFiles returns the SHA-256 of each log segment and database of the global controllers, by path.
func (c *releaseCluster) hashStoreFiles(t *testing.T) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		for name, content := range readStoreFiles(t, controller.DataDirectory) {
			hashes[filepath.Join(controller.Name, name)] = sha256.Sum256(content)
		}
	}
	return hashes
}

// startRefusingControllers returns the global controllers once each has refused its store with releaseBinary.
func (c *releaseCluster) startRefusingControllers(t *testing.T, releaseBinary string) []*localcluster.Process {
	controllers := c.SelectRole(pki.RoleGlobalController)
	for _, controller := range controllers {
		controller.SetBinary(releaseBinary)
		require.NoError(t, errors.Join(os.Truncate(controller.LogPath, 0), controller.Start()))
	}
	refusal := regexp.MustCompile(`store member cannot start yet.*(it has cluster ID|cannot be read or used)`)
	for _, controller := range controllers {
		require.Eventually(t, func() bool { return refusal.MatchString(controller.ReadLogTail()) }, stepTimeout, pollInterval)
		require.False(t, controller.GetStatus().Ready)
	}
	return controllers
}

// requireRefusal expects that releaseBinary neither starts on the stopped, migrated store nor changes it, and restores no new backup.
func (c *releaseCluster) requireRefusal(t *testing.T, releaseBinary string) {
	expected, controllers := c.hashStoreFiles(t), c.startRefusingControllers(t, releaseBinary)
	localcluster.KillAll(controllers)
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runCommand(t, "backup", backupPath, "--data-directory", controllers[0].DataDirectory)
	output, err := exec.CommandContext(t.Context(), releaseBinary, "restore", backupPath, "--config", c.ConfigPath,
		"--name", controllers[0].Name, "--data-directory", controllers[0].DataDirectory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "file does not start with")
	require.Equal(t, expected, c.hashStoreFiles(t))
}

// requireRollback follows the manual's steps.
func (c *releaseCluster) requireRollback(t *testing.T, releaseBinary string, isFirstRelease bool, expected releaseState) {
	var backupPaths []string
	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		paths, err := filepath.Glob(filepath.Join(controller.DataDirectory, recovery.UpgradeBackupName))
		require.NoError(t, errors.Join(err, os.RemoveAll(filepath.Join(controller.DataDirectory, "member"))))
		backupPaths = append(backupPaths, paths...)
	}
	require.Len(t, backupPaths, 1)
	c.binary = releaseBinary
	c.restoreBackup(t, backupPaths[0])
	c.receiver.mutex.Lock()
	clear(c.receiver.events)
	c.receiver.mutex.Unlock()
	c.startAll(t)
	if c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal")); !isFirstRelease {
		c.issueMeetingsToken(t)
	}
	expected.Events, expected.ChatText, expected.StoresWaits = nil, "", false
	actual := c.readState(t)
	if versions := regexp.MustCompile(`\d{13}`); isFirstRelease {
		// That release derives an event's ID from the current generation, which a restore raises.
		expected.Audit, actual.Audit = versions.ReplaceAllString(expected.Audit, ""), versions.ReplaceAllString(actual.Audit, "")
	}
	require.Equal(t, expected, actual)
	require.Eventually(t, func() bool { return len(c.receiver.copyEvents()) == schoolDayEventCount }, stepTimeout, pollInterval)
	c.requireFailover(t)
}

func TestReleaseExitsOnCurrentStoreFormat(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "earlier-controller-keeps-running", "the release keeps running", func(t *testing.T) {
		c := startReleaseCluster(t, clustertest.BuildBinary(t), false)
		localcluster.KillAll(c.Processes)
		for _, controller := range c.startRefusingControllers(t, clustertest.BuildRelease(t, clustertest.Releases[2])) {
			require.Zero(t, controller.GetPID(), "the release keeps running")
		}
	})
}
