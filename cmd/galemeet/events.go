package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
)

// minPruneRetention is the unit in which the archive is deleted.
const minPruneRetention = 24 * time.Hour

func init() {
	registerCommand(newAuditCommand)
	registerCommand(newWebhookCommand)
	registerCommand(newPruneCommand)
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List who drained, revoked, replayed or pruned", Args: cobra.NoArgs}
	return completeAdminCommand(addAdminFlags(command), command, func(ctx context.Context, client *admin.Client, _ []string) ([]eventlog.Event, error) {
		return client.ReadFleetAudit(ctx)
	}, writeAuditLog)
}

func newWebhookCommand() *cobra.Command {
	command := newCommandGroup("webhook", "Export the webhook's backlog, or deliver events again")
	flags := addAdminFlags(command)
	export := &cobra.Command{Use: "export", Short: "Print the undelivered events, one JSON object per line", Args: cobra.NoArgs}
	export.RunE = func(command *cobra.Command, _ []string) error {
		return useAdminClient(*flags.configPath, func(client *admin.Client) error {
			return exportBacklog(command.Context(), client, command.OutOrStdout())
		})
	}
	var since time.Time
	replay := completeAdminCommand(flags, &cobra.Command{Use: "replay --since TIME", Short: "Deliver the events since a time again", Args: cobra.NoArgs},
		func(ctx context.Context, client *admin.Client, _ []string) (map[string]uint64, error) {
			backlogCount, err := client.ReplayEvents(ctx, operatorCaller, since)
			return map[string]uint64{"backlog_count": backlogCount}, err
		}, func(output io.Writer, result map[string]uint64) error {
			_, err := fmt.Fprintf(output, "%d events await delivery\n", result["backlog_count"])
			return err
		})
	addTimeFlag(replay, &since, "since", "`TIME` of the first event; delivered events are kept for 3 days, or for gateway.event_retention if that is shorter")
	cobra.CheckErr(replay.MarkFlagRequired("since"))
	command.AddCommand(export, replay)
	return command
}

func exportBacklog(ctx context.Context, client *admin.Client, output io.Writer) error {
	encoder := json.NewEncoder(output)
	for request := (admin.PageRequest{}); ; {
		page, _, err := client.ListBacklog(ctx, request)
		if err != nil || len(page.Items) == 0 {
			return err
		}
		for _, event := range page.Items {
			if err := encoder.Encode(event); err != nil {
				return err
			}
		}
		request.Token = page.NextToken
	}
}

func newPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune --keep DURATION",
		Short: "Free space in the store by deleting old attendance and audit events",
		Long: "Delete the attendance and audit events of the days that ended more than DURATION ago, and the delivered webhook events\n" +
			"of that age. Undelivered events stay. The store reuses the space after about two minutes.",
		Example: "  galemeet backup before-prune.backup && galemeet prune --keep 7d",
		Args:    cobra.NoArgs,
	}
	retention := command.Flags().Duration("keep", 0, "age up to which events stay")
	cobra.CheckErr(command.MarkFlagRequired("keep"))
	return completeAdminCommand(addAdminFlags(command), command, func(ctx context.Context, client *admin.Client, _ []string) (map[string]int, error) {
		if *retention < minPruneRetention {
			return nil, fmt.Errorf("--keep is %v; expected at least 1d", *retention)
		}
		recordCount, err := client.Prune(ctx, operatorCaller, *retention)
		return map[string]int{"deleted_record_count": recordCount}, err
	}, func(output io.Writer, result map[string]int) error {
		_, err := fmt.Fprintf(output, "Deleted %d records\n", result["deleted_record_count"])
		return err
	})
}
