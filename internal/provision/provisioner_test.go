//go:build unix

package provision_test

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/provision"
)

func newCommandProvisioner(t *testing.T, startScript string, timeout time.Duration) provision.CommandProvisioner {
	return provision.CommandProvisioner{Cluster: &config.Cluster{Directory: t.TempDir(), Topology: config.Topology{Zones: []config.Zone{{
		Name: "spare", Role: config.ZoneRoleOverflow,
		Provisioner: config.Provisioner{
			StartCommand: []string{"sh", "-c", startScript}, StopCommand: []string{"rm", "started"}, CommandTimeout: timeout,
		},
	}}}}}
}

func TestCommandsRunInClusterDirectoryWithZoneName(t *testing.T) {
	provisioner := newCommandProvisioner(t, `printf %s "$GALEMEET_ZONE" > started`, 0)
	require.NoError(t, provisioner.StartZone(t.Context(), "spare"))
	path := filepath.Join(provisioner.Cluster.Directory, "started")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "spare", string(content))
	require.NoError(t, provisioner.StopZone(t.Context(), "spare"))
	require.NoFileExists(t, path)
	require.ErrorContains(t, provisioner.StartZone(t.Context(), "north"), "not an overflow zone")
}

func TestFailedStartReportsExitStatusAndLastOutput(t *testing.T) {
	err := newCommandProvisioner(t, "seq 10000; echo quota exceeded >&2; exit 3", 0).StartZone(t.Context(), "spare")
	require.ErrorContains(t, err, "exit status 3")
	require.ErrorContains(t, err, "quota exceeded")
	require.Less(t, len(err.Error()), 2000)
}

func TestHangingStartIsKilledWithItsChildren(t *testing.T) {
	provisioner := newCommandProvisioner(t, "sleep 600 > pipe & wait", 3*time.Second)
	pipePath := filepath.Join(provisioner.Cluster.Directory, "pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	results := make(chan error, 1)
	go func() { results <- provisioner.StartZone(t.Context(), "spare") }()

	// The pipe ends only when the child that holds it open has exited.
	pipe, err := os.Open(pipePath)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = io.ReadAll(pipe)
	require.NoError(t, err)
	require.ErrorContains(t, <-results, "command_timeout of 3s elapsed")
}
