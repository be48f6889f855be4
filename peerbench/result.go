package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// printedMetrics are the rows of the table. result.json has all metrics.
var printedMetrics = []string{
	"session_count", "smooth_session_share", "aggregate_enhancement_ratio", "rendered_picture_share",
	"picture_delay_p50_ms", "picture_delay_p99_ms", "viewers_per_forwarder_core", "server_cpu_cores",
	packetsPerCPUSecond, "server_memory_bytes", "generator_scheduling_delay_p99_ms",
}

const packetsPerCPUSecond = "media_packets_per_cpu_second"

// result is the verdict on one run. It has no promise checks, which need galemeet's roster and assignments.
type result struct {
	Passed         bool                 `json:"passed"`
	Invalidities   []string             `json:"invalidities,omitempty"`
	MissedCriteria []string             `json:"missed_criteria,omitempty"`
	ReasonCounts   map[score.Reason]int `json:"reason_counts"`
	Metrics        report.Metrics       `json:"metrics"`
}

func scoreHistory(directory string) (*result, error) {
	reader, err := history.Open(directory)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	run, err := reader.ReadRun()
	if err != nil {
		return nil, err
	}
	scorer := score.NewScorer(reader.Manifest, reader.Plan, run)
	tally := scorer.NewTally()
	for _, planned := range reader.Plan.Meetings {
		meeting, err := reader.ReadMeeting(planned)
		if err != nil {
			return nil, err
		}
		tally.AddMeeting(meeting)
	}
	return judgeSummary(scorer, scorer.Summarize(tally)), nil
}

func judgeSummary(scorer *score.Scorer, summary *score.Summary) *result {
	r := &result{Invalidities: checker.ListGeneratorInvalidities(summary), ReasonCounts: map[score.Reason]int{}, Metrics: summary.Metrics}
	for _, failure := range scorer.Run.HarnessErrors {
		r.Invalidities = append(r.Invalidities, failure.Message)
	}
	if cores := r.Metrics["server_cpu_cores"]; cores > 0 {
		r.Metrics[packetsPerCPUSecond] = r.Metrics["media_packets_per_s_per_forwarder_core"] * float64(scorer.Manifest.ForwarderCoreCount) / cores
	}
	for _, criterion := range scorer.Plan.Scenario.ListCriteria() {
		value, hasSamples := r.Metrics[criterion.Metric]
		if !strings.HasSuffix(criterion.Metric, "_violation_count") && (!hasSamples || !criterion.IsSatisfiedBy(value)) {
			r.MissedCriteria = append(r.MissedCriteria, criterion.Name)
		}
	}
	for _, session := range summary.Sessions {
		for _, reason := range session.Reasons {
			r.ReasonCounts[reason]++
		}
	}
	r.Passed = len(r.Invalidities)+len(r.MissedCriteria) == 0
	return r
}

func (r *result) writeTable(output io.Writer) error {
	var table strings.Builder
	for _, name := range printedMetrics {
		if value, hasSamples := r.Metrics[name]; hasSamples {
			fmt.Fprintf(&table, "  %-36s %.6g\n", name, value)
		}
	}
	switch {
	case r.Passed:
		table.WriteString("PASSED\n")
	case len(r.Invalidities) > 0:
		fmt.Fprintf(&table, "INVALID: %s\n", r.Invalidities[0])
	default:
		fmt.Fprintf(&table, "FAILED: %s; sessions by reason: %v\n", strings.Join(r.MissedCriteria, ", "), r.ReasonCounts)
	}
	_, err := io.WriteString(output, table.String())
	return err
}

func (r *result) writeFile(directory string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "result.json"), content, 0o640)
}
