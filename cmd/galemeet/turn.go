package main

import (
	"context"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/turn/server"
)

func init() { registerCommand(newTURNCommand) }

func newTURNCommand() *cobra.Command {
	var options server.Options
	command := newNodeCommand(pki.RoleTURN, "Run a TURN server, for clients whose network permits only TLS",
		func(ctx context.Context, environment *node.Environment) error {
			return server.Run(ctx, environment, options)
		})
	flags := command.Flags()
	flags.StringVar(&options.ListenAddress, "listen", "", "host:port for clients (default: --address, with the port of the server's url)")
	flags.IntVar(&options.Capacity, "capacity", server.AllocationsPerCore*runtime.GOMAXPROCS(0), "most simultaneous allocations")
	flags.DurationVar(&options.DrainDuration, "drain-duration", 5*time.Second, "period after SIGTERM in which the clients change to other servers")
	return command
}
