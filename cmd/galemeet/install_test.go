//go:build unix

package main

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

const demoTimeout = 2 * time.Minute

func runProgram(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOBIN="+directory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
	return string(output)
}

func getRepositoryRoot(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	return root
}

// checkDemo runs `dev --demo` outside the checkout, then stops it with signal.
func checkDemo(t *testing.T, binary string, signal syscall.Signal) {
	workingDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), binary, "dev", "--demo", "--json", "--node-lease", "3s")
	command.Dir, command.Stderr = workingDirectory, os.Stderr
	command.Env = append(os.Environ(), "TMPDIR="+workingDirectory)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var summary devSummary
	require.NoError(t, json.NewDecoder(output).Decode(&summary))

	response, err := http.Get(summary.TeacherLink)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Eventually(t, func() bool {
		status, _ := exec.CommandContext(t.Context(), binary, "status", "--meetings", "--json", "--config", summary.ConfigPath).Output()
		return strings.Contains(string(status), `"`+devMeetingID+`"`) && strings.Contains(string(status), "-class-")
	}, demoTimeout, 200*time.Millisecond, "the demo meeting and the synthetic classes run")

	require.NoError(t, command.Process.Signal(signal))
	if err := command.Wait(); signal != syscall.SIGKILL {
		require.NoError(t, err)
		require.NoFileExists(t, summary.ConfigPath)
	}
	for _, process := range summary.Processes {
		require.Eventually(t, func() bool {
			// An orphan stays a zombie where process 1 does not reap it.
			state, _ := exec.CommandContext(t.Context(), "ps", "-o", "stat=", "-p", strconv.Itoa(process.PID)).Output()
			return syscall.Kill(process.PID, 0) != nil || strings.HasPrefix(string(state), "Z")
		}, demoTimeout, 20*time.Millisecond, "%s exits", process.Name)
	}
}

func TestRunDemoFromReleaseArchive(t *testing.T) {
	directory := t.TempDir()
	name := "galemeet-v0.0.0-" + runtime.GOOS + "-" + runtime.GOARCH
	runProgram(t, directory, filepath.Join(getRepositoryRoot(t), "tools/build-release"), "v0.0.0", ".", runtime.GOOS+"/"+runtime.GOARCH)
	runProgram(t, directory, "tar", "-xzf", name+".tar.gz")
	binary := filepath.Join(directory, name, "galemeet")
	require.Contains(t, runProgram(t, directory, binary, "--version"), "v0.0.0")
	checkDemo(t, binary, syscall.SIGINT)
}

func TestRunDemoInstalledFromGitURL(t *testing.T) {
	directory := t.TempDir()
	runProgram(t, directory, "git", "clone", "--quiet", "--depth=1", "file://"+getRepositoryRoot(t), "source")
	runProgram(t, directory, "go", "-C", "source", "install", "-trimpath", "./cmd/galemeet")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "source")))
	checkDemo(t, filepath.Join(directory, "galemeet"), syscall.SIGINT)
}

func TestEndNodesWhenDevIsKilled(t *testing.T) {
	checkDemo(t, clustertest.BuildBinary(t), syscall.SIGKILL)
}
