package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/gateway"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand() *cobra.Command {
	var options gateway.Options
	command := newNodeCommand(pki.RoleGateway, "Run a gateway, which clients connect to",
		func(ctx context.Context, environment *node.Environment) error {
			prepareGatewayHeap()
			return gateway.Run(ctx, environment, options)
		})
	flags := command.Flags()
	flags.StringVar(&options.ListenAddress, "listen", ":443", "host:port for clients")
	flags.StringVar(&options.PublicURL, "public-url", "", "base URL that clients use (default: from --listen)")
	flags.BoolVar(&options.PlainHTTP, "plain-http", false, "serve clients without TLS; only on a loopback address")
	flags.Uint16Var(&options.ControlPort, "control-port", 7400, "TCP port for other gateways; 0 selects a free one")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", gateway.DefaultDrainTimeout, "how long to wait for other gateways to take the meetings after SIGTERM")
	return command
}
