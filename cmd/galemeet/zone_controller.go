package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/zonecontroller"
)

func init() { registerCommand(newZoneControllerCommand) }

func newZoneControllerCommand() *cobra.Command {
	return newNodeCommand(pki.RoleZoneController, "Run a zone controller: lease votes, failure detection and load reports",
		func(ctx context.Context, environment *node.Environment) error {
			return zonecontroller.Run(ctx, environment, zonecontroller.Options{})
		})
}
