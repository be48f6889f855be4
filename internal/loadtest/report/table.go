package report

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// tableExampleCount is the number of examples per finding that the table has room for.
const tableExampleCount = 3

// headlineMetrics are shown even if no criterion bounds them.
var headlineMetrics = []string{
	"session_count", "smooth_session_share", "peak_smooth_viewers", "smooth_viewers_per_core",
	"viewers_per_forwarder_core", "forwarder_cpu_cores", "control_cpu_cores", "generator_scheduling_delay_p99_ms",
}

// GetVerdict returns PASSED, FAILED or INVALID.
func (r *Report) GetVerdict() string {
	switch {
	case r.Passed:
		return "PASSED"
	case r.IsValid:
		return "FAILED"
	default:
		return "INVALID"
	}
}

// formatMetric formats a metric with about four significant digits.
func (r *Report) formatMetric(name string) string {
	value, hasSamples := r.Metrics[name]
	if !hasSamples {
		return "no samples"
	}
	return formatNumber(value)
}

func formatNumber(value float64) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 1):
		return "infinite"
	case math.Abs(value) >= 1000:
		return strconv.FormatFloat(value, 'f', 0, 64)
	case value < 1 && value >= 0.99995:
		return "0.9999" // Rounding to 1 would contradict a failed criterion.
	default:
		return strconv.FormatFloat(value, 'g', 4, 64)
	}
}

func formatBound(criterion CriterionResult) string {
	if strings.HasPrefix(criterion.Name, "max_") {
		return "<= " + formatNumber(criterion.Bound)
	}
	return ">= " + formatNumber(criterion.Bound)
}

// WriteTable writes the criteria, the violations and the diagnosis as short plain text.
func (r *Report) WriteTable(output io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s, seed %d, scale %v\n", r.Scenario, r.Seed, r.Scale)
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "note: %s\n", note)
	}
	// Records that were never written would show as freezes and violations.
	if !r.isIncomplete {
		r.writeResults(&text)
	}
	fmt.Fprintf(&text, "\n%s\n", r.GetVerdict())
	for _, cause := range r.Invalidities {
		fmt.Fprintf(&text, "  %s\n", cause)
	}
	_, err := text.WriteTo(output)
	return err
}

func (r *Report) writeResults(text *bytes.Buffer) {
	writeColumns(text, r.writeMetricRows)
	writeColumns(text, r.writePopulationRows)
	writeColumns(text, r.writeBrowserRows)
	r.writeViolations(text)
	writeColumns(text, func(columns io.Writer) { writeFindings(columns, "NOT SMOOTH", r.Diagnosis.Reasons) })
	if !r.Passed {
		writeColumns(text, r.writeCohortRows)
		writeColumns(text, func(columns io.Writer) { writeFindings(columns, "SLOWEST", r.Diagnosis.Slowest) })
	}
}

// WriteMetrics writes every metric that has samples, one per line.
func (r *Report) WriteMetrics(output io.Writer) error {
	columns := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(r.Metrics)) {
		fmt.Fprintf(columns, "%s\t%s\n", name, r.formatMetric(name))
	}
	return columns.Flush()
}

