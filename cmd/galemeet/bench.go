package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/loadtest/bench"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

func init() {
	registerCommand(newBenchCommand)
	registerCommand(newBenchWorkerCommand)
}

type benchFlags struct {
	options      bench.Options
	findCapacity bool
}

func newBenchCommand() *cobra.Command {
	values := benchFlags{options: bench.Options{NetworkPath: networkpath.KindLoopback, PrioritizesWorkers: true}}
	command := &cobra.Command{
		Use:     "bench SCENARIO",
		Short:   "Run a scenario on a local cluster, score it and check the promises",
		Example: "  galemeet bench scenarios/smoke.yaml\n  galemeet bench scenarios/school-hour.yaml --scale 4 --find-capacity",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return runBench(command, arguments[0], values) },
	}
	flags := command.Flags()
	addRunFlags(command, &values.options)
	flags.StringVar(&values.options.ReportPath, "report", "", "JSON report; the HTML report is written beside it (default: report.json in the history directory)")
	flags.StringVar((*string)(&values.options.PlacementPolicy), "policy", "", "placement policy, for comparisons: least-loaded or two-choices (default: reservations)")
	flags.BoolVar(&values.options.DisableProviderGroups, "no-provider-groups", false, "let each viewer back off on its own at a shared bottleneck, for comparisons")
	flags.IntVar(&values.options.BrowserCount, "browser-count", 0, "number of real Chromium participants to add to the largest meetings")
	flags.Var(&values.options.NetworkPath, "network-path", networkpath.FlagUsage)
	flags.BoolVar(&values.findCapacity, "find-capacity", false, "search the largest passing scale, without egress limits, starting at --scale")
	return command
}

// addRunFlags adds the flags of every command that runs a scenario.
func addRunFlags(command *cobra.Command, options *bench.Options) {
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "random seed (default: the scenario's)")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for each meeting_count")
	flags.StringVar(&options.HistoryDirectory, "history", "", "directory for the history and the logs (default: a new temporary one)")
	flags.BoolVar(&options.ProfileWorkers, "profile-generator", false, "write a CPU profile of each generator process to the logs")
}

// completeRunOptions loads the scenario and applies the defaults of addRunFlags.
func completeRunOptions(command *cobra.Command, scenarioPath string, options *bench.Options) (err error) {
	if options.Scenario, err = scenario.Load(scenarioPath); err != nil {
		return err
	}
	if !command.Flags().Changed("seed") {
		options.Seed = options.Scenario.Seed
	}
	if options.Progress = command.ErrOrStderr(); options.HistoryDirectory == "" {
		options.HistoryDirectory, err = os.MkdirTemp("", "galemeet-bench-")
	}
	return err
}

func runBench(command *cobra.Command, scenarioPath string, values benchFlags) error {
	if values.options.NetworkPath == networkpath.KindVeth {
		if err := networkpath.EnterClientNamespace(networkpath.KindVeth); err != nil {
			return err
		}
	}
	if err := completeRunOptions(command, scenarioPath, &values.options); err != nil {
		return err
	}
	run := bench.Run
	if values.findCapacity {
		run = bench.FindCapacity
	}
	result, err := run(command.Context(), values.options)
	if err != nil {
		return err
	}
	if err := result.WriteTable(command.OutOrStdout()); err != nil {
		return err
	}
	if !result.Passed {
		return errors.New("the run did not pass")
	}
	return nil
}

func newBenchWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    bench.WorkerCommandName,
		Short:  "Run one load generator process of a bench",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
