package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/connectiontest"
	"github.com/galewood-learning/galemeet/web"
)

func init() { registerCommand(newConnectionTestLinkCommand) }

func newConnectionTestLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "connection-test-link GATEWAY_URL",
		Short:   "Print a link with which a school's administrator tests its network and devices",
		Example: "  galemeet connection-test-link https://meet.example.org",
		Args:    cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	lifetime := command.Flags().Duration("lifetime", 30*24*time.Hour, "how long the link works")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *lifetime < time.Second {
			return fmt.Errorf("--lifetime is %v; expected at least 1s", *lifetime)
		}
		if err := config.ValidateGatewayURL("GATEWAY_URL", arguments[0]); err != nil {
			return err
		}
		cluster, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		keyring, err := auth.LoadClusterKeyring(cluster.ResolvePath(cluster.SecretsDirectory))
		if err != nil {
			return err
		}
		token, err := connectiontest.IssueLinkToken(keyring, time.Now().Add(*lifetime))
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), web.GetConnectionTestLink(strings.TrimSuffix(arguments[0], "/"), token))
		}
		return err
	}
	return command
}
