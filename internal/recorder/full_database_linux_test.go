package recorder

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/diskspace/diskspacetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	recordingID := c.recordLesson("north.math")
	// Until the media is deleted, every write of the gateway to a file fails, as on a disk that the media has filled.
	gatewayPID := c.SelectRole(pki.RoleGateway)[0].GetPID()
	var previousLimit unix.Rlimit
	require.NoError(t, unix.Prlimit(gatewayPID, unix.RLIMIT_FSIZE, nil, &previousLimit))
	require.NoError(t, unix.Prlimit(gatewayPID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: previousLimit.Max}, nil))
	responses := make(chan string, 1)
	go func() {
		defer close(responses)
		responses <- c.sendRequest("north", "DELETE", "/v1/recordings/"+recordingID, "")
	}()
	c.waitUntil("the media is deleted", func() bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID))
		return os.IsNotExist(err)
	})
	require.NoError(t, unix.Prlimit(gatewayPID, unix.RLIMIT_FSIZE, &previousLimit, nil))
	require.NotContains(t, <-responses, signaling.CodeUnavailable, "the deletion is refused")
	require.Contains(t, c.sendRequest("north", "GET", "/v1/recordings/"+recordingID, ""), "not_found")
}

func TestErasureAndPruneWorkRepeatedlyOnAFullDisk(t *testing.T) {
	t.Parallel()
	diskspacetest.RunInMountNamespace(t, func() { checkRepeatedDeletionsOnFullDisk(t) })
}

func checkRepeatedDeletionsOnFullDisk(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=48m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	c := startTestCluster(t, 1, 1, func(cluster *config.Cluster) { cluster.History.EmbeddedFile = filepath.Join(directory, "history.db") })
	runCommand := func(arguments string) {
		output, err := exec.CommandContext(t.Context(), c.binary, append(strings.Fields(arguments), "--config", c.ConfigPath)...).CombinedOutput()
		require.NoError(t, err, "%s: %s", arguments, output)
	}
	recordingID := c.recordLesson("north.math")
	for _, arguments := range []string{"prune --keep 24h", "history erase student --delete-recordings"} {
		// An erasure truncates the write-ahead log, whose space the next command could reuse.
		runCommand("history erase nobody")
		require.ErrorIs(t, os.WriteFile(filepath.Join(directory, arguments), make([]byte, 48<<20), 0o600), unix.ENOSPC)
		runCommand(arguments)
	}

	// A recorder's backlog on that disk must not take the released reserve.
	runCommand("history erase nobody")
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "full"), make([]byte, 48<<20), 0o600), unix.ENOSPC)
	restoreReserve := database.ReleaseDiskReserve(c.Config)
	require.Error(t, storage.Directory(directory).CreateObject(t.Context(), "backlog", "1"+storage.SegmentSuffix, make([]byte, 4096)))
	require.NoError(t, storage.Directory(directory).CreateObject(t.Context(), "backlog", "1.index", make([]byte, 4096)))
	restoreReserve()

	// The last connection deletes the file of the shared memory, without which SQLite cannot even read.
	runCommand("history erase nobody")
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleRecorder} {
		c.SelectRole(role)[0].Kill()
	}
	require.NoError(t, os.Remove(filepath.Join(directory, "history.db-shm")))
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 48<<20), 0o600), unix.ENOSPC)
	runCommand("recording delete " + recordingID)
}
