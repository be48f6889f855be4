package gateway_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const fixturePath = "testdata/first_release.json.gz"

var updatesFixture = flag.Bool("release.update", false, "make the TestOpenStoreOf tests write their fixtures")

// releaseFixture is a backup that the first release wrote, with what that release showed of it.
type releaseFixture struct {
	Time   time.Time
	Backup []byte
	State  json.RawMessage
}

func (c *releaseCluster) writeFixture(t *testing.T, path string, state releaseState) {
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runCommand(t, "backup", backupPath)
	backup, readErr := os.ReadFile(backupPath)
	encodedState, err := json.Marshal(state)
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	require.NoError(t, errors.Join(readErr, err, json.NewEncoder(compressor).Encode(releaseFixture{time.Now(), backup, encodedState}), compressor.Close()))
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
}

// readFixture moves the fixture's times into the last hour, because its events and schedules would have expired.
func readFixture(t *testing.T, path string, shiftBackupTimes func([]byte, time.Time, time.Duration) []byte) (backupPath string, state releaseState) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	require.NoError(t, err)
	var fixture releaseFixture
	require.NoError(t, json.NewDecoder(decompressor).Decode(&fixture))
	shift := time.Since(fixture.Time).Truncate(time.Hour)
	require.NoError(t, json.Unmarshal(shiftTimes(fixture.State, fixture.Time, shift), &state))
	database := shiftBackupTimes(fixture.Backup[:len(fixture.Backup)-sha256.Size], fixture.Time, shift)
	checksum, backupPath := sha256.Sum256(database), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(backupPath, append(database, checksum[:]...), 0o600))
	return backupPath, state
}

// shiftTimes adds shift, which is whole hours, to each date, and to each Unix millisecond near
// fixtureTime that is written as a varint or as a decimal number. No length changes.
func shiftTimes(content []byte, fixtureTime time.Time, shift time.Duration) []byte {
	const hourLayout = "2006-01-02T15"
	shiftUnixMs := func(unixMs int64) int64 {
		if time.UnixMilli(unixMs).Sub(fixtureTime).Abs() > 2*time.Hour {
			return unixMs
		}
		return unixMs + shift.Milliseconds()
	}
	content = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d|[1-9]\d{12}`).ReplaceAllFunc(content, func(text []byte) []byte {
		if hour, err := time.Parse(hourLayout, string(text)); err == nil {
			return hour.Add(shift).AppendFormat(nil, hourLayout)
		}
		unixMs, _ := strconv.ParseInt(string(text), 10, 64)
		return strconv.AppendInt(nil, shiftUnixMs(unixMs), 10)
	})
	for offset := range content {
		if value, length := binary.Uvarint(content[offset:]); length > 0 && shiftUnixMs(int64(value)) != int64(value) {
			binary.PutUvarint(content[offset:], uint64(shiftUnixMs(int64(value))))
		}
	}
	return content
}

// This test needs no git history. It also covers the revocations that a backup lacks.
func TestRestoreBackupOfFirstRelease(t *testing.T) {
	t.Parallel()
	backupPath, expected := readFixture(t, fixturePath, shiftTimes)
	c := startReleaseCluster(t, clustertest.BuildBinary(t), 1, map[string]any{"node_duration": "1500ms", "outage_duration": "6s"})
	revokedToken := c.apiToken
	c.runCommand(t, "token", "revoke", revokedToken)
	// A token names the second of its issue.
	time.Sleep(time.Second)
	c.isReceiverUp.Store(true)
	restoreBackup := func(flags ...string) string {
		localcluster.KillAll(c.Processes)
		target := c.SelectRole(pki.RoleGlobalController)[0]
		output := c.runCommand(t, append([]string{"restore", backupPath, "--name", target.Name, "--data-directory", target.DataDirectory}, flags...)...)
		c.startAll(t)
		return output
	}
	require.Contains(t, restoreBackup(), "all earlier API tokens are revoked")
	require.Contains(t, c.callAPI(t, http.StatusUnauthorized, http.MethodGet, "/v1/schedules", ""), "a restore of the store")
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
	require.Equal(t, expected, c.readState(t, c.receiver))
	_, err := c.joinMeeting(t, 0, stepTimeout, bannedStudent)
	require.ErrorContains(t, err, string(signaling.CodeBanned))

	require.Contains(t, restoreBackup("--keep-api-tokens"), "repeat galemeet token revoke")
	c.apiToken = revokedToken
	c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")
}
