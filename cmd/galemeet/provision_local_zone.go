package main

import (
	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func init() { registerCommand(newProvisionLocalZoneCommand) }

func newProvisionLocalZoneCommand() *cobra.Command {
	return &cobra.Command{
		Use:    localcluster.ProvisionCommandName + " URL",
		Short:  "Start or stop an overflow zone of a local cluster",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return localcluster.RequestProvisioning(command.Context(), arguments[0])
		},
	}
}
