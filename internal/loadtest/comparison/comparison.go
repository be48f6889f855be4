// Package comparison estimates the difference between two sets of reports whose runs are paired by seed.
package comparison

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// significantErrorCount is the number of standard errors from which a difference counts.
const significantErrorCount = 2

// Estimate is a value with its standard error over seeds.
type Estimate struct{ Value, StandardError float64 }

// Row compares one figure of one link class.
type Row struct {
	LinkClass, Metric               string
	Baseline, Candidate, Difference Estimate
}

// Comparison is the result of Compare.
type Comparison struct {
	Scenario string
	// Seeds is ascending.
	Seeds []uint64
	Rows  []Row
}

// Compare pools the population figures, and averages the metrics of metricNames, over the seeds that both sets have.
func Compare(baseline, candidate ReportSet, metricNames []string) (*Comparison, error) {
	c := &Comparison{Seeds: slices.DeleteFunc(baseline.ListSeeds(), func(seed uint64) bool { return candidate[seed] == nil })}
	if len(c.Seeds) < 2 {
		return nil, fmt.Errorf("the baseline and the candidate have %d seeds in common; a standard error needs at least 2", len(c.Seeds))
	}
	linkClasses := score.Population{}
	for _, seed := range c.Seeds {
		if a, b := baseline[seed], candidate[seed]; a.Scenario != b.Scenario || a.Scale != b.Scale {
			return nil, fmt.Errorf("seed %d: the baseline ran %s at scale %v, but the candidate ran %s at scale %v", seed, a.Scenario, a.Scale, b.Scenario, b.Scale)
		}
		c.Scenario = baseline[seed].Scenario
		maps.Copy(linkClasses, baseline[seed].Population)
	}
	addRow := func(linkClass, metric string, getRatio func(*report.Report) score.Ratio) {
		var baselineRatios, candidateRatios []score.Ratio
		for _, seed := range c.Seeds {
			baselineRatios, candidateRatios = append(baselineRatios, getRatio(baseline[seed])), append(candidateRatios, getRatio(candidate[seed]))
		}
		row := compareRatios(baselineRatios, candidateRatios)
		row.LinkClass, row.Metric = linkClass, metric
		c.Rows = append(c.Rows, row)
	}
	for _, name := range metricNames {
		addRow(score.AllLinkClasses, name, func(r *report.Report) score.Ratio {
			if value, hasSamples := r.Metrics[name]; hasSamples {
				return score.Ratio{Numerator: value, Denominator: 1}
			}
			return score.Ratio{}
		})
	}
	for _, linkClass := range slices.Sorted(maps.Keys(linkClasses)) {
		for _, name := range scenario.PopulationMetrics {
			addRow(linkClass, name, func(r *report.Report) score.Ratio { return r.Population[linkClass][name] })
		}
	}
	return c, nil
}

func compareRatios(baseline, candidate []score.Ratio) Row {
	baselineValue, baselineResiduals := poolRatios(baseline)
	candidateValue, candidateResiduals := poolRatios(candidate)
	differences := make([]float64, len(baseline))
	for index := range differences {
		differences[index] = candidateResiduals[index] - baselineResiduals[index]
	}
	return Row{
		Baseline: newEstimate(baselineValue, baselineResiduals), Candidate: newEstimate(candidateValue, candidateResiduals),
		Difference: newEstimate(candidateValue-baselineValue, differences),
	}
}

// poolRatios returns the ratio of the sums, and each seed's first-order contribution to its error (the delta method).
func poolRatios(ratios []score.Ratio) (value float64, residuals []float64) {
	var total score.Ratio
	for _, ratio := range ratios {
		total = total.Add(ratio)
	}
	for _, ratio := range ratios {
		residuals = append(residuals, (ratio.Numerator-total.GetValue()*ratio.Denominator)/total.Denominator)
	}
	return total.GetValue(), residuals
}

func newEstimate(value float64, residuals []float64) Estimate {
	sumOfSquares, seedCount := 0.0, float64(len(residuals))
	for _, residual := range residuals {
		sumOfSquares += residual * residual
	}
	return Estimate{value, math.Sqrt(sumOfSquares * seedCount / (seedCount - 1))}
}

// String formats the estimate, or a dash if it has no samples.
func (e Estimate) String() string {
	if math.IsNaN(e.Value) {
		return "-"
	}
	return fmt.Sprintf("%.4g ± %.3g", e.Value, e.StandardError)
}

// GetVerdict returns "higher" or "lower" if the candidate differs by over two standard errors, and otherwise "".
func (r Row) GetVerdict() string {
	switch threshold := significantErrorCount * r.Difference.StandardError; {
	case r.Difference.Value > threshold:
		return "higher"
	case r.Difference.Value < -threshold:
		return "lower"
	default:
		return ""
	}
}

// WriteTable writes one line for each row.
func (c *Comparison) WriteTable(output io.Writer) error {
	columns := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(columns, "%s, %d paired seeds from %d to %d, with standard errors\n\n", c.Scenario, len(c.Seeds), c.Seeds[0], c.Seeds[len(c.Seeds)-1])
	fmt.Fprintln(columns, "LINK CLASS\tMETRIC\tBASELINE\tCANDIDATE\tDIFFERENCE\tSIGNIFICANT")
	for _, row := range c.Rows {
		fmt.Fprintf(columns, "%s\t%s\t%s\t%s\t%s\t%s\n", row.LinkClass, row.Metric, row.Baseline, row.Candidate, row.Difference, row.GetVerdict())
	}
	return columns.Flush()
}
