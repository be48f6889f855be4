package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// randomOverloadName selects a drawn scenario in place of a file.
const randomOverloadName = "random-overload"

// runPackets simulates one seed, and returns a one-line summary of what failed, if anything did.
func (o *simulateOptions) runPackets(ctx context.Context, seed uint64) (result *report.Report, failure string, err error) {
	run := simulator.RandomOverload{Options: o.Options}
	if run.Seed = seed; o.Scenario == nil {
		if run, err = simulator.DrawRandomOverload(seed); err != nil {
			return nil, "", err
		}
		run.Trace, run.Policy, run.MeanStall, run.DisableProviderGroups = o.Trace, o.Policy, o.MeanStall, o.DisableProviderGroups
	}
	directory := o.historyDirectory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "galemeet-simulation-"); err != nil {
			return nil, "", err
		}
		defer os.RemoveAll(directory)
	}
	if result, err = simulator.RunPackets(ctx, run.Options, directory); err != nil {
		return nil, "", err
	}
	if result.Passed {
		return result, "", nil
	}
	causes := result.Invalidities
	for _, check := range result.Checks {
		if check.ViolationCount > 0 {
			causes = append(causes, fmt.Sprintf("check %d: %d", check.Check, check.ViolationCount))
		}
	}
	for _, criterion := range result.Criteria {
		if criterion.Error != "" {
			causes = append(causes, criterion.Metric+": "+criterion.Error)
		} else if !criterion.Passed && criterion.Metric != "safety_violation_count" {
			causes = append(causes, fmt.Sprintf("%s %.4g", criterion.Metric, result.Metrics[criterion.Metric]))
		}
	}
	return result, strings.ToLower(result.GetVerdict()) + " (" + strings.Join(causes, ", ") + ")", nil
}

func (o *simulateOptions) simulatePackets(ctx context.Context, output io.Writer) error {
	result, failure, err := o.runPackets(ctx, o.Seed)
	if err != nil {
		return err
	}
	if o.Scenario == nil {
		result.Notes = append(result.Notes, result.Description)
	}
	if err := result.WriteTable(output); err != nil {
		return err
	}
	if o.reportPath != "" {
		if err := result.WriteFiles(o.reportPath); err != nil {
			return err
		}
	}
	if failure != "" {
		return fmt.Errorf("scenario %s: %s", result.Scenario, failure)
	}
	return nil
}

// sweepSeeds simulates one seed on each CPU at a time, and prints a line for each.
func (o *simulateOptions) sweepSeeds(ctx context.Context, output io.Writer) error {
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	var failedCount atomic.Int64
	var outputMutex sync.Mutex
	for seed := o.Seed; seed-o.Seed < o.seedCount && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			result, failure, err := o.runPackets(ctx, seed)
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			line := fmt.Sprintf("seed %d: passed", seed)
			if failure != "" {
				failedCount.Add(1)
				line = fmt.Sprintf("seed %d: %s", seed, failure)
			}
			for _, name := range o.metricNames {
				if value, hasSamples := result.Metrics[name]; hasSamples {
					line += fmt.Sprintf(" %s=%.4g", name, value)
				}
			}
			if o.Scenario == nil {
				line += "; " + result.Description
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			_, err = fmt.Fprintln(output, line)
			return err
		})
	}
	if err := runs.Wait(); err != nil || failedCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("%d of %d seeds failed", failedCount.Load(), o.seedCount)
}
