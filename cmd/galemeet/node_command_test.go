package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

func TestFatalErrorOfNodeIsOneJSONObject(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "zone-controller", "--name", "a", "--config", filepath.Join(t.TempDir(), "absent.yaml")).CombinedOutput()
	require.Error(t, err)
	var entry struct{ Error string }
	require.NoError(t, json.Unmarshal(output, &entry), "%s", output)
	require.Contains(t, entry.Error, "absent.yaml")
}

// Go takes the binary's version from the repository.
func TestContainerBuildGetsTheRepository(t *testing.T) {
	excluded, err := os.ReadFile("../../.dockerignore")
	require.NoError(t, err)
	require.NotContains(t, strings.Fields(string(excluded)), ".git")
}
