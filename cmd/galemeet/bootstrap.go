package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/store/recovery"
)

func init() { registerCommand(newBootstrapCommand) }

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create the empty store of a new cluster",
		Long: "Let the running global controllers of a new cluster create an empty store. It changes nothing if one of them has a store, even an unreadable one.\n" +
			"Run it once, and never from a unit file. If a cluster has lost its disks, mount them again or run galemeet restore.",
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for the global controllers")
	command.RunE = func(command *cobra.Command, _ []string) error {
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		isCreated, err := recovery.Bootstrap(ctx, environment)
		if err != nil {
			return err
		}
		message := "The cluster already has a store; nothing was changed."
		if isCreated {
			message = "Created an empty store."
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	}
	return command
}
