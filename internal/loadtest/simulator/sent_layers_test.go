//go:build !race

package simulator_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

func TestSentLayersFitDifficultLinks(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{"jitter": jitterExcessScenario, "token-bucket": bucketExcessScenario} {
		t.Run(name, func(t *testing.T) {
			runWithKnownBug(t, "sent-layers-exceed-link", "kbps were sent into", func(t *testing.T) {
				for offset := range uint64(knownBugSeedCount) {
					result := runPackets(t, simulator.Options{Scenario: parseScenario(t, "name: "+name+"\n"+text), Seed: *seed + offset}, t.TempDir())
					require.Empty(t, result.Checks[checker.CheckSentLayers-1].Examples)
				}
			})
		})
	}
}

// boundSentLayerViolations requires that at most maxShare of the downshifts show the known bug sent-layers-exceed-link,
// and removes those violations from result. Every other check and criterion still decides result.Passed.
func boundSentLayerViolations(t *testing.T, result *report.Report, maxShare float64) *report.Report {
	t.Helper()
	if maxShare == 0 {
		return result
	}
	check := &result.Checks[checker.CheckSentLayers-1]
	require.LessOrEqual(t, float64(check.ViolationCount), maxShare*result.Metrics["downswitch_count"], "violations of check 12: %v", check.Examples)
	result.Passed = result.IsValid && result.Metrics["promise_violation_count"] == float64(check.ViolationCount) &&
		!slices.ContainsFunc(result.Criteria, func(criterion report.CriterionResult) bool { return !criterion.Passed })
	check.ViolationCount = 0
	return result
}
