package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Releases are the commits of the earlier releases, oldest first.
var Releases = []string{"cbde377", "476af7e", "1bae2d4"}

// BuildRelease returns the path of the executable of commit, built from the repository's history.
// It skips the test in a shallow clone or a source archive. GALEMEET_RELEASE_DIRECTORY can supply the files galemeet-COMMIT instead.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	if directory := os.Getenv("GALEMEET_RELEASE_DIRECTORY"); directory != "" {
		return filepath.Join(directory, "galemeet-"+commit)
	}
	runCommand := func(directory string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		// The build shares its compiled dependencies with that of the Makefile.
		command.Dir, command.Env = directory, append(command.Environ(), "CGO_ENABLED=0")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%q: %s", arguments, output)
		return strings.TrimSpace(string(output))
	}
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the git history lacks %s; use a full clone", commit)
	}
	directory := t.TempDir()
	runCommand(runCommand(".", "git", "rev-parse", "--show-toplevel"), "git", "archive", "--output", filepath.Join(directory, "source.tar"), commit)
	runCommand(directory, "tar", "-xf", "source.tar")
	runCommand(directory, "go", "build", "-buildvcs=false", "-o", "galemeet", "./cmd/galemeet")
	return filepath.Join(directory, "galemeet")
}
