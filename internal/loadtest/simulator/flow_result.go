package simulator

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// FlowResult is the outcome of RunFlows.
type FlowResult struct {
	Scenario   string           `json:"scenario"`
	Seed       uint64           `json:"seed"`
	Scale      float64          `json:"scale"`
	FleetScale float64          `json:"fleet_scale"`
	Policy     placement.Policy `json:"policy"`
	// Passed covers the violations and the criteria whose metrics are simulated.
	Passed   bool                     `json:"passed"`
	Metrics  map[string]float64       `json:"metrics"`
	Criteria []report.CriterionResult `json:"criteria"`
	// UnsimulatedCriteria need real media or signaling.
	UnsimulatedCriteria []string `json:"unsimulated_criteria"`
	Violations          []string `json:"violations,omitempty"`
	Notes               []string `json:"notes,omitempty"`

	zoneNames []string
	samples   []Sample
}

func (r *flowRun) buildResult(elapsed time.Duration) *FlowResult {
	options := r.options
	result := &FlowResult{
		Scenario: options.Scenario.Name, Seed: options.Seed, Scale: options.Scale, FleetScale: options.FleetScale, Policy: options.Policy,
		Passed: r.counters.violationCount == 0, Metrics: r.computeMetrics(), Violations: r.counters.violations, Notes: r.faults.notes, samples: r.samples,
	}
	result.Metrics["simulation_time_s"] = elapsed.Seconds()
	for _, current := range r.zones {
		result.zoneNames = append(result.zoneNames, current.Name)
	}
	for _, criterion := range options.Scenario.ListCriteria() {
		value, isSimulated := result.Metrics[criterion.Metric]
		if !isSimulated {
			result.UnsimulatedCriteria = append(result.UnsimulatedCriteria, criterion.Name)
			continue
		}
		verdict := report.CriterionResult{Name: criterion.Name, Metric: criterion.Metric, Bound: criterion.Bound, Passed: criterion.IsSatisfiedBy(value)}
		result.Criteria, result.Passed = append(result.Criteria, verdict), result.Passed && verdict.Passed
	}
	return result
}

func (r *FlowResult) describeRun() string {
	verdict := "FAILED"
	if r.Passed {
		verdict = "PASSED"
	}
	return fmt.Sprintf("%s in simulation: %s (seed %d, scale %v, fleet scale %v, policy %s)", r.Scenario, verdict, r.Seed, r.Scale, r.FleetScale, r.Policy)
}

// WriteTable writes the verdict and all metrics as text.
func (r *FlowResult) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n\n", r.describeRun())
	for _, name := range slices.Sorted(maps.Keys(r.Metrics)) {
		fmt.Fprintf(table, "%s\t%.7g\t", name, r.Metrics[name])
		for _, criterion := range r.Criteria {
			if criterion.Metric == name {
				fmt.Fprintf(table, "%s %v: %s ", criterion.Name[:len("max")], criterion.Bound, map[bool]string{true: "ok", false: "FAILED"}[criterion.Passed])
			}
		}
		fmt.Fprintln(table)
	}
	if len(r.UnsimulatedCriteria) > 0 {
		fmt.Fprintf(table, "\nNot simulated: %v\n", r.UnsimulatedCriteria)
	}
	for _, line := range slices.Concat(r.Notes, r.Violations) {
		fmt.Fprintln(table, line)
	}
	return table.Flush()
}

// WriteJSON writes the result without its samples.
func (r *FlowResult) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteHTML writes a page with the plots and metrics.
func (r *FlowResult) WriteHTML(output io.Writer) error {
	newSeries := func(name string, getValue func(Sample) float64) report.TimeSeries {
		series := report.TimeSeries{Name: name}
		for _, sample := range r.samples {
			series.Times, series.Values = append(series.Times, sample.At), append(series.Values, getValue(sample))
		}
		return series
	}
	var zoneSeries []report.TimeSeries
	for index, name := range r.zoneNames {
		zoneSeries = append(zoneSeries, newSeries(name, func(sample Sample) float64 { return 100 * sample.ZoneUtilizations[index] }))
	}
	return report.WritePlotPage(output, r.describeRun(), r.Metrics, []report.TimePlot{
		{Title: "Members", Series: []report.TimeSeries{newSeries("", func(sample Sample) float64 { return float64(sample.MemberCount) })}},
		{Title: "Joins per second", Series: []report.TimeSeries{newSeries("", func(sample Sample) float64 { return float64(sample.JoinsPerSecond) })}},
		{Title: "Zone utilization, %", Series: zoneSeries},
		{Title: "Fullest forwarder, % of its capacity", Series: []report.TimeSeries{newSeries("", func(sample Sample) float64 { return 100 * sample.PeakUtilization })}},
		{Title: "Running forwarders", Series: []report.TimeSeries{newSeries("", func(sample Sample) float64 { return float64(sample.ForwarderCount) })}},
	})
}
