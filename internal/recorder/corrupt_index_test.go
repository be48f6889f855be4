package recorder

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
