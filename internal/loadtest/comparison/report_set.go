package comparison

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
)

// ReportSet holds the report of each seed.
type ReportSet map[uint64]*report.Report

// ListSeeds returns the seeds in ascending order.
func (s ReportSet) ListSeeds() []uint64 { return slices.Sorted(maps.Keys(s)) }

// ReadReports reads every JSON file in directory as the report of a valid run.
func ReadReports(directory string) (ReportSet, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	reports := ReportSet{}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if filepath.Ext(path) != ".json" {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var result report.Report
		switch err := json.Unmarshal(content, &result); {
		case err != nil:
			return nil, fmt.Errorf("%s is not a report: %w", path, err)
		case !result.IsValid:
			return nil, fmt.Errorf("%s is not the report of a valid run with packets %q", path, result.Invalidities)
		case reports[result.Seed] != nil:
			return nil, fmt.Errorf("%s repeats seed %d of another report in its directory", path, result.Seed)
		}
		reports[result.Seed] = &result
	}
	if len(reports) == 0 {
		return nil, fmt.Errorf("directory %s has no JSON report", directory)
	}
	return reports, nil
}

// SimulateSeeds runs the packet simulator of the galemeet executable on each seed, one per CPU. It writes the reports
// to directory, which must not exist.
func SimulateSeeds(ctx context.Context, executable, scenarioPath string, seeds []uint64, directory string) (ReportSet, error) {
	executable, err := filepath.Abs(executable)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(directory), 0o755), os.Mkdir(directory, 0o755)); err != nil {
		return nil, err
	}
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		runs.Go(func() error {
			path := filepath.Join(directory, fmt.Sprintf("seed-%d.json", seed))
			output, runError := exec.CommandContext(ctx, executable, "simulate", scenarioPath, "--packets", "--seed", strconv.FormatUint(seed, 10), "--report", path).CombinedOutput()
			// A run that misses a criterion exits with status 1, and still has a report.
			if _, err := os.Stat(path); err != nil {
				return errors.Join(fmt.Errorf("%s wrote no report for seed %d: %s", executable, seed, strings.TrimSpace(string(output))), runError)
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	return ReadReports(directory)
}
