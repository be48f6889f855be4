package clustertest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// firstReleaseCommit is the source of the first release.
const firstReleaseCommit = "cbde377"

// BuildFirstRelease returns the path of the first release's executable, built from the repository's history.
// It skips the test in a shallow clone or a source archive.
func BuildFirstRelease(t testing.TB) string {
	t.Helper()
	runCommand := func(directory string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%q: %s", arguments, output)
		return strings.TrimSpace(string(output))
	}
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", firstReleaseCommit).Run() != nil {
		t.Skip("the git history lacks the first release; use a full clone")
	}
	directory := t.TempDir()
	runCommand(runCommand(".", "git", "rev-parse", "--show-toplevel"), "git", "archive", "--output", filepath.Join(directory, "source.tar"), firstReleaseCommit)
	runCommand(directory, "tar", "-xf", "source.tar")
	runCommand(directory, "go", "build", "-buildvcs=false", "-o", "galemeet", "./cmd/galemeet")
	return filepath.Join(directory, "galemeet")
}
