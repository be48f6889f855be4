package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func init() {
	registerCommand(newAuditCommand)
	registerCommand(newWebhookCommand)
	registerCommand(newPruneCommand)
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List who drained, revoked, replayed, erased or pruned", Args: cobra.NoArgs}
	return completeAdminCommand(addAdminFlags(command), command, func(ctx context.Context, client *admin.Client, _ []string) ([]events.Event, error) {
		return collectHistory(func(request admin.PageRequest) (admin.Page[events.Event], error) {
			return client.ReadFleetAudit(ctx, request)
		})
	}, writeAuditLog)
}

func newWebhookCommand() *cobra.Command {
	command := newCommandGroup("webhook", "Export the webhook's backlog and rejected events, or deliver events again")
	flags := addAdminFlags(command)
	export := &cobra.Command{Use: "export", Short: "Print the undelivered events, one JSON object per line", Args: cobra.NoArgs}
	export.RunE = func(command *cobra.Command, _ []string) error {
		return useAdminClient(*flags.configPath, func(client *admin.Client) error {
			return exportBacklog(command.Context(), client, command.OutOrStdout())
		})
	}
	var since time.Time
	replay := completeCountCommand(flags, &cobra.Command{Use: "replay --since TIME", Short: "Deliver the events since a time again", Args: cobra.NoArgs},
		"backlog_count", "%d events await delivery\n", func(ctx context.Context, client *admin.Client, _ []string) (uint64, error) {
			return client.ReplayEvents(ctx, operatorCaller, since)
		})
	addTimeFlag(replay, &since, "since", "`TIME` of the first event; delivered events are kept for 3 days")
	cobra.CheckErr(replay.MarkFlagRequired("since"))
	command.AddCommand(export, replay,
		completeAdminCommand(flags, &cobra.Command{Use: "rejected", Short: "List the events that the receiver has rejected", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) ([]admin.RejectedEvent, error) {
				return collectHistory(func(request admin.PageRequest) (admin.Page[admin.RejectedEvent], error) {
					return client.ListRejected(ctx, request)
				})
			}, writeRejectedEvents),
		completeCountCommand(flags, &cobra.Command{Use: "resend [EVENT]", Short: "Try a rejected event, or all, at once", Args: cobra.MaximumNArgs(1)},
			"resent_count", "%d events await delivery\n", func(ctx context.Context, client *admin.Client, arguments []string) (int64, error) {
				return client.ResendRejected(ctx, operatorCaller, strings.Join(arguments, ""))
			}),
		completeCountCommand(flags, &cobra.Command{Use: "discard EVENT", Short: "Stop trying a rejected event", Args: cobra.ExactArgs(1)},
			"discarded_count", "Discarded %d event\n", func(ctx context.Context, client *admin.Client, arguments []string) (int64, error) {
				return client.DiscardRejected(ctx, operatorCaller, arguments[0])
			}),
	)
	return command
}

func exportBacklog(ctx context.Context, client *admin.Client, output io.Writer) error {
	encoder := json.NewEncoder(output)
	for request := (admin.PageRequest{}); ; {
		page, err := client.ListBacklog(ctx, request)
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

func writeRejectedEvents(output io.Writer, rejectedEvents []admin.RejectedEvent) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STATUS\tATTEMPTS\tEVENT")
	for _, rejected := range rejectedEvents {
		fmt.Fprintf(table, "%d\t%d\t%s\n", rejected.StatusCode, rejected.AttemptCount, rejected.Event)
	}
	return table.Flush()
}

func newPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune --keep DURATION",
		Short: "Delete old attendance and audit events once",
		Long: "Delete the lessons, audit events and delivered webhook events that were recorded more than DURATION ago.\n" +
			"Undelivered events stay. galemeet history retention sets the lasting limit.",
		Example: "  galemeet prune --keep 90d",
		Args:    cobra.NoArgs,
	}
	retention := command.Flags().Duration("keep", 0, "age up to which events stay")
	cobra.CheckErr(command.MarkFlagRequired("keep"))
	return completeCountCommand(addAdminFlags(command), command, "deleted_record_count", "Deleted %d records\n", func(ctx context.Context, client *admin.Client, _ []string) (int64, error) {
		defer client.ReleaseDiskReserve()()
		return client.Prune(ctx, operatorCaller, *retention)
	})
}
