package main

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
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

// operatorCaller is how the audit log names the commands.
var operatorCaller = &auth.Caller{ID: "operator"}

type adminFlags struct {
	configPath *string
	isJSON     bool
}

// addAdminFlags adds --config and --json to command and its subcommands.
func addAdminFlags(command *cobra.Command) *adminFlags {
	flags := &adminFlags{configPath: addConfigFlag(command)}
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	return flags
}

// useAdminClient calls run with a client of the cluster in configPath.
func useAdminClient(configPath string, run func(*admin.Client) error) error {
	return useOperatorClients(configPath, func(_ *node.Environment, client *admin.Client) error { return run(client) })
}

// useOperatorClients is useAdminClient for a command that also connects to single nodes.
func useOperatorClients(configPath string, run func(*node.Environment, *admin.Client) error) error {
	environment, err := openOperatorEnvironment(configPath)
	if err != nil {
		return err
	}
	defer environment.Close()
	environment.FollowTopology()
	storeClient, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer storeClient.Close()
	client := admin.NewClient(environment, storeClient)
	defer client.Close()
	return run(environment, client)
}

// completeAdminCommand makes command print the result of run with writeText, or as JSON.
func completeAdminCommand[Result any](flags *adminFlags, command *cobra.Command,
	run func(context.Context, *admin.Client, []string) (Result, error), writeText func(io.Writer, Result) error,
) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return useAdminClient(*flags.configPath, func(client *admin.Client) error {
			result, err := run(command.Context(), client, arguments)
			if err != nil {
				return err
			}
			if flags.isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(result)
			}
			return writeText(command.OutOrStdout(), result)
		})
	}
	return command
}
