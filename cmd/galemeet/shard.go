package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/store/recovery"
)

func init() { registerCommand(newShardCommand) }

func newShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add",
		Short: "Add the new shards of the cluster file",
		Long: "Add each entry of shards in the cluster file that the cluster lacks. Start its members first, with galemeet global-controller.\n" +
			"The meetings that move keep their media, and their other requests wait for the copy. A shard cannot be removed.\n" +
			"If most new members fail during the copy, the meetings stay in their groups, and the addition begins again once all are ready.\n" +
			"An addition that has begun completes without this command, which may be repeated. Take a backup afterwards.",
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "how long to wait for the members and the copies")
	command.RunE = func(command *cobra.Command, _ []string) error {
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		environment.FollowTopology()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		output := command.OutOrStdout()
		if err := recovery.AddShards(ctx, environment, func(shardNumber int) { fmt.Fprintf(output, "Added shard %d.\n", shardNumber) }); err != nil {
			return err
		}
		_, err = fmt.Fprintf(output, "The cluster has all shards of the cluster file: %d.\n", len(environment.Config.Shards))
		return err
	}
	group := newCommandGroup("shard", "Divide the meetings among further etcd groups")
	group.AddCommand(command)
	return group
}
