package knownbug

import (
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

var message = flag.String("message", "flag is not set", "failure message of the case that reads a flag")

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	const caseVariable = "KNOWN_BUG_CASE"
	cases := map[string]struct {
		body           func(t *testing.T)
		expectedOutput string
		isPassing      bool
	}{
		"expected failure": {func(t *testing.T) { t.Fatal("row is missing") }, "expected failure of the known bug", true},
		"flag":             {func(t *testing.T) { t.Fatal(*message) }, "expected failure of the known bug", true},
		"other failure":    {func(t *testing.T) { t.Fatal("setup failed") }, "without matching", false},
		"no failure":       {func(*testing.T) {}, "remove its mark", false},
	}
	if name := os.Getenv(caseVariable); name != "" {
		ExpectFailure(t, "example", "row is missing", cases[name].body)
		return
	}
	for name, testCase := range cases {
		command := exec.Command(os.Args[0], "-test.v", "-message=row is missing", "-test.run="+t.Name())
		command.Env = append(os.Environ(), caseVariable+"="+name)
		output, err := command.CombinedOutput()
		require.Equal(t, testCase.isPassing, err == nil, "%s: %s", name, output)
		require.Contains(t, string(output), testCase.expectedOutput, name)
	}
}
