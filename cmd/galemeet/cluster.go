package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/internal/clusteradmin"
)

func init() { registerCommand(newClusterCommand) }

func newClusterCommand() *cobra.Command {
	command := newCommandGroup("cluster", "Change the controllers, zones and lease durations of a running cluster")
	command.AddCommand(newClusterApplyCommand(), newClusterShowCommand())
	return command
}

type applyOptions struct {
	lostNames             []string
	isConfirmed, isDryRun bool
	timeout               time.Duration
}

func newClusterApplyCommand() *cobra.Command {
	var options applyOptions
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Show how a cluster file differs from the running cluster, and make that change",
		Long: "Give the running cluster the global_controllers, zones, lease and shard members of the cluster file FILE.\n" +
			"The global leader makes the change, and continues if this command ends. To undo it, apply the previous file.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runClusterApply(command, arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.lostNames, "lost", nil, "zone or zone controller that FILE omits, and whose machines you have confirmed as stopped")
	flags.BoolVar(&options.isConfirmed, "yes", false, "do not ask for confirmation")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only show the plan")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Minute, "how long to wait for the end of the change")
	return command
}

func runClusterApply(command *cobra.Command, path string, options applyOptions) error {
	environment, err := openOperatorEnvironment(path)
	if err != nil {
		return err
	}
	defer environment.Close()
	environment.FollowTopology()
	plan, err := clusteradmin.ComputePlan(command.Context(), environment, options.lostNames)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	if plan.UnaddedShardCount > 0 {
		fmt.Fprintln(output, "This command does not add the new shards of the file; run galemeet shard add.")
	}
	for _, warning := range plan.Warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
	if len(plan.Steps) == 0 {
		_, err := fmt.Fprintln(output, "The cluster already has these controllers, zones and lease durations. A node reads the other settings when it starts.")
		return err
	}
	if _, err := fmt.Fprintf(output, "Plan:\n  %s\n", strings.Join(plan.Steps, "\n  ")); err != nil || options.isDryRun {
		return err
	}
	if !options.isConfirmed {
		fmt.Fprint(output, "Type yes to apply it: ")
		if answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n'); !strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return errors.New("nothing was changed; answer yes or pass --yes")
		}
	}
	if err := plan.Submit(command.Context()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), options.timeout)
	defer cancel()
	if err := plan.WaitForCompletion(ctx, func(reason string) { fmt.Fprintln(output, "Waiting:", reason) }); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "The change is complete. Stop the removed nodes, and copy %s to every host.\n", path)
	return err
}

func newClusterShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the stored controllers, zones and lease durations as in a cluster file", Args: cobra.NoArgs}
	configPath := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		environment.FollowTopology()
		topology, _, err := clusteradmin.ReadTopology(command.Context(), environment)
		if err != nil {
			return err
		}
		return yaml.NewEncoder(command.OutOrStdout()).Encode(topology.Topology)
	}
	return command
}
