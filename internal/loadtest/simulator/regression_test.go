//go:build !race

package simulator_test

import (
	"bytes"
	"cmp"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// reportedFailure matches the section of a broken promise, or the row of a failed criterion, in a report's table.
var reportedFailure = regexp.MustCompile(`(?m)^PROMISE \d+ BROKEN.*(\n.+)*|^.* FAIL$`)

// regressionCase is a scenario that shows one bug.
type regressionCase struct {
	name string
	// scenario is YAML without the field name.
	scenario string
	// options may set every field but Scenario and Seed.
	options simulator.Options
	// seedCount is the number of consecutive seeds from -seed that must all pass. The default is 1.
	seedCount uint64
	// knownBug names an open bug. Some seed must then fail, with a report that matches failurePattern. The seeds
	// after that one do not run, so a high seedCount makes the case robust and costs no time. It needs an entry in regressionLimits.
	knownBug, failurePattern string
	// maxSentLayerShare is the argument of boundSentLayerViolations.
	maxSentLayerShare float64
}

func runRegressionCases(t *testing.T, cases []regressionCase) {
	for _, c := range cases {
		if c.knownBug != "" {
			t.Run(c.name+"-regression-limit", func(t *testing.T) {
				t.Parallel()
				requireNoRegression(t, c)
			})
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			runWithKnownBug(t, c.knownBug, c.failurePattern, func(t *testing.T) {
				for offset := range cmp.Or(c.seedCount, 1) {
					c.options.Seed, c.options.Scenario = *seed+offset, parseScenario(t, "name: "+c.name+"\n"+c.scenario)
					requireNoFailure(t, boundSentLayerViolations(t, runPackets(t, c.options, t.TempDir()), c.maxSentLayerShare), c.failurePattern)
				}
			})
		})
	}
}

// rareFailure is a scenario that shows a known bug in too few runs for a sample without one to prove a fix.
type rareFailure struct {
	// scenario is YAML without the field name.
	name, scenario string
	// Only failures that match failurePattern are accepted.
	knownBug, failurePattern string
	// At most maxFailedCount of seedCount runs may fail.
	seedCount, maxFailedCount int
}

// runRareFailures bounds the number of failed runs, on the seeds of README.md's rates.
func runRareFailures(t *testing.T, cases []rareFailure) {
	const seedOffset = 8_840_000
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			failedCount, parsed := 0, parseScenario(t, "name: "+c.name+"\n"+c.scenario)
			for offset := range uint64(c.seedCount) {
				result := runPackets(t, simulator.Options{Seed: *seed + seedOffset + offset, Scenario: parsed}, t.TempDir())
				requireCorrectDelivery(t, result)
				if requireOnlyKnownFailures(t, result, c.failurePattern); !result.Passed {
					failedCount++
				}
			}
			if failedCount > 0 {
				knownbug.ExpectExcess(t, c.knownBug, failedCount, 0, c.maxFailedCount)
			}
		})
	}
}

// runWithKnownBug runs body, which is expected to fail unless bugName is empty.
func runWithKnownBug(t *testing.T, bugName, failurePattern string, body func(t *testing.T)) {
	if bugName == "" {
		body(t)
	} else {
		knownbug.ExpectFailure(t, bugName, failurePattern, body)
	}
}

// requireNoFailure is requirePassedReport for a case that may have a known bug. A broken promise or criterion whose own
// part of the report does not match failurePattern fails first, with only that part, so the mark does not accept it.
func requireNoFailure(t *testing.T, result *report.Report, failurePattern string) {
	t.Helper()
	requireOnlyKnownFailures(t, result, failurePattern)
	requirePassedReport(t, result)
}

// requireOnlyKnownFailures requires that each broken promise or criterion of result matches failurePattern.
func requireOnlyKnownFailures(t *testing.T, result *report.Report, failurePattern string) {
	t.Helper()
	table := &bytes.Buffer{}
	require.NoError(t, result.WriteTable(table))
	for _, failure := range reportedFailure.FindAllString(table.String(), -1) {
		require.True(t, regexp.MustCompile(failurePattern).MatchString(failure), "seed %d has a failure besides the known bug:\n%s", result.Seed, failure)
	}
}

// requirePassedReport requires that result breaks no promise and meets every criterion.
func requirePassedReport(t *testing.T, result *report.Report) {
	t.Helper()
	requireCorrectDelivery(t, result)
	table := &bytes.Buffer{}
	require.NoError(t, result.WriteTable(table))
	require.True(t, result.Passed, "%s\n%s", result.Description, table)
}

// requireCorrectDelivery requires checks 1 to 7, apart from the rosters' deadline and the share of repairs.
// It fails without the report, so that no failurePattern of a known bug accepts such a violation.
func requireCorrectDelivery(t *testing.T, result *report.Report) {
	t.Helper()
	for _, check := range result.Checks[:checker.CheckKeyframeSwitch] {
		for _, violation := range check.Examples {
			require.Regexp(t, "roster stayed outdated|retransmissions and redundancy", violation.String(), "violation of check %d", check.Check)
		}
	}
}
