package volatiledisk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPowerLossKeepsOnlySynchronizedWrites(t *testing.T) {
	directory := t.TempDir()
	disk, err := Mount(directory, t.TempDir())
	if err != nil {
		t.Skip(err)
	}
	defer func() { require.NoError(t, disk.Unmount()) }()
	failed, running := filepath.Join(directory, "node-1"), filepath.Join(directory, "node-10")
	require.NoError(t, os.Mkdir(failed, 0o750))
	require.NoError(t, os.Mkdir(running, 0o750))

	file, err := os.Create(filepath.Join(failed, "log.partial"))
	require.NoError(t, err)
	_, err = file.WriteString("synchronized")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = file.WriteAt([]byte("overwritten and appended"), 4)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(2))
	require.NoError(t, file.Close())
	require.NoError(t, os.Rename(file.Name(), filepath.Join(failed, "log")))
	require.NoError(t, os.WriteFile(filepath.Join(failed, "new"), []byte("unsynchronized"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(running, "new"), []byte("unsynchronized"), 0o600))

	require.NoError(t, disk.DropUnsyncedWrites(failed))
	for path, expected := range map[string]string{"node-1/log": "synchronized", "node-1/new": "", "node-10/new": "unsynchronized"} {
		content, err := os.ReadFile(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), path)
	}
}

func TestLongestSyncDelayAppliesToItsDirectoryUntilRestored(t *testing.T) {
	var disk Disk
	restoreLong, restoreShort := disk.DelaySyncs("/node-1", time.Minute), disk.DelaySyncs("/node-1", time.Second)
	require.Zero(t, disk.getSyncDelay("/node-10/log"))
	require.Equal(t, time.Minute, disk.getSyncDelay("/node-1/log"))
	restoreLong()
	require.Equal(t, time.Second, disk.getSyncDelay("/node-1/log"))
	restoreShort()
	require.Zero(t, disk.getSyncDelay("/node-1/log"))
}
