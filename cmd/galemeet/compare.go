package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/loadtest/comparison"
)

func init() { registerCommand(newCompareCommand) }

type compareOptions struct {
	scenarioPath, outputDirectory string
	firstSeed                     uint64
	seedCount                     uint16
	metricNames                   []string
}

func newCompareCommand() *cobra.Command {
	var options compareOptions
	command := &cobra.Command{
		Use:   "compare BASELINE CANDIDATE",
		Short: "Compare two builds or report sets on paired seeds, with standard errors",
		Long: "Compare two builds or report sets on paired seeds, with standard errors.\n\n" +
			"Each argument is a directory of JSON reports, or a galemeet executable, which simulates --scenario with packets.\n" +
			"An executable that is compared with a directory runs the first --seed-count seeds of that directory.",
		Example: "  galemeet compare old/galemeet bin/galemeet --scenario scenarios/home-population.yaml --output runs\n  galemeet compare runs/baseline runs/candidate",
		Args:    cobra.ExactArgs(2),
	}
	flags := command.Flags()
	flags.StringVar(&options.scenarioPath, "scenario", "", "the scenario `FILE` that an executable simulates")
	flags.Uint64Var(&options.firstSeed, "seed", 1, "first seed, if both arguments are executables")
	flags.Uint16Var(&options.seedCount, "seed-count", 100, "number of seeds that an executable simulates")
	flags.StringVar(&options.outputDirectory, "output", "", "keep the new reports in baseline/ and candidate/ of `DIRECTORY`")
	flags.StringSliceVar(&options.metricNames, "metrics", []string{"smooth_session_share", "safety_violation_count"}, "metrics to average over the seeds, besides the population figures")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := validateMetricNames(options.metricNames); err != nil {
			return err
		}
		if options.seedCount < 2 {
			return fmt.Errorf("--seed-count is %d; a standard error needs at least 2", options.seedCount)
		}
		sets, err := options.collectReports(command.Context(), arguments)
		if err != nil {
			return err
		}
		result, err := comparison.Compare(sets[0], sets[1], options.metricNames)
		if err != nil {
			return err
		}
		return result.WriteTable(command.OutOrStdout())
	}
	return command
}

// collectReports reads the directories among paths first, because their seeds are those that an executable runs.
func (o *compareOptions) collectReports(ctx context.Context, paths []string) (sets [2]comparison.ReportSet, _ error) {
	var seeds []uint64
	for offset := range uint64(o.seedCount) {
		seeds = append(seeds, o.firstSeed+offset)
	}
	for index, path := range paths {
		switch info, err := os.Stat(path); {
		case err != nil:
			return sets, err
		case info.IsDir():
			if sets[index], err = comparison.ReadReports(path); err != nil {
				return sets, err
			}
			seeds = sets[index].ListSeeds()[:min(len(sets[index]), int(o.seedCount))]
		case o.scenarioPath == "":
			return sets, errors.New(path + " is not a directory of reports; an executable requires --scenario")
		}
	}
	temporaryDirectory, err := os.MkdirTemp("", "galemeet-comparison-")
	if err != nil {
		return sets, err
	}
	defer os.RemoveAll(temporaryDirectory)
	for index, name := range []string{"baseline", "candidate"} {
		if sets[index] == nil && err == nil {
			sets[index], err = comparison.SimulateSeeds(ctx, paths[index], o.scenarioPath, seeds, filepath.Join(cmp.Or(o.outputDirectory, temporaryDirectory), name))
		}
	}
	return sets, err
}
