package recorder

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func TestCorruptIndexIsRebuiltFromTheSegments(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	recordingID := c.recordLesson("north.math")
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID, "*"+storage.IndexSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		// The result is valid JSON.
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("audio-1"), []byte("audio-9")), 0o600))
	}
	token, err := c.keyring.IssuePlaybackToken(recordingID, "north.math", "", time.Now().Add(time.Hour))
	require.NoError(t, err)
	require.Contains(t, c.waitForResponse("GET", "/playback/"+token+"/manifest.json", "", `"tracks"`), `"audio-1"`)
}

func TestEmptyOrMissingIndexIsRebuiltAlthoughItIsCached(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	recordingID := c.recordLesson("north.math")
	token, err := c.keyring.IssuePlaybackToken(recordingID, "north.math", "", time.Now().Add(time.Hour))
	require.NoError(t, err)
	manifestPath := "/playback/" + token + "/manifest.json"
	c.waitForResponse("GET", manifestPath, "", `"tracks"`)
	for _, corruptIndex := range []func(path string) error{func(path string) error { return os.Truncate(path, 0) }, os.Remove} {
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID, "*"+storage.IndexSuffix))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, corruptIndex(path))
		}
		require.Contains(t, c.waitForResponse("GET", manifestPath, "", `"tracks"`), `"audio-1"`)
	}
}

func TestIndexThatWasRebuiltFromAnIncompleteCopyGetsTheLaterSegments(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	c.startTeacher("north.math")
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	for range 2 {
		c.waitForNewStoredFrame(signaling.SourceMicrophone)
	}
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	recordingID := c.waitForRecordings(1, eventdb.RecordingReady)[0].ID
	token, err := c.keyring.IssuePlaybackToken(recordingID, "north.math", "", time.Now().Add(time.Hour))
	require.NoError(t, err)
	manifestPath, directory := "/playback/"+token+"/manifest.json", filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID)
	completeManifest := c.waitForResponse("GET", manifestPath, "", `"tracks"`)
	segmentPaths, segmentErr := filepath.Glob(filepath.Join(directory, "*"+recording.SegmentSuffix))
	indexPaths, err := filepath.Glob(filepath.Join(directory, "*"+storage.IndexSuffix))
	require.NoError(t, errors.Join(segmentErr, err))
	require.Greater(t, len(segmentPaths), 1)
	movedPath := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.Rename(segmentPaths[0], movedPath))
	for _, path := range indexPaths {
		require.NoError(t, os.Truncate(path, 0))
	}
	require.NotEqual(t, completeManifest, c.waitForResponse("GET", manifestPath, "", `"tracks"`))
	// Each failed request has made the recording due, and a remaining pass would index the segment.
	opened := databasetest.Open(t, c.Config)
	c.waitUntil("the recording is not due", func() bool {
		dueCount, err := database.QueryValue[int](t.Context(), opened, "SELECT count(*) FROM recording_uploads")
		return err == nil && dueCount == 0
	})
	require.NoError(t, os.Rename(movedPath, segmentPaths[0]))
	c.waitForResponse("GET", manifestPath, "", completeManifest)
}

func TestMissingIndexIsNotRebuiltFromAnIncompleteCopy(t *testing.T) {
	t.Parallel()
	objects := storage.Directory(t.TempDir())
	storeSession(t, objects, 1, 1, true)
	stored, err := recording.WriteIndex(t.Context(), objects, "id", nil)
	require.NoError(t, err)
	lacksOnlyIndex := func() bool {
		return recording.LacksOnlyIndex(t.Context(), objects, "id", stored.Name, stored.ByteCount)
	}
	require.False(t, lacksOnlyIndex())
	require.NoError(t, objects.DeleteObject("id", stored.Name))
	require.True(t, lacksOnlyIndex())
	require.NoError(t, objects.DeleteObject("id", stored.Tracks[0].Extents[0].SegmentName))
	require.False(t, lacksOnlyIndex())
}
