//go:build unix

package pki

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationKeepsOwnerAndMode(t *testing.T) {
	directory := generateSecrets(t)
	// Only root can give files to another user.
	expectedUserID := os.Getuid()
	if expectedUserID == 0 {
		expectedUserID = 65534
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Chown(path, expectedUserID, -1))
	}
	// An earlier release has no recorder.
	for _, name := range []string{"recorder.crt", "recorder.key"} {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	require.NoError(t, RenewCertificates(directory))
	require.NoError(t, RotateTokenKeys(directory, true))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, len(paths))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, expectedUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		require.EqualValues(t, 0o600, info.Mode(), path)
	}
}

func TestRotationKeepsGroupAccess(t *testing.T) {
	path := filepath.Join(generateSecrets(t), string(RoleGateway)+".key")
	// Only root can give files to any group.
	expectedGroupID := os.Getgid()
	if os.Getuid() == 0 {
		expectedGroupID = 65534
	}
	require.NoError(t, os.Chown(path, -1, expectedGroupID))
	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, RenewCertificates(filepath.Dir(path)))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, expectedGroupID, info.Sys().(*syscall.Stat_t).Gid)
	require.EqualValues(t, 0o640, info.Mode())
}
