package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func init() { registerCommand(newInitCommand) }

func newInitCommand() *cobra.Command {
	var zoneSpecifications, overflowSpecifications, turnSpecifications, publicHosts []string
	var overflowCommand string
	command := &cobra.Command{
		Use:     "init DIRECTORY",
		Short:   "Write a cluster file with its keys and certificates",
		Example: "  galemeet init /etc/galemeet --zone north=192.0.2.1,192.0.2.2,192.0.2.3 --public-host meet.example.org",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.Generate(zoneSpecifications)
			if err != nil {
				return err
			}
			for _, specification := range overflowSpecifications {
				if err := cluster.AddOverflowZone(specification, overflowCommand); err != nil {
					return err
				}
			}
			for _, specification := range turnSpecifications {
				hosts, err := cluster.AddTURNServers(specification)
				if err != nil {
					return err
				}
				publicHosts = append(publicHosts, hosts...)
			}
			cluster.Directory = arguments[0]
			cluster.EnableLocalRecording()
			configPath, secretsDirectory := filepath.Join(cluster.Directory, config.FileName), cluster.ResolvePath(cluster.SecretsDirectory)
			if _, err := os.Stat(configPath); err == nil {
				return fmt.Errorf("%s exists; init never overwrites a cluster", configPath)
			}
			if err := os.MkdirAll(cluster.Directory, 0o755); err != nil {
				return err
			}
			if err := pki.Generate(secretsDirectory, publicHosts); err != nil {
				return err
			}
			if err := pki.UpgradeTokenKeys(secretsDirectory); err != nil {
				return err
			}
			if err := cluster.Write(configPath); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s and %s.\nReplace public.crt and public.key there with a certificate that browsers trust.\n"+
				"On several hosts, set history.database_url_file to a file with a PostgreSQL URL, and replace recording.directory with recording.s3.\n"+
				"Run a galemeet recorder, or remove the key recording.\n"+
				"Then start the global controllers, and run galemeet bootstrap once.\n",
				configPath, secretsDirectory)
			for _, server := range cluster.TURN.Servers {
				fmt.Fprintf(command.OutOrStdout(), "For %s, run galemeet turn --name %s --address IP.\n", server.URL, server.Name)
			}
			return nil
		},
	}
	command.Flags().StringArrayVar(&zoneSpecifications, "zone", nil, "NAME=IP[,IP,IP]: a home zone and the hosts of its controllers (repeatable)")
	command.Flags().StringArrayVar(&overflowSpecifications, "overflow-zone", nil, "NAME=IP[,IP,IP]: the same for a zone that starts on demand (repeatable)")
	command.Flags().StringVar(&overflowCommand, "overflow-command", "./overflow.sh",
		"`PROGRAM` that the global leader runs in DIRECTORY with the argument start or stop, such as deploy/overflow.sh")
	command.Flags().StringArrayVar(&turnSpecifications, "turn", nil, "ZONE=HOST[,HOST]: DNS names of a zone's TURN servers, for networks that permit only TLS (repeatable)")
	command.Flags().StringSliceVar(&publicHosts, "public-host", []string{"localhost"}, "names or IP addresses at which clients reach the gateways")
	cobra.CheckErr(command.MarkFlagRequired("zone"))
	return command
}