// writeColumns aligns the tab-separated rows that writeRows writes, after an empty line.
func writeColumns(text *bytes.Buffer, writeRows func(columns io.Writer)) {
	var aligned bytes.Buffer
	columns := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	writeRows(columns)
	_ = columns.Flush() // A bytes.Buffer cannot fail.
	if aligned.Len() > 0 {
		text.WriteByte('\n')
	}
	for line := range strings.Lines(aligned.String()) {
		text.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
}

func (r *Report) writeMetricRows(columns io.Writer) {
	fmt.Fprintln(columns, "METRIC\tVALUE\tBOUND\tRESULT")
	for _, criterion := range r.Criteria {
		result := "ok"
		if criterion.Error != "" {
			result = "ERROR"
		} else if !criterion.Passed {
			result = "FAIL"
		}
		fmt.Fprintf(columns, "%s\t%s\t%s\t%s\n", criterion.Metric, r.formatMetric(criterion.Metric), formatBound(criterion), result)
	}
	for _, name := range headlineMetrics {
		isBounded := slices.ContainsFunc(r.Criteria, func(criterion CriterionResult) bool { return criterion.Metric == name })
		if _, hasSamples := r.Metrics[name]; hasSamples && !isBounded {
			fmt.Fprintf(columns, "%s\t%s\t\t\n", name, r.formatMetric(name))
		}
	}
}

// writeBrowserRows compares the real browsers, if there are any, with the synthetic clients.
func (r *Report) writeBrowserRows(columns io.Writer) {
	if _, hasBrowsers := r.Metrics["browser_join_to_first_frame_ms"]; !hasBrowsers {
		return
	}
	fmt.Fprintln(columns, "BROWSERS\tVALUE\tSYNTHETIC CLIENTS\tVALUE")
	for _, names := range [][2]string{
		{"browser_join_to_first_frame_p50_ms", "join_to_first_frame_p50_ms"}, {"browser_freeze_share", "main_freeze_share"},
		{"browser_fault_freeze_p50_ms", "fault_freeze_p50_ms"}, {"browser_fault_freeze_ms", "fault_freeze_ms"},
		{"browser_concealed_audio_share", "timely_audio_share"}, {"browser_uplink_datagrams_per_s", "viewer_uplink_datagrams_per_s"},
	} {
		fmt.Fprintf(columns, "%s\t%s\t%s\t%s\n", names[0], r.formatMetric(names[0]), names[1], r.formatMetric(names[1]))
	}
	for _, name := range []string{"browser_frame_rate", "browser_audio_offset_p50_ms", "browser_audio_offset_p95_ms"} {
		fmt.Fprintf(columns, "%s\t%s\t\t\n", name, r.formatMetric(name))
	}
}

func (r *Report) writeViolations(text *bytes.Buffer) {
	for _, check := range r.Checks {
		if len(check.ExplainedCounts) > 0 {
			fmt.Fprintf(text, "\nFREEZES THAT CHECK %d DOES NOT COUNT\n", check.Check)
		}
		for _, cause := range slices.Sorted(maps.Keys(check.ExplainedCounts)) {
			fmt.Fprintf(text, "  %d with cause: %s\n", check.ExplainedCounts[cause], cause)
		}
		if check.ViolationCount == 0 {
			continue
		}
		fmt.Fprintf(text, "\nPROMISE %d BROKEN: %s (violations: %d)\n", check.Check, check.Promise, check.ViolationCount)
		for _, violationType := range slices.Sorted(maps.Keys(check.TypeCounts)) {
			fmt.Fprintf(text, "  %d of type: %s\n", check.TypeCounts[violationType], violationType)
			examples := slices.DeleteFunc(slices.Clone(check.Examples), func(example checker.Violation) bool { return example.Type != violationType })
			for _, violation := range examples[:min(len(examples), tableExampleCount)] {
				fmt.Fprintf(text, "    %s\n", violation)
			}
		}
	}
}

func writeFindings(columns io.Writer, title string, findings []Finding) {
	if len(findings) > 0 {
		fmt.Fprintf(columns, "%s\tCOUNT\tWORST SESSIONS\n", title)
	}
	for _, finding := range findings {
		fmt.Fprintf(columns, "%s\t%d\t%s\n", finding.Name, finding.Count, formatExamples(finding.Examples[:min(len(finding.Examples), tableExampleCount)]))
	}
}

func formatExamples(examples []Example) string {
	texts := make([]string, len(examples))
	for index, example := range examples {
		texts[index] = fmt.Sprintf("%d (%s)", example.Session, example.Detail)
	}
	return strings.Join(texts, ", ")
}

func (r *Report) writeCohortRows(columns io.Writer) {
	header := "COHORT\tSMOOTH\tREASONS\n"
	for _, cohort := range r.Diagnosis.Cohorts {
		if cohort.SmoothCount < cohort.SessionCount {
			fmt.Fprintf(columns, "%s%s\t%d/%d\t%s\n", header, cohort.Name, cohort.SmoothCount, cohort.SessionCount, formatReasonCounts(cohort))
			header = ""
		}
	}
}

func formatReasonCounts(cohort score.Cohort) string {
	var texts []string
	for _, reason := range score.Reasons {
		if count := cohort.ReasonCounts[reason]; count > 0 {
			texts = append(texts, fmt.Sprintf("%s %d", reason, count))
		}
	}
	return strings.Join(texts, ", ")
}
