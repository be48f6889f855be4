package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/loadtest/fleetsim"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/placement"
)

func init() { registerCommand(newSimulateCommand) }

func newSimulateCommand() *cobra.Command {
	var options fleetsim.Options
	command := &cobra.Command{
		Use:     "simulate SCENARIO",
		Short:   "Run a scenario against the real placement, move and overflow logic in virtual time",
		Example: "  galemeet simulate scenarios/school-day.yaml --report day.json\n  galemeet simulate scenarios/join-storm.yaml --policy least-loaded",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "random seed (default: the scenario's)")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for each meeting_count")
	flags.Float64Var(&options.FleetScale, "fleet-scale", 1, "factor for each forwarder_count")
	flags.StringVar((*string)(&options.Policy), "policy", string(placement.PolicyReservations), fmt.Sprintf("placement policy, one of %v", placement.ListPolicies()))
	flags.BoolVar(&options.HasNoAdmissionLimit, "no-admission-limit", false, "let forwarders admit everyone, to show the load that placement alone causes")
	reportPath := flags.String("report", "", "JSON report; an HTML page with plots is written beside it")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if !(options.Scale > 0 && options.FleetScale > 0 && options.FleetScale <= fleetsim.MaxFleetScale) {
			return fmt.Errorf("--scale is %v and --fleet-scale is %v; expected positive numbers, the second at most %d", options.Scale, options.FleetScale, fleetsim.MaxFleetScale)
		}
		if options.Scenario, err = scenario.Load(arguments[0]); err != nil {
			return err
		}
		if !flags.Changed("seed") {
			options.Seed = options.Scenario.Seed
		}
		result, err := fleetsim.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if err := errors.Join(result.WriteTable(command.OutOrStdout()), writeSimulationReport(result, *reportPath)); err != nil {
			return err
		}
		if !result.Passed {
			return errors.New("the simulation did not pass")
		}
		return nil
	}
	return command
}

func writeSimulationReport(result *fleetsim.Result, jsonPath string) error {
	if jsonPath == "" {
		return nil
	}
	var encoded, page bytes.Buffer
	if err := errors.Join(result.WriteJSON(&encoded), result.WriteHTML(&page)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(jsonPath, encoded.Bytes(), 0o644), os.WriteFile(report.GetHTMLPath(jsonPath), page.Bytes(), 0o644))
}
