package recorder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	c.startTeacher("north.math")
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	recordingID := c.waitForRecordings(1, eventdb.RecordingReady)[0].ID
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
