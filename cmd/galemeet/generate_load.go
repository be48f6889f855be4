package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/bench"
)

func init() {
	registerCommand(newGenerateLoadCommand)
	registerCommand(newRecordFaultCommand)
}

// timeFormats are the layouts that the time flags accept.
var timeFormats = []string{time.RFC3339Nano}

func newGenerateLoadCommand() *cobra.Command {
	var options bench.Options
	var cluster bench.ExternalCluster
	var gateways []string
	command := &cobra.Command{
		Use:   "generate-load SCENARIO",
		Short: "Run a scenario's participants against an existing cluster and record their history",
		Long: "Run a scenario's participants against an existing cluster and record their history.\n\n" +
			"Copy the files of all shards into one directory and score it with the check command.",
		Example: "  galemeet generate-load scenarios/smoke.yaml --gateway north=https://gateway.example:8443 --history run",
		Args:    cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if cluster.GatewayURLs, err = parseGatewayFlags(gateways); err != nil {
			return err
		}
		if cluster.Config, err = config.Load(*configPath); err != nil {
			return err
		}
		if err := completeRunOptions(command, arguments[0], &options); err != nil {
			return err
		}
		return bench.Generate(command.Context(), options, cluster)
	}
	addRunFlags(command, &options)
	flags := command.Flags()
	flags.StringSliceVar(&gateways, "gateway", nil, "a gateway as `ZONE=URL`; repeat it for each gateway")
	flags.IntVar(&cluster.Shard.Count, "shard-count", 1, "number of machines that share the meetings")
	flags.IntVar(&cluster.Shard.Index, "shard-index", 0, "this machine's shard, from 0")
	flags.TimeVar(&cluster.StartTime, "start-time", time.Time{}, timeFormats, "time 0 of the scenario in RFC 3339 format, equal for all shards (default: in 3 s)")
	flags.DurationVar(&cluster.ClockTolerance, "clock-tolerance", 10*time.Millisecond, "largest difference between the shards' clocks")
	flags.BoolVar(&cluster.SkipStoreLog, "skip-store-log", false, "do not follow the store from shard 0; fewer promises can then be checked")
	cobra.CheckErr(command.MarkFlagRequired("gateway"))
	cobra.CheckErr(command.MarkFlagRequired("history"))
	return command
}

func parseGatewayFlags(values []string) (map[string][]string, error) {
	zoneURLs := map[string][]string{}
	for _, value := range values {
		zone, url, hasSeparator := strings.Cut(value, "=")
		if !hasSeparator || zone == "" || !strings.Contains(url, "://") {
			return nil, fmt.Errorf("--gateway is %q; expected ZONE=URL", value)
		}
		zoneURLs[zone] = append(zoneURLs[zone], url)
	}
	return zoneURLs, nil
}

func newRecordFaultCommand() *cobra.Command {
	var injectionTime time.Time
	command := &cobra.Command{
		Use:     "record-fault HISTORY_DIRECTORY FAULT_INDEX NODE...",
		Short:   "Add a fault that was injected into an existing cluster to a history",
		Long:    "Add a fault that was injected into an existing cluster to a history.\n\nFAULT_INDEX counts the scenario's faults from 0.",
		Example: "  galemeet record-fault run 0 north-forwarder-2 --time 2027-01-06T09:00:17Z",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, arguments []string) error {
			faultIndex, err := strconv.Atoi(arguments[1])
			if err != nil {
				return fmt.Errorf("FAULT_INDEX is %q; expected a whole number", arguments[1])
			}
			if injectionTime.IsZero() {
				injectionTime = time.Now()
			}
			return bench.RecordFault(arguments[0], faultIndex, arguments[2:], injectionTime)
		},
	}
	command.Flags().TimeVar(&injectionTime, "time", time.Time{}, timeFormats, "time just before the injection in RFC 3339 format (default: now)")
	return command
}
