//go:build unix

package recovery

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackupChecksItsPath(t *testing.T) {
	s := startTestStore(t, 3)
	path := filepath.Join(t.TempDir(), "backup[1]")
	t.Run("partial files", func(t *testing.T) {
		abandonedPath, activePath, unrelatedPath := generatePartialPath(path), generatePartialPath(path), path+".download.partial"
		for partialPath, age := range map[string]time.Duration{abandonedPath: 2 * time.Hour, activePath: 0, unrelatedPath: 2 * time.Hour} {
			require.NoError(t, os.WriteFile(partialPath, nil, fileMode))
			require.NoError(t, os.Chtimes(partialPath, time.Time{}, time.Now().Add(-age)))
		}
		require.NoError(t, WriteBackup(s.ctx, s.operator, path, nil))
		require.NoFileExists(t, abandonedPath)
		require.FileExists(t, activePath)
		require.FileExists(t, unrelatedPath)
	})
	t.Run("symbolic link", func(t *testing.T) {
		require.NoError(t, os.WriteFile(path, nil, fileMode))
		require.NoError(t, os.Symlink(path, path+".link"))
		require.NoError(t, WriteBackup(s.ctx, s.operator, path+".link", nil))
		require.NoError(t, stageBackup(dataDirectory(t.TempDir()), path, nil))
	})
	t.Run("FIFO", func(t *testing.T) {
		require.NoError(t, syscall.Mkfifo(path+".fifo", fileMode))
		require.ErrorContains(t, WriteBackup(s.ctx, s.operator, path+".fifo", nil), "not a regular file")
	})
}
