package comparison

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

func buildReports(ratios ...[2]float64) ReportSet {
	reports := ReportSet{}
	for seed, ratio := range ratios {
		reports[uint64(seed)] = &report.Report{Population: score.Population{score.AllLinkClasses: {"main_frozen_s_per_hour": {Numerator: ratio[0], Denominator: ratio[1]}}}}
	}
	return reports
}

func TestPairingRemovesTheVarianceBetweenSeeds(t *testing.T) {
	result, err := Compare(buildReports([][2]float64{{10, 1}, {20, 1}, {30, 1}, {99, 1}}...), buildReports([][2]float64{{9, 1}, {18, 1}, {27, 1}}...), nil)
	require.NoError(t, err)
	require.Len(t, result.Seeds, 3)
	row := result.Rows[0]
	require.InDelta(t, 10/math.Sqrt(3), row.Baseline.StandardError, 1e-9)
	require.InDelta(t, -2, row.Difference.Value, 1e-9)
	require.InDelta(t, 1/math.Sqrt(3), row.Difference.StandardError, 1e-9)
	require.Equal(t, "lower", row.GetVerdict())
	require.Empty(t, result.Rows[1].GetVerdict())
}

func TestSeedsAreWeightedByTheirSamples(t *testing.T) {
	reports := buildReports([][2]float64{{1, 1}, {0, 9}, {0, 0}}...)
	result, err := Compare(reports, reports, nil)
	require.NoError(t, err)
	require.InDelta(t, 0.1, result.Rows[0].Baseline.Value, 1e-9)
	require.Empty(t, result.Rows[0].GetVerdict())
}

func TestUnpairedSetsAreRejected(t *testing.T) {
	baseline, candidate := buildReports([][2]float64{{1, 1}, {2, 1}}...), buildReports([][2]float64{{1, 1}, {2, 1}}...)
	candidate[1].Scenario = "other"
	_, err := Compare(baseline, candidate, nil)
	require.ErrorContains(t, err, "the candidate ran other")
	delete(candidate, 1)
	_, err = Compare(baseline, candidate, nil)
	require.ErrorContains(t, err, "1 seeds in common")
}
