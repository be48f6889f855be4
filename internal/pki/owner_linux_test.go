package pki

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOwnerOutsideGroupReplacesSecret(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a file a group that excludes its owner")
	}
	const userID, groupID = 1234, 1235
	directory := t.TempDir()
	path := filepath.Join(directory, "token.keys")
	require.NoError(t, os.WriteFile(path, []byte("previous content"), 0o600))
	require.NoError(t, syscall.Chmod(path, 0o640))
	require.NoError(t, syscall.Chmod(filepath.Dir(directory), 0o711))
	require.NoError(t, os.Chown(directory, userID, groupID))
	require.NoError(t, os.Chown(path, userID, groupID))
	result := make(chan error)
	go func() {
		// The file system user ID belongs to the thread, which ends with this goroutine.
		runtime.LockOSThread()
		err := syscall.Setfsuid(userID)
		if err == nil {
			err = writeSecretFile(path, []byte("rotated"))
		}
		result <- err
	}()
	require.NoError(t, <-result)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "rotated", string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, groupID, info.Sys().(*syscall.Stat_t).Gid)
	require.EqualValues(t, 0o640, info.Mode())
}
