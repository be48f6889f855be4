package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/historybackup"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/recovery"
)

func init() { registerCommand(newBootstrapCommand) }

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create the empty store of a new cluster",
		Long: "Let the running global controllers of a new cluster create an empty store. It changes nothing if one of them has a store, even an unreadable one.\n" +
			"Run it once, and never from a unit file. If a cluster has lost its disks, mount them again or run galemeet restore.\n" +
			"If it has no backup either, this acts as the restore of an empty one, and the history stays. It always revokes all earlier API tokens.",
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for the global controllers")
	newGenerationFinder := addMinGenerationFlag(command)
	continuesHistory := command.Flags().Bool("continue-history", false, "confirm that the history in PostgreSQL is that of this cluster's lost store")
	command.RunE = func(command *cobra.Command, _ []string) error {
		environment, err := openOperatorEnvironment(*configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		generation, err := recovery.Bootstrap(ctx, environment, func(ctx context.Context, hadStore bool) (recovery.Predecessor, error) {
			minGeneration, err := newGenerationFinder(environment.Config)(ctx)
			if err == nil && !hadStore && !*continuesHistory {
				err = historybackup.RequireUnusedServer(ctx, environment.Config)
			}
			predecessor := recovery.Predecessor{MinGeneration: minGeneration}
			if err == nil && minGeneration > store.FirstGeneration {
				predecessor.LastUnixMs = historybackup.FindLastUnixMs(ctx, environment.Logger, environment.Config)
			}
			return predecessor, err
		})
		if err != nil {
			return err
		}
		if generation > store.FirstGeneration {
			// The store exists, and its first gateway records the summary too.
			if err := recordDatabaseSummary(ctx, environment, generation); err != nil {
				environment.Logger.Warn("the new store lacks the position of the history database until a gateway has used it", "error", err)
			}
		}
		message := "The cluster already has a store; nothing was changed."
		if generation == store.FirstGeneration {
			message = "Created an empty store."
		} else if generation != 0 {
			message = fmt.Sprintf("Created an empty store as generation %d, after an earlier one. Joins are refused for lease.outage_duration.\n"+
				"All earlier API tokens are revoked, and so are meeting tokens unless a gateway has kept running. Register the schools and schedules again.", generation)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	}
	return command
}

func recordDatabaseSummary(ctx context.Context, environment *node.Environment, generation uint64) error {
	summary := historybackup.ReadSummary(ctx, environment.Logger, environment.Config, "")
	if len(summary.Watermarks) == 0 {
		return nil
	}
	storeClient, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer storeClient.Close()
	return events.NewOutbox(storeClient).RecordInherited(ctx, generation, summary)
}
