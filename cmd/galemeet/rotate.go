package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func init() { registerCommand(newRotateCommand) }

func newRotateCommand() *cobra.Command {
	rotate := newCommandGroup("rotate", "Replace certificates or token keys; running nodes reload them")
	configPath := addConfigFlag(rotate)
	addSubcommand := func(name, summary string, replaceSecrets func(directory string) error) *cobra.Command {
		subcommand := &cobra.Command{
			Use:   name,
			Short: summary,
			Args:  cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				cluster, err := config.Load(*configPath)
				if err != nil {
					return err
				}
				directory := cluster.ResolvePath(cluster.SecretsDirectory)
				if err := replaceSecrets(directory); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Updated %s. Copy the changed files to the nodes.\n", directory)
				return nil
			},
		}
		rotate.AddCommand(subcommand)
		return subcommand
	}
	addSubcommand("certificates", "Issue a new certificate and key for every role", pki.RenewCertificates)
	var mayRevoke bool
	tokenKey := addSubcommand("token-key", "Sign with the next key, and keep accepting the current one", func(directory string) error {
		err := pki.RotateTokenKeys(directory, mayRevoke)
		if errors.Is(err, pki.ErrRotationRevokesTokens) {
			return fmt.Errorf("%w; pass --revoke to confirm", err)
		}
		return err
	})
	tokenKey.Flags().BoolVar(&mayRevoke, "revoke", false, "delete the oldest key, which revokes every token from before the previous rotation")
	return rotate
}
