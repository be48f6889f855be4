package main

import (
	"context"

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
			prepareGlobalControllerHeap()
			return globalcontroller.Run(ctx, environment, options)
		})
	command.Flags().StringVar(&options.DataDirectory, "data-directory", "", "directory of the store's log and database")
	command.Flags().BoolVar(&options.Bootstrap, "bootstrap", false, "create a new store; pass it to every replica at the cluster's first start only")
	cobra.CheckErr(command.MarkFlagRequired("data-directory"))
	return command
}
