package recorder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "full-database-blocks-deletion", `(?s)unavailable.*the deletion is refused`, func(t *testing.T) {
		c := startTestCluster(t, 1, 1)
		c.startTeacher("north.math")
		c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
		c.waitForNewStoredFrame(signaling.SourceMicrophone)
		c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
		recordingID := c.waitForRecordings(1, eventdb.RecordingReady)[0].ID
		// Every write of the gateway to a file fails, as on a full disk. It can still read and delete files.
		require.NoError(t, unix.Prlimit(c.SelectRole(pki.RoleGateway)[0].GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		require.NotContains(t, c.sendRequest("north", "DELETE", "/v1/recordings/"+recordingID, ""), signaling.CodeUnavailable, "the deletion is refused")
		c.waitUntil("the media is deleted", func() bool {
			_, err := os.Stat(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID))
			return os.IsNotExist(err)
		})
	})
}
