package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/provision"
)

const drainPollInterval = 200 * time.Millisecond

func init() { registerCommand(newDrainCommand) }

type drainOptions struct {
	target  clusterpb.DrainTarget
	timeout time.Duration
	isUndo  bool
	isJSON  bool
}

type drainResult struct {
	Target   string `json:"target"`
	Draining bool   `json:"draining"`
	// RemainingMeetingCount counts a meeting once per drained node that carries or owns it.
	RemainingMeetingCount uint32 `json:"remaining_meeting_count"`
}

func newDrainCommand() *cobra.Command {
	options := &drainOptions{}
	command := &cobra.Command{
		Use:   "drain (--node NAME | --zone NAME)",
		Short: "Move all meetings off a node or zone, and keep new ones away",
		Long: "Move all meetings off a forwarder, gateway or zone, and keep new ones away until --undo, also across restarts.\n" +
			"The command fails if meetings remain after --timeout. The drain then continues, and nobody is disconnected.",
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.target.NodeName, "node", "", "name of a forwarder or gateway")
	flags.StringVar(&options.target.Zone, "zone", "", "name of a zone")
	flags.DurationVar(&options.timeout, "timeout", 2*time.Minute, "how long to wait until no meeting remains")
	flags.BoolVar(&options.isUndo, "undo", false, "return the node or zone to service")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	rejectRepeatedFlag(flags.Lookup("node"))
	rejectRepeatedFlag(flags.Lookup("zone"))
	command.MarkFlagsOneRequired("node", "zone")
	command.MarkFlagsMutuallyExclusive("node", "zone")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return useAdminClient(*configPath, func(client *admin.Client) error {
			return runDrain(command.Context(), client, options, command.OutOrStdout())
		})
	}
	return command
}

func runDrain(ctx context.Context, client *admin.Client, options *drainOptions, output io.Writer) error {
	result := drainResult{Target: options.target.NodeName + options.target.Zone, Draining: !options.isUndo}
	err := client.SetDrain(ctx, operatorCaller, &options.target, result.Draining)
	if err == nil && result.Draining {
		result.RemainingMeetingCount, err = waitUntilDrained(ctx, client, options)
	}
	if err != nil {
		return err
	}
	switch {
	case options.isJSON:
		err = json.NewEncoder(output).Encode(result)
	case options.isUndo:
		err = printUndoResult(ctx, client, &options.target, output)
	case result.RemainingMeetingCount == 0:
		_, err = fmt.Fprintf(output, "%s has no meetings\n", result.Target)
	}
	if result.RemainingMeetingCount > 0 {
		return fmt.Errorf("%s still has %d meetings after --timeout %v; check the free capacity with galemeet status",
			result.Target, result.RemainingMeetingCount, options.timeout)
	}
	return err
}

func printUndoResult(ctx context.Context, client *admin.Client, target *clusterpb.DrainTarget, output io.Writer) error {
	clusterStatus, err := client.GetStatus(ctx, false)
	if err != nil {
		return fmt.Errorf("the drain has ended, but the status was not read: %w", err)
	}
	effect := "takes meetings again"
	for _, zone := range clusterStatus.Zones {
		hasNode := slices.ContainsFunc(clusterStatus.Nodes, func(entry *clusterpb.NodeStatus) bool {
			return entry.Node.Name == target.NodeName && entry.Node.Zone == zone.Name
		})
		if state := provision.State(zone.State); hasNode && state != provision.StateRunning && state != provision.StateStarting {
			effect = fmt.Sprintf("takes no meetings while its zone %s is %s", zone.Name, state)
		}
	}
	_, err = fmt.Fprintln(output, target.NodeName+target.Zone, effect)
	return err
}

// waitUntilDrained returns the number of meetings that remain at the timeout.
func waitUntilDrained(ctx context.Context, client *admin.Client, options *drainOptions) (uint32, error) {
	deadline := time.Now().Add(options.timeout)
	for {
		clusterStatus, err := client.GetStatus(ctx, false)
		if err != nil {
			return 0, err
		}
		var meetingCount uint32
		for _, entry := range clusterStatus.Nodes {
			if entry.Node.Name == options.target.NodeName || entry.Node.Zone == options.target.Zone {
				meetingCount += entry.MeetingCount
			}
		}
		switch isExpired := time.Now().After(deadline); {
		case isExpired && clusterStatus.IsIncomplete:
			return 0, fmt.Errorf("%s may still have meetings after --timeout %v, because the leader has not read a shard; see galemeet status",
				options.target.NodeName+options.target.Zone, options.timeout)
		case isExpired || meetingCount == 0 && !clusterStatus.IsIncomplete:
			return meetingCount, nil
		}
		time.Sleep(drainPollInterval)
	}
}
