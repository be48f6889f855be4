package gateway_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

var updatesFixtures = flag.Bool("release.update", false, "make TestUpgradeFromRelease write the fixtures in testdata")

// releaseFixture has files that a release wrote, with what that release showed of them.
type releaseFixture struct {
	Time   time.Time
	Backup []byte
	// StoreFiles is the result of readStoreFiles for the killed leader.
	StoreFiles map[string][]byte
	State      json.RawMessage
}

func getFixturePath(release string) string { return "testdata/release_" + release + ".json.gz" }

// readStoreFiles returns the database and the log segments in dataDirectory by relative path, without the log's preallocated space.
func readStoreFiles(t *testing.T, dataDirectory string) map[string][]byte {
	const maxPaddingBytes = 4096
	names, err := fs.Glob(os.DirFS(dataDirectory), "member/wal/*.wal")
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range append(names, "member/snap/db") {
		content, err := os.ReadFile(filepath.Join(dataDirectory, name))
		require.NoError(t, err)
		if files[name] = content; filepath.Ext(name) == ".wal" {
			files[name] = content[:bytes.Index(content, make([]byte, maxPaddingBytes))+maxPaddingBytes]
		}
	}
	return files
}

// writeFixture kills the cluster.
func (c *releaseCluster) writeFixture(t *testing.T, release string, state releaseState) {
	backupPath, leader := filepath.Join(t.TempDir(), "backup"), c.FindGlobalLeader()
	c.runCommand(t, "backup", backupPath)
	localcluster.KillAll(c.Processes)
	backup, readErr := os.ReadFile(backupPath)
	encodedState, err := json.Marshal(state)
	fixture := releaseFixture{time.Now(), backup, readStoreFiles(t, leader.DataDirectory), encodedState}
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	require.NoError(t, errors.Join(readErr, err, json.NewEncoder(compressor).Encode(fixture), compressor.Close()))
	require.NoError(t, os.WriteFile(getFixturePath(release), content.Bytes(), 0o600))
}

func readFixture(t *testing.T, release string) (fixture releaseFixture) {
	content, err := os.ReadFile(getFixturePath(release))
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(decompressor).Decode(&fixture))
	return fixture
}

// This test needs no git history. It moves each fixture's times to the present, because its events and schedules would have expired.
func TestRestoreFixtureOfRelease(t *testing.T) {
	t.Parallel()
	for _, release := range clustertest.Releases {
		for _, source := range []string{"backup", "store"} {
			t.Run(release+"/"+source, func(t *testing.T) {
				t.Parallel()
				fixture, c := readFixture(t, release), startReleaseCluster(t, clustertest.BuildBinary(t), false)
				if source == "store" {
					fixture.Backup = c.backUpStoreFiles(t, fixture.StoreFiles)
				}
				shift := time.Since(fixture.Time).Truncate(time.Second)
				convert := func(content []byte) []byte { return shiftTimes(content, fixture.Time, shift) }
				var expected releaseState
				require.NoError(t, json.Unmarshal(convert(fixture.State), &expected))
				c.restoreBackup(t, convertFormat2Backup(t, fixture.Backup, convert))
				c.requireState(t, expected)
			})
		}
	}
}

func (c *releaseCluster) backUpStoreFiles(t *testing.T, files map[string][]byte) []byte {
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
	c.runCommand(t, "backup", filepath.Join(directory, "backup"), "--data-directory", directory)
	backup, err := os.ReadFile(filepath.Join(directory, "backup"))
	require.NoError(t, err)
	return backup
}

func TestRestoreRevokesAPITokensUnlessToldToKeepThem(t *testing.T) {
	t.Parallel()
	c, backupPath := startReleaseCluster(t, clustertest.BuildBinary(t), false), filepath.Join(t.TempDir(), "backup")
	c.issueMeetingsToken(t)
	c.runCommand(t, "backup", backupPath)
	// A token names the second of its issue.
	time.Sleep(time.Second)
	require.Contains(t, c.restoreBackup(t, backupPath), "all earlier API tokens are revoked")
	c.startAll(t)
	require.Contains(t, c.callAPI(t, http.StatusUnauthorized, http.MethodGet, "/v1/schedules", ""), "a restore of the store")

	require.Contains(t, c.restoreBackup(t, backupPath, "--keep-api-tokens"), "repeat galemeet token revoke")
	c.startAll(t)
	c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")
}
