package main

import (
	"cmp"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// addConfigFlag adds --config and returns its value.
func addConfigFlag(command *cobra.Command) *string {
	return command.PersistentFlags().String("config", cmp.Or(os.Getenv("GALEMEET_CONFIG"), config.FileName),
		"cluster file; GALEMEET_CONFIG sets the default")
}

// openOperatorEnvironment connects to the cluster in configPath with the operator's certificate.
// The caller closes the environment.
func openOperatorEnvironment(configPath string) (*node.Environment, error) {
	cluster, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	return node.NewEnvironment(node.Identity{Role: pki.RoleOperator}, cluster, nil, slog.Default())
}
