package knownbug

import (
	"cmp"
	"testing"
)

// ExpectExcess marks the test of a bug that shows as a count or a rate. A correct system has a value of at most limit.
// The test passes only if value exceeds that, and is at most regressionLimit, so it also fails if the bug gets worse.
func ExpectExcess[T cmp.Ordered](t testing.TB, bugName string, value, limit, regressionLimit T) {
	t.Helper()
	switch {
	case value <= limit:
		t.Errorf("the test of the known bug %s passes with %v, at most %v: remove its mark and its line in README.md", bugName, value, limit)
	case value > regressionLimit:
		t.Errorf("the known bug %s got worse: %v exceeds the regression limit %v", bugName, value, regressionLimit)
	default:
		t.Logf("expected failure of the known bug %s: %v exceeds %v", bugName, value, limit)
	}
}
