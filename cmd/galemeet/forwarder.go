package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/forwarder"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func init() { registerCommand(newForwarderCommand) }

func newForwarderCommand() *cobra.Command {
	var options forwarder.Options
	var publicAddresses []string
	command := newNodeCommand(pki.RoleForwarder, "Run a forwarder, which relays media between clients",
		func(ctx context.Context, environment *node.Environment) error {
			for _, text := range publicAddresses {
				address, err := netip.ParseAddr(text)
				if err != nil {
					return fmt.Errorf("--public-address: %w", err)
				}
				options.PublicAddresses = append(options.PublicAddresses, address)
			}
			return forwarder.Run(ctx, environment, options)
		})
	flags := command.Flags()
	command.PreRun = func(*cobra.Command, []string) { options.UsesDefaultTCPPort = !flags.Changed("tcp-port") }
	flags.Uint16Var(&options.ControlPort, "control-port", 7300, "TCP port for gateways; 0 selects a free port")
	flags.Uint16Var(&options.RelayPort, "relay-port", 7300, "UDP port for other forwarders; 0 selects a free port")
	flags.Uint16Var(&options.MediaPort, "media-port", 10000, "UDP port of the first event loop, followed by one per further loop; 0 selects free ports")
	flags.Uint16Var(&options.TCPPort, "tcp-port", 0, "TCP port for clients whose network blocks UDP; 0 selects a free port (default: 443, or 8443 with only private addresses)")
	flags.TextVar(&options.MediaAddress, "media-address", netip.Addr{}, "local IP address of the media ports (default: --address)")
	flags.StringSliceVar(&publicAddresses, "public-address", nil, "IP addresses that clients send media to (default: --media-address)")
	flags.IntVar(&options.LoopCount, "loops", 0, "number of event loops (default: one per core)")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", time.Minute, "longest wait for meetings to move away after SIGTERM")
	return command
}
