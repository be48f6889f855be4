//go:build unix

package provision_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommandEndsWithKilledLeader(t *testing.T) { requireCommandEnds(t, syscall.SIGKILL) }

func TestCommandEndsWithPausedLeader(t *testing.T) { requireCommandEnds(t, syscall.SIGSTOP) }

func TestCommandOfRunningLeaderOutlastsHeartbeatTimeout(t *testing.T) {
	require.NoError(t, newCommandProvisioner(t, "sleep 4", 0).StartZone(t.Context(), "spare"))
}

func requireCommandEnds(t *testing.T, leaderSignal syscall.Signal) {
	const directoryVariable = "GALEMEET_TEST_LEADER_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		provisioner := newCommandProvisioner(t, "(sleep 20; echo survived) > pipe & wait", time.Minute)
		provisioner.Cluster.Directory = directory
		require.NoError(t, provisioner.StartZone(t.Context(), "spare"))
		return
	}
	directory := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "pipe"), 0o600))
	leader := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	leader.Env = append(os.Environ(), directoryVariable+"="+directory, "TMPDIR="+directory)
	require.NoError(t, leader.Start())
	pipe, err := os.Open(filepath.Join(directory, "pipe"))
	require.NoError(t, err)
	defer pipe.Close()
	require.NoError(t, leader.Process.Signal(leaderSignal))
	output, err := io.ReadAll(pipe)
	require.NoError(t, leader.Process.Kill())
	require.ErrorContains(t, leader.Wait(), "killed")
	require.NoError(t, err)
	require.Empty(t, string(output))
}

func TestBackgroundProcessOutlivesSuccessfulCommand(t *testing.T) {
	provisioner := newCommandProvisioner(t, "mkfifo pipe; (echo survived > pipe) >/dev/null 2>&1 &", 0)
	provisioner.Cluster.Zones[0].Provisioner.StopCommand = []string{"grep", "survived", "pipe"}
	require.NoError(t, provisioner.StartZone(t.Context(), "spare"))
	require.NoError(t, provisioner.StopZone(t.Context(), "spare"))
}

func TestExampleScriptReachesEveryHostAfterFailure(t *testing.T) {
	const hostCount = 200
	scriptPath, err := filepath.Abs("../../deploy/overflow.sh")
	require.NoError(t, err)
	provisioner := newCommandProvisioner(t, "", 0)
	provisioner.Cluster.Zones[0].Provisioner.StartCommand = []string{scriptPath, "start"}
	t.Chdir(provisioner.Cluster.Directory)
	// This ssh opens no connection.
	t.Setenv("PATH", provisioner.Cluster.Directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	require.NoError(t, os.WriteFile("ssh", []byte("#!/bin/sh\ncase \"$*\" in *unreachable*) exit 255;; esac\necho >>calls\n"), 0o700))
	hosts := []byte("unreachable.invalid forwarder\n")
	for index := range hostCount {
		hosts = fmt.Appendf(hosts, "host-%d.invalid forwarder-%d\n", index, index)
	}
	require.NoError(t, os.WriteFile("spare.hosts", hosts, 0o600))
	startErr := provisioner.StartZone(t.Context(), "spare")
	calls, err := os.ReadFile("calls")
	require.NoError(t, err)
	require.Equal(t, hostCount, strings.Count(string(calls), "\n"))
	require.ErrorContains(t, startErr, "unreachable.invalid")
}

func TestCheckCommandsRequiresInterpreter(t *testing.T) {
	provisioner := newCommandProvisioner(t, "", 0)
	provisioner.Cluster.Zones[0].Provisioner.StartCommand = []string{"./start"}
	path := filepath.Join(provisioner.Cluster.Directory, "start")
	for script, expectedError := range map[string]string{"#! /missing/sh -e\n": `interpreter "/missing/sh"`, "#!/bin/sh\r\n": `interpreter "/bin/sh\r"`} {
		require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
		require.ErrorContains(t, provisioner.CheckCommands(), expectedError)
	}
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh -e\n"), 0o700))
	require.NoError(t, provisioner.CheckCommands())
}
