// Package report judges a recorded load test and presents the result as a table, JSON and HTML.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// Report is the verdict on one run.
type Report struct {
	Scenario    string    `json:"scenario"`
	Description string    `json:"description"`
	Seed        uint64    `json:"seed"`
	Scale       float64   `json:"scale"`
	Commit      string    `json:"commit"`
	Hardware    string    `json:"hardware"`
	StartTime   time.Time `json:"start_time"`
	Notes       []string  `json:"notes,omitempty"`
	// Passed means that the run is valid, breaks no promise and meets every criterion.
	Passed bool `json:"passed"`
	// Invalidities says why the run is invalid; it is empty if IsValid.
	IsValid      bool              `json:"valid"`
	Invalidities []string          `json:"invalidities,omitempty"`
	Criteria     []CriterionResult `json:"criteria"`
	// Metrics lacks the metrics that have no samples. A duration that never ended is +Inf.
	Metrics    Metrics          `json:"metrics"`
	Population score.Population `json:"population"`
	Checks     []checker.Result `json:"checks"`
	Diagnosis  Diagnosis        `json:"diagnosis"`

	plan    *scenario.Plan
	faults  []score.Fault
	summary *score.Summary
	traces  []sessionPlot
	// isIncomplete means that the run was interrupted, or has not ended.
	isIncomplete bool
}

// Metrics maps metric names to values. JSON has no infinity, so +Inf is the string "Infinity".
type Metrics map[string]float64

// CriterionResult is the verdict on one pass criterion.
type CriterionResult struct {
	Name   string  `json:"name"`
	Metric string  `json:"metric"`
	Bound  float64 `json:"bound"`
	Passed bool    `json:"passed"`
	// Error is set if the metric has no samples.
	Error string `json:"error,omitempty"`
}

// Evaluate scores the history in directory and checks the promises. An error means that the
// history cannot be read; a run that fails has a report with Passed unset.
func Evaluate(directory string) (*Report, error) {
	reader, scorer, err := openHistory(directory)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	summary, checks, err := judgeMeetings(reader, scorer)
	if err != nil {
		return nil, err
	}
	manifest, plan := reader.Manifest, reader.Plan
	r := &Report{
		Scenario: plan.Scenario.Name, Description: plan.Scenario.Description, Seed: plan.Seed, Scale: plan.Scale,
		Commit: manifest.Commit, Hardware: manifest.Hardware, StartTime: manifest.StartTime, Notes: manifest.Notes,
		Invalidities: checks.ListInvalidities(summary), Metrics: summary.Metrics, Population: summary.Population, Checks: checks.Results[:],
		Diagnosis: diagnoseRun(summary), plan: plan, faults: scorer.Faults, summary: summary, isIncomplete: len(reader.IncompleteFiles) > 0,
	}
	if scorer.Run.IsFormat1 {
		r.Notes = append(r.Notes, "the history has format version 1, so audio, repair and duplicates before the client's filters are not judged")
	}
	for _, name := range reader.IncompleteFiles {
		r.Invalidities = append(r.Invalidities, fmt.Sprintf("the history file %s is incomplete", name))
	}
	r.evaluateCriteria()
	r.traces, err = traceExamples(reader, scorer, summary)
	return r, err
}

// GetSummary returns the scores behind the metrics.
func (r *Report) GetSummary() *score.Summary { return r.summary }

func openHistory(directory string) (*history.Reader, *score.Scorer, error) {
	reader, err := history.Open(directory)
	if err != nil {
		return nil, nil, err
	}
	run, err := reader.ReadRun()
	if err != nil {
		return nil, nil, errors.Join(err, reader.Close())
	}
	return reader, score.NewScorer(reader.Manifest, reader.Plan, run), nil
}

// judgeMeetings scores and checks the meetings in parallel, the largest first.
func judgeMeetings(reader *history.Reader, scorer *score.Scorer) (*score.Summary, *checker.Checker, error) {
	meetings := slices.Clone(reader.Plan.Meetings)
	slices.SortStableFunc(meetings, func(a, b *scenario.Meeting) int { return cmp.Compare(len(b.Members), len(a.Members)) })
	workerCount := runtime.GOMAXPROCS(0)
	tallies, checkers, failures := make([]*score.Tally, workerCount), make([]*checker.Checker, workerCount), make([]error, workerCount)
	var claimedCount atomic.Int64
	var workers sync.WaitGroup
	for worker := range workerCount {
		tallies[worker], checkers[worker] = scorer.NewTally(), checker.New(scorer)
		workers.Go(func() {
			for index := claimedCount.Add(1) - 1; index < int64(len(meetings)); index = claimedCount.Add(1) - 1 {
				meeting, err := reader.ReadMeeting(meetings[index])
				if err != nil {
					failures[worker] = err
					return
				}
				tallies[worker].AddMeeting(meeting)
				checkers[worker].CheckMeeting(meeting, tallies[worker])
			}
		})
	}
	workers.Wait()
	if err := cmp.Or(failures...); err != nil {
		return nil, nil, err
	}
	summary, checks := scorer.Summarize(tallies...), checkers[0]
	for _, other := range checkers[1:] {
		checks.Merge(other)
	}
	checks.CheckRun(summary)
	return summary, checks, nil
}

// listCriteria returns the scenario's criteria, and repeats for the storm those whose value differs there.
func (r *Report) listCriteria() (criteria []scenario.Criterion) {
	for _, criterion := range r.plan.Scenario.ListCriteria() {
		criteria = append(criteria, criterion)
		stormMetric := scenario.StormPrefix + criterion.Metric
		if value, hasSamples := r.Metrics[stormMetric]; hasSamples && value != r.Metrics[criterion.Metric] {
			criterion.Name, criterion.Metric = strings.TrimSuffix(criterion.Name, criterion.Metric)+stormMetric, stormMetric
			criteria = append(criteria, criterion)
		}
	}
	return criteria
}

func (r *Report) evaluateCriteria() {
	r.IsValid = len(r.Invalidities) == 0
	r.Passed = r.IsValid && r.Metrics["promise_violation_count"] == 0
	for _, criterion := range r.listCriteria() {
		result := CriterionResult{Name: criterion.Name, Metric: criterion.Metric, Bound: criterion.Bound}
		if value, hasSamples := r.Metrics[criterion.Metric]; hasSamples {
			result.Passed = criterion.IsSatisfiedBy(value)
		} else {
			result.Error = "no samples"
		}
		r.Passed = r.Passed && result.Passed
		r.Criteria = append(r.Criteria, result)
	}
}

// WriteJSON writes the report as an indented JSON object.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// MarshalJSON implements json.Marshaler.
func (m Metrics) MarshalJSON() ([]byte, error) {
	values := make(map[string]any, len(m))
	for name, value := range m {
		if values[name] = value; math.IsInf(value, 1) {
			values[name] = "Infinity"
		}
	}
	return json.Marshal(values)
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Metrics) UnmarshalJSON(content []byte) error {
	var values map[string]any
	if err := json.Unmarshal(content, &values); err != nil {
		return err
	}
	*m = Metrics{}
	for name, value := range values {
		if number, isNumber := value.(float64); isNumber {
			(*m)[name] = number
		} else if value == "Infinity" {
			(*m)[name] = math.Inf(1)
		} else {
			return fmt.Errorf("metric %s: expected a number or \"Infinity\", got %v", name, value)
		}
	}
	return nil
}
