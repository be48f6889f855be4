package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/globalcontroller"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func init() { registerCommand(newGlobalControllerCommand) }

func newGlobalControllerCommand() *cobra.Command {
	var options globalcontroller.Options
	command := newNodeCommand(pki.RoleGlobalController, "Run one replica of the global controller and the store",
		func(ctx context.Context, environment *node.Environment) error {
			// A local cluster passes the flag to the first start only. A unit file passes it to every start.
			if options.Bootstrap && environment.StatusOutput == nil {
				return errors.New("remove --bootstrap; galemeet bootstrap creates the store of a new cluster")
			}
			if err := disableOwnProxy(); err != nil {
				return err
			}
			prepareGlobalControllerHeap()
			return globalcontroller.Run(ctx, environment, options)
		})
	command.Flags().StringVar(&options.DataDirectory, "data-directory", "", "directory of the store's log and database")
	command.Flags().BoolVar(&options.Bootstrap, "bootstrap", false, "with --supervised, create a new store")
	cobra.CheckErr(command.Flags().MarkHidden("bootstrap"))
	cobra.CheckErr(command.MarkFlagRequired("data-directory"))
	return command
}
