package recorder

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func TestRecordingOfCameraAndScreenStartsAtFullResolution(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	c.padPictures()
	c.startTeacher("north.math")
	c.startPublisher("north.math", signaling.RoleStudent, signaling.SourceScreen)
	// The publishers measure their uplinks meanwhile.
	time.Sleep(3 * time.Second)
	c.waitForResponse("POST", "/v1/meetings/north.math/moderation", `{"action":"start_recording","scope":"everyone"}`, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceCamera)
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	recordingID, objects := c.waitForRecordings(1, eventdb.RecordingReady)[0].ID, storage.Directory(filepath.Join(filepath.Dir(c.ConfigPath), "recordings"))
	stored, err := recording.WriteIndex(t.Context(), objects, recordingID, nil)
	require.NoError(t, err)
	media, path := &recording.Media{Index: stored.Index, RecordingID: recordingID, Objects: objects}, filepath.Join(t.TempDir(), "camera.webm")
	reader, err := media.OpenTrack(t.Context(), media.FindTrack(recording.TrackFirstCamera))
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	heights := strings.Fields(runProgram(t, "ffprobe", "-v", "quiet", "-show_entries", "frame=height", "-of", "csv=p=0", path))
	require.Equal(t, "720", heights[0], "the height of the first picture")
}
