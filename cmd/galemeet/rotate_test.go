package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondTokenKeyRotationRequiresConfirmation(t *testing.T) {
	initializeCluster(t)
	readKeys := func() string {
		content, err := os.ReadFile("secrets/token.keys")
		require.NoError(t, err)
		require.Regexp(t, `^(\w{8} [0-9a-f]{64}\n)+format 3\n$`, string(content))
		return string(content)
	}
	initialKeyID := readKeys()[:8]
	_, err := executeCommand(t, "rotate token-key")
	require.NoError(t, err)
	expected := readKeys()
	_, err = executeCommand(t, "rotate token-key")
	require.ErrorContains(t, err, "pass --revoke")
	require.Equal(t, expected, readKeys())
	_, err = executeCommand(t, "rotate token-key --revoke")
	require.NoError(t, err)
	require.NotContains(t, readKeys(), initialKeyID)
}
