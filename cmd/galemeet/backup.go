package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store/recovery"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the store to a file",
		Long: "Save the running store to FILE, with every write acknowledged before the command started.\n" +
			"Each shard N is saved to FILE.shard-N.\n" +
			"The file holds rosters, attendance and the chat of running lessons, so protect it as personal data.",
		Args: cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	dataDirectory := command.Flags().String("data-directory", "", "read a stopped global controller's disk instead, which may lack the last writes")
	skipsVerification := command.Flags().Bool("skip-verification", false, "with --data-directory, save a corrupt database as it is; for when no intact copy is left")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *dataDirectory != "" {
			options := recovery.OfflineBackupOptions{DataDirectory: *dataDirectory, BackupPath: arguments[0], SkipsVerification: *skipsVerification}
			return recovery.WriteOfflineBackup(command.Context(), slog.Default(), options)
		} else if *skipsVerification {
			return errors.New("--skip-verification needs --data-directory")
		}
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		return recovery.WriteBackups(command.Context(), environment, arguments[0], func(path string) error {
			return database.WriteSnapshot(command.Context(), environment.Config, path)
		})
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	var options recovery.RestoreOptions
	command := &cobra.Command{
		Use:   "restore FILE --name NAME --data-directory DIRECTORY",
		Short: "Replace the store with a backup",
		Long: "Replace the store with the backup in FILE. Every write after the backup is lost.\n" +
			"Stop all global controllers, run this on one of them as its user, and start them all, that one first. The others copy the restored store.\n" +
			"Then do the same with FILE.shard-N and the members of each shard N.\n" +
			"Forwarders and gateways are fenced and register again.\n" +
			"All earlier API tokens are revoked, because the backup lacks the later revocations. Issue new ones with galemeet token --api.\n" +
			"Leave one gateway running: it stores its revocations again. Otherwise all earlier meeting tokens are revoked too.",
		Args: cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "name of this machine's global controller or shard member")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "data directory of that global controller")
	flags.Uint64Var(&options.MinGeneration, "min-generation", 0,
		"lowest generation to use; needed only if an earlier restore is recorded neither on this disk nor by a running zone controller")
	flags.BoolVar(&options.KeepsAPITokens, "keep-api-tokens", false, "keep earlier tokens valid; only the history database and running gateways know the revocations after the backup")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("data-directory"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		options.BackupPath = arguments[0]
		options.RestoreAttachment = func(snapshot io.Reader) error { return database.RestoreSnapshot(environment.Config, snapshot) }
		generation, err := recovery.Restore(command.Context(), environment, options)
		if err != nil {
			return err
		}
		if _, shardNumber := environment.Config.FindStoreMember(options.Name); shardNumber != sharding.GlobalGroup {
			_, err = fmt.Fprintf(command.OutOrStdout(), "restored as generation %d; start all members of shard %d, this one first\n", generation, shardNumber)
			return err
		}
		tokenStep := "all earlier API tokens are revoked; give the portal and the dashboards new ones from galemeet token --api\n" +
			"leave one gateway running, or all earlier meeting tokens are revoked too"
		if options.KeepsAPITokens {
			tokenStep = "tokens that were revoked after the backup are valid again unless the history database or a running gateway has their revocations; repeat galemeet token revoke for each"
		}
		if len(environment.Config.Shards) > 0 {
			tokenStep = "then restore each shard\n" + tokenStep
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored as generation %d; start all global controllers, this one first\n%s\n", generation, tokenStep)
		return err
	}
	return command
}
