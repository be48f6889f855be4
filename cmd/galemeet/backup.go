package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/historybackup"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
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
			"FILE includes the embedded history database, so run it where the gateways' file is visible. Each shard N is saved to FILE.shard-N.\n" +
			"The file holds rosters, attendance and the chat of running lessons, so protect it as personal data.",
		Args: cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	dataDirectory := command.Flags().String("data-directory", "", "read a stopped global controller's disk instead, which may lack the last writes")
	skipsVerification := command.Flags().Bool("skip-verification", false, "with --data-directory, save a corrupt database as it is; for when no intact copy is left")
	skipsHistory := command.Flags().Bool("skip-history", false, "save only the store, without the embedded history database")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *dataDirectory != "" {
			options := recovery.OfflineBackupOptions{DataDirectory: *dataDirectory, BackupPath: arguments[0], SkipsVerification: *skipsVerification}
			if err := recovery.WriteOfflineBackup(command.Context(), slog.Default(), options); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "saved only the store; its restore needs the history database too")
			return err
		} else if *skipsVerification {
			return errors.New("--skip-verification needs --data-directory")
		}
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		if *skipsHistory {
			return recovery.WriteBackups(command.Context(), environment, arguments[0], nil)
		}
		return writeCompleteBackups(command.Context(), environment, arguments[0])
	}
	return command
}

func writeCompleteBackups(ctx context.Context, environment *node.Environment, path string) error {
	storeClient, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer storeClient.Close()
	outbox := events.NewOutbox(storeClient)
	// This refuses before any file is replaced. Without the global group, the shards still need their backups.
	checkContext, cancel := context.WithTimeout(ctx, admin.CallTimeout)
	defer cancel()
	if err := historybackup.CheckEmbedded(checkContext, environment.Config, outbox); err != nil && checkContext.Err() == nil {
		return err
	}
	return recovery.WriteBackups(ctx, environment, path, func(snapshotPath string) error {
		return historybackup.WriteSnapshot(ctx, environment.Config, outbox, snapshotPath)
	})
}

// addMinGenerationFlag adds --min-generation. Its result is for recovery.Restore and recovery.Bootstrap.
func addMinGenerationFlag(command *cobra.Command) (newFinder func(*config.Cluster) func(context.Context) (uint64, error)) {
	requested := command.Flags().Uint64("min-generation", 0, "lowest generation to use; needed if the history database, which knows the earlier ones, cannot be read from here")
	return func(cluster *config.Cluster) func(context.Context) (uint64, error) {
		return func(ctx context.Context) (uint64, error) {
			return historybackup.FindMinGeneration(ctx, cluster, *requested)
		}
	}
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
			"Leave one gateway running: it stores its revocations again. Otherwise all earlier meeting tokens and playback links are revoked too.",
		Args: cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "name of this machine's global controller or shard member")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "data directory of that global controller")
	newGenerationFinder := addMinGenerationFlag(command)
	skipsHistory := flags.Bool("skip-history", false, "restore only the store, and leave the history database as it is")
	continuesHistory := flags.Bool("continue-history", false, "at other addresses than the backup's, confirm that no other cluster will use the history in PostgreSQL")
	flags.BoolVar(&options.KeepsAPITokens, "keep-api-tokens", false, "keep earlier tokens valid; only the history database and running gateways know the revocations after the backup")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("data-directory"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		options.BackupPath, options.FindMinGeneration = arguments[0], newGenerationFinder(environment.Config)
		if !*continuesHistory {
			options.CheckRelocation = func(ctx context.Context) error { return historybackup.RequireUnusedServer(ctx, environment.Config) }
		}
		options.FindEnds = func(ctx context.Context, lessons []events.RunningLesson) ([]events.LessonEnd, error) {
			return historybackup.FindEnds(ctx, environment.Config, lessons)
		}
		options.ReadSummary = func(ctx context.Context, databaseID string) events.DatabaseSummary {
			return historybackup.ReadSummary(ctx, environment.Logger, environment.Config, databaseID)
		}
		var isHistoryWritten bool
		if !*skipsHistory {
			options.RestoreHistory = func(ctx context.Context, databaseID, snapshotPath string) (err error) {
				isHistoryWritten, err = historybackup.Restore(ctx, environment.Config, databaseID, snapshotPath)
				return err
			}
		}
		generation, err := recovery.Restore(command.Context(), environment, options)
		if err != nil {
			return err
		}
		if _, shardNumber := environment.Config.FindStoreMember(options.Name); shardNumber != sharding.GlobalGroup {
			_, err = fmt.Fprintf(command.OutOrStdout(), "restored as generation %d; start all members of shard %d, this one first\n", generation, shardNumber)
			return err
		}
		tokenStep := "all earlier API tokens are revoked; give the portal and the dashboards new ones from galemeet token --api\n" +
			"leave one gateway running, or all earlier meeting tokens and playback links are revoked too"
		if options.KeepsAPITokens {
			tokenStep = "tokens that were revoked after the backup are valid again unless the history database or a running gateway has their revocations; repeat galemeet token revoke for each"
		}
		if path, _, _ := database.IsMissing(environment.Config); isHistoryWritten {
			tokenStep += "\nthe backup's history is now in " + cmp.Or(path, "PostgreSQL") + ", which the gateways must use"
		}
		if len(environment.Config.Shards) > 0 {
			tokenStep = "then restore each shard\n" + tokenStep
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored as generation %d; start all global controllers, this one first\n%s\n", generation, tokenStep)
		return err
	}
	return command
}
