package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupThatOverlapsShardAdditionKeepsEarlierFile(t *testing.T) {
	s := startTestStore(t, 3)
	s.planShard()
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	require.NoError(t, WriteBackups(s.ctx, s.operator, path, nil))
	expected, err := os.ReadFile(path)
	require.NoError(t, err)

	s.writeKeys(1)
	require.ErrorIs(t, WriteBackups(s.ctx, s.operator, path, func(string) error {
		s.writeAddition("overlapping")
		return nil
	}), errAdditionInProgress)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "the refused backup has replaced the earlier one")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
