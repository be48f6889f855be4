package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
)

const (
	// capacityResolution is the ratio of the failing to the passing scale at which the search ends.
	capacityResolution = 1.06
	// firstScaleFactor is the first step away from the initial scale. One bisection resolves it.
	firstScaleFactor = 1.11
	// maxScaleStepCount bounds the steps that look for the first bracket.
	maxScaleStepCount = 10
)

// FindCapacity searches the largest scale at which the scenario passes without egress limits,
// starting at options.Scale. Each run has a subdirectory of options.HistoryDirectory. The result is
// the report of the largest passing run, or of the smallest run if none passes.
func FindCapacity(ctx context.Context, options Options) (*report.Report, error) {
	reports := map[float64]*report.Report{}
	passing, failing, err := SearchScale(options.Scale, func(scale float64) (bool, error) {
		trial := options
		trial.Scale, trial.IgnoreEgressLimits, trial.ReportPath = scale, true, ""
		trial.HistoryDirectory = filepath.Join(options.HistoryDirectory, fmt.Sprintf("scale-%g", scale))
		result, err := Run(ctx, trial)
		if err != nil {
			return false, err
		}
		if reports[scale] = result; options.Progress != nil {
			err = result.WriteTable(options.Progress)
		}
		return result.Passed, err
	})
	if err != nil {
		return nil, err
	}
	if options.Progress != nil {
		_, _ = fmt.Fprintf(options.Progress, "Capacity search: the largest passing scale is %g and the smallest failing one is %g (0 means none)\n", passing, failing)
	}
	result := reports[cmp.Or(passing, failing)]
	return result, options.writeReport(result)
}

// SearchScale raises or lowers the scale, by factors that grow to 2, until it has a passing and a
// failing one, and then bisects their ratio. A result is 0 if no such scale was found.
func SearchScale(scale float64, passes func(scale float64) (bool, error)) (passing, failing float64, err error) {
	for stepCount, factor := 0, firstScaleFactor; ; stepCount, factor = stepCount+1, min(factor*factor, 2) {
		hasPassed, err := passes(scale)
		if err != nil {
			return 0, 0, err
		}
		if hasPassed {
			passing = scale
		} else {
			failing = scale
		}
		switch isBracketed := passing > 0 && failing > 0; {
		case isBracketed && failing/passing <= capacityResolution, !isBracketed && stepCount == maxScaleStepCount:
			return passing, failing, nil
		case isBracketed:
			scale = roundScale(math.Sqrt(passing * failing))
		case hasPassed:
			scale = roundScale(scale * factor)
		default:
			scale = roundScale(scale / factor)
		}
	}
}

// roundScale keeps three significant digits, so that a scale is easy to pass to --scale.
func roundScale(scale float64) float64 {
	factor := math.Pow(10, 2-math.Floor(math.Log10(scale)))
	return math.Round(scale*factor) / factor
}
