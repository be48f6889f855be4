// Package knownbug marks tests that show an open bug, which the README's known issues list.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// childVariable is the environment variable that names the test whose body a child process runs.
const childVariable = "GALEMEET_KNOWN_BUG_TEST"

// skipMarker is the output of a child process whose body was skipped. Its exit status is that of a success.
const skipMarker = "the body of the known bug's test was skipped"

// ExpectFailure runs body, which asserts the correct behaviour, and passes only if body fails with output that
// matches the regular expression failurePattern. A failure of a testing.T cannot be undone, so body runs in a child
// process, which gets the test package's own flags and also repeats the code that precedes this call.
func ExpectFailure(t *testing.T, bugName, failurePattern string, body func(t *testing.T)) {
	t.Helper()
	if runBody(t, bugName, failurePattern, body) {
		t.Errorf("the test of the known bug %s passes: remove its mark and its line in README.md", bugName)
	}
}

// AllowFailure is ExpectFailure for a bug that depends on a race: it also passes if body does.
func AllowFailure(t *testing.T, bugName, failurePattern string, body func(t *testing.T)) {
	t.Helper()
	if runBody(t, bugName, failurePattern, body) {
		t.Logf("the known bug %s did not show in this run", bugName)
	}
}

// runBody reports whether body passed in a child process. In that process, it calls body and returns false.
func runBody(t *testing.T, bugName, failurePattern string, body func(t *testing.T)) bool {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		defer func() {
			if t.Skipped() {
				fmt.Println(skipMarker)
			}
		}()
		body(t)
		return false
	}
	arguments := []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	if deadline, ok := t.Deadline(); ok {
		arguments = append(arguments, "-test.timeout="+time.Until(deadline).String())
	}
	flag.Visit(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") {
			arguments = append(arguments, "-"+option.Name+"="+option.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), childVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	if err == nil {
		if strings.Contains(string(output), skipMarker) {
			t.Skip(skipMarker)
		}
		return true
	}
	if failure := regexp.MustCompile(failurePattern).Find(output); failure != nil {
		t.Logf("expected failure of the known bug %s: %s", bugName, failure)
	} else {
		t.Errorf("the test of the known bug %s failed (%v) without matching %q:\n%s", bugName, err, failurePattern, output)
	}
	return false
}
