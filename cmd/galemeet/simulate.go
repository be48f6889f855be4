package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
	"github.com/galewood-learning/galemeet/internal/placement"
)

func init() { registerCommand(newSimulateCommand) }

type simulateOptions struct {
	simulator.Options
	hasPackets, isTraced         bool
	reportPath, historyDirectory string
	seedCount                    uint64
	metricNames                  []string
}

func newSimulateCommand() *cobra.Command {
	var options simulateOptions
	command := &cobra.Command{
		Use:   "simulate SCENARIO",
		Short: "Run a scenario on the real leader, gateways and forwarders in virtual time",
		Long: "Run a scenario on the real leader, gateways and forwarders in virtual time. A seed determines the whole run.\n\n" +
			"SCENARIO is a file, or " + randomOverloadName + " for a fleet, a load and faults that the seed draws, with packets.",
		Example: "  galemeet simulate scenarios/period-change.yaml --report day.json\n" +
			"  galemeet simulate scenarios/cpu-overload.yaml --packets --cpu-factor 10 --scale 0.1\n  galemeet simulate " + randomOverloadName + " --seed-count 500",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "random seed (default: the scenario's)")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for each meeting_count")
	flags.Float64Var(&options.FleetScale, "fleet-scale", 1, "factor for each forwarder_count")
	flags.Float64Var(&options.CPUFactor, "cpu-factor", 1, "factor for the CPU time of a forwarder's work")
	flags.Float64Var(&options.ControlFactor, "control-factor", 1, "without --packets: factor for the time that the global leader and the store take")
	flags.StringVar((*string)(&options.Policy), "policy", string(placement.PolicyReservations), fmt.Sprintf("placement policy, one of %v", placement.ListPolicies()))
	flags.IntVar(&options.FailedZoneStartCount, "failed-zone-starts", 0, "number of each overflow zone's first start commands that fail")
	flags.BoolVar(&options.isTraced, "trace", false, "print each fault and move, and every second the members, or with --packets each forwarder's load")
	flags.StringVar(&options.reportPath, "report", "", "JSON report; an HTML page with plots is written beside it")
	flags.BoolVar(&options.hasPackets, "packets", false, "run the clients' media too, and judge it as the bench does")
	flags.StringVar(&options.historyDirectory, "history", "", "with --packets, keep the history in `DIRECTORY` for galemeet check")
	flags.BoolVar(&options.DisableProviderGroups, "no-provider-groups", false, "with --packets, let each viewer back off on its own")
	flags.DurationVar(&options.MeanStall, "stall", 0, "with --packets, mean duration of an event loop's stall in each second")
	flags.Uint64Var(&options.seedCount, "seed-count", 1, "with --packets, run this many consecutive seeds and print one line for each")
	flags.StringSliceVar(&options.metricNames, "metrics", []string{"admitted_session_count", "admitted_smooth_session_share"}, "the metrics in each line of --seed-count")
	for _, name := range []string{"history", "report", "trace"} {
		command.MarkFlagsMutuallyExclusive("seed-count", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if err := options.validateFlags(arguments[0] == randomOverloadName, flags.Changed); err != nil {
			return err
		}
		if options.isTraced {
			options.Trace = command.ErrOrStderr()
		}
		if arguments[0] != randomOverloadName {
			if options.Scenario, err = scenario.Load(arguments[0]); err != nil {
				return err
			}
			if !flags.Changed("seed") {
				options.Seed = options.Scenario.Seed
			}
		}
		if flags.Changed("seed-count") {
			return options.sweepSeeds(command.Context(), command.OutOrStdout())
		}
		if options.hasPackets || options.Scenario == nil {
			return options.simulatePackets(command.Context(), command.OutOrStdout())
		}
		prepareSimulatorHeap()
		result, err := simulator.RunFlows(command.Context(), options.Options)
		if err != nil {
			return err
		}
		if err := errors.Join(result.WriteTable(command.OutOrStdout()), writeSimulationReport(result, options.reportPath)); err != nil {
			return err
		}
		if !result.Passed {
			return errors.New("the simulation did not pass")
		}
		return nil
	}
	return command
}

func (o *simulateOptions) validateFlags(isDrawn bool, isSet func(flagName string) bool) error {
	switch {
	case !(o.Scale > 0 && o.FleetScale > 0 && o.FleetScale <= simulator.MaxFleetScale):
		return fmt.Errorf("--scale is %v and --fleet-scale is %v; expected positive numbers, the second at most %d", o.Scale, o.FleetScale, simulator.MaxFleetScale)
	case !(o.ControlFactor > 0 && o.ControlFactor <= simulator.MaxCPUFactor):
		return fmt.Errorf("--control-factor is %v; expected a positive number of at most %d", o.ControlFactor, simulator.MaxCPUFactor)
	case !(o.CPUFactor > 0 && o.CPUFactor <= simulator.MaxCPUFactor):
		return fmt.Errorf("--cpu-factor is %v; expected a positive number of at most %d", o.CPUFactor, simulator.MaxCPUFactor)
	case o.seedCount == 0 || o.MeanStall < 0:
		return fmt.Errorf("--seed-count is %d and --stall is %v; expected at least 1 and at least 0s", o.seedCount, o.MeanStall)
	case isDrawn && slices.ContainsFunc([]string{"scale", "fleet-scale", "cpu-factor", "failed-zone-starts"}, isSet):
		return errors.New("the seed of " + randomOverloadName + " draws --scale, --fleet-scale, --cpu-factor and --failed-zone-starts; omit them")
	case !isDrawn && !o.hasPackets && slices.ContainsFunc([]string{"history", "stall", "no-provider-groups", "seed-count"}, isSet):
		return errors.New("--history, --stall, --no-provider-groups and --seed-count require --packets")
	}
	return validateMetricNames(o.metricNames)
}

func validateMetricNames(names []string) error {
	for _, name := range names {
		if !slices.Contains(scenario.ListMetricNames(), name) {
			return fmt.Errorf("--metrics names the unknown metric %q", name)
		}
	}
	return nil
}

func writeSimulationReport(result *simulator.FlowResult, jsonPath string) error {
	if jsonPath == "" {
		return nil
	}
	var encoded, page bytes.Buffer
	if err := errors.Join(result.WriteJSON(&encoded), result.WriteHTML(&page)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(jsonPath, encoded.Bytes(), 0o644), os.WriteFile(report.GetHTMLPath(jsonPath), page.Bytes(), 0o644))
}
