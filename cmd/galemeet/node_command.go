package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

type runFunc func(ctx context.Context, environment *node.Environment) error

type nodeFlags struct {
	configPath     *string
	identity       node.Identity
	logLevel       slog.Level
	metricsAddress string
	supervised     bool
}

// newNodeCommand returns the command that runs one node of role. The caller adds the role's own flags.
func newNodeCommand(role pki.Role, summary string, run runFunc) *cobra.Command {
	options := nodeFlags{identity: node.Identity{Role: role}}
	command := &cobra.Command{
		Use:   string(role),
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runNode(command.Context(), options, run) },
	}
	options.configPath = addConfigFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.identity.Name, "name", "", "node name, unique in the cluster")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.StringVar(&options.metricsAddress, "metrics-address", "", "host:port for /metrics, /healthz and /readyz (default: none)")
	flags.BoolVar(&options.supervised, "supervised", false, "run as a child of a local cluster")
	cobra.CheckErr(flags.MarkHidden("supervised"))
	cobra.CheckErr(command.MarkFlagRequired("name"))
	if role == pki.RoleForwarder || role == pki.RoleGateway {
		flags.StringVar(&options.identity.Zone, "zone", "", "zone of this node")
		cobra.CheckErr(command.MarkFlagRequired("zone"))
	}
	if role == pki.RoleForwarder || role == pki.RoleGateway || role == pki.RoleTURN {
		flags.TextVar(&options.identity.Address, "address", netip.Addr{}, "IP address at which other nodes reach this one")
		cobra.CheckErr(command.MarkFlagRequired("address"))
	}
	return command
}

// loggedError is an error that the node's log already has.
type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

func runNode(ctx context.Context, options nodeFlags, run runFunc) (err error) {
	logWriter := node.GetStandardErrorWriter()
	defer logWriter.Flush()
	logger := slog.New(slog.NewJSONHandler(logWriter, &slog.HandlerOptions{Level: options.logLevel}))
	slog.SetDefault(logger)
	defer func() {
		if err != nil {
			logger.Error("node stops", "node", options.identity.Name, "error", err)
			err = loggedError{err}
		}
	}()
	cluster, err := config.Load(*options.configPath)
	if err != nil {
		return err
	}
	identity, err := completeIdentity(options.identity, cluster)
	if err != nil {
		return err
	}
	// A global controller checks it too, so that an upgrade stops before the store is migrated.
	if identity.Role == pki.RoleGateway || identity.Role == pki.RoleRecorder || identity.Role == pki.RoleGlobalController {
		if err := database.CheckHosts(cluster); err != nil {
			return err
		}
	}
	var emulation *clusternet.Emulation
	if options.supervised {
		if emulation, err = node.FollowSupervisor(os.Stdin, func() { os.Exit(1) }); err != nil {
			return err
		}
	}
	environment, err := node.NewEnvironment(identity, cluster, emulation, logger)
	if err != nil {
		return err
	}
	defer environment.Close()
	environment.Version = getVersion()
	environment.Logger.Info("node starts", "version", environment.Version)
	if options.supervised {
		environment.StatusOutput = os.Stdout
	}
	if options.metricsAddress != "" {
		server, err := environment.ServeMonitoring(options.metricsAddress)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	// A zone controller gets the topology with the leader's queries. Global controllers refuse its connections.
	if identity.Role != pki.RoleZoneController {
		environment.FollowTopology()
	}
	return run(ctx, environment)
}

// completeIdentity takes a controller's zone and address from the cluster file.
func completeIdentity(identity node.Identity, cluster *config.Cluster) (node.Identity, error) {
	var address string
	switch identity.Role {
	case pki.RoleRecorder:
		// No node connects to a recorder, and it serves all zones.
		return identity, nil
	case pki.RoleGlobalController:
		if controller, _ := cluster.FindStoreMember(identity.Name); controller != nil {
			identity.Zone, address = controller.Zone, controller.Address
		}
	case pki.RoleZoneController:
		if controller, zone := cluster.FindZoneController(identity.Name); controller != nil {
			identity.Zone, address = zone.Name, controller.Address
		}
	default:
		if !identity.Address.IsValid() || identity.Address.IsUnspecified() {
			return identity, fmt.Errorf("--address is %q; expected a specific IP address of this machine", identity.Address)
		}
		return identity, nil
	}
	if address == "" {
		return identity, fmt.Errorf("the cluster file has no %s with the name %q", identity.Role, identity.Name)
	}
	if identity.Address = config.ParseAddress(address).Addr(); !identity.Address.IsValid() {
		return identity, fmt.Errorf("the DNS name in the address %q of %s does not resolve, or only to a loopback address; check /etc/hosts", address, identity.Name)
	}
	return identity, nil
}
