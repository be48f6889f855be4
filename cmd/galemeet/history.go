package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	command := newCommandGroup("history", "Set the retention, erase a participant, or change the history database")
	flags := addAdminFlags(command)
	command.AddCommand(
		newRetentionCommand(flags, eventdb.HistoryRetention, "history", "attendance and audit records"),
		newEraseCommand(flags),
		newConfirmTimeCommand(flags),
		completeCountCommand(flags, &cobra.Command{
			Use: "import FILE", Short: "Copy an embedded database into the empty one that the cluster file selects", Args: cobra.ExactArgs(1),
		}, "imported_record_count", "Imported %d records\n", func(ctx context.Context, client *admin.Client, arguments []string) (int64, error) {
			return client.ImportDatabase(ctx, operatorCaller, arguments[0])
		}),
		completeAdminCommand(flags, &cobra.Command{
			Use: "attach", Short: "Continue in the database that the cluster file selects, without the history of the previous one", Args: cobra.NoArgs,
		}, func(ctx context.Context, client *admin.Client, _ []string) (map[string]string, error) {
			databaseID, err := client.AttachDatabase(ctx, operatorCaller)
			return map[string]string{"database_id": databaseID}, err
		}, func(output io.Writer, result map[string]string) error {
			_, err := fmt.Fprintf(output, "Attached database %s\n", result["database_id"])
			return err
		}),
	)
	return command
}

func newRetentionCommand(flags *adminFlags, kind eventdb.RetentionKind, groupName, dataDescription string) *cobra.Command {
	command := &cobra.Command{
		Use: "retention", Short: "Show or set how long " + dataDescription + " are kept", Example: "  galemeet " + groupName + " retention --set 730d", Args: cobra.NoArgs,
	}
	newRetention := command.Flags().Duration("set", 0, "new retention of the whole cluster")
	mayShorten := command.Flags().Bool("delete-older", false, "permit a shorter retention, which deletes the older "+dataDescription)
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, _ []string) (map[string]float64, error) {
		retention, err := client.ReadRetention(ctx, kind)
		if err == nil && command.Flags().Changed("set") {
			if *newRetention < retention && !*mayShorten {
				return nil, fmt.Errorf("--set is less than the present %g days; add --delete-older to delete the older %s", retention.Hours()/24, dataDescription)
			}
			retention, err = *newRetention, client.SetRetention(ctx, operatorCaller, kind, *newRetention)
		}
		return map[string]float64{"retention_days": retention.Hours() / 24}, err
	}, func(output io.Writer, result map[string]float64) error {
		_, err := fmt.Fprintf(output, "The retention is %g days\n", result["retention_days"])
		return err
	})
}

func newConfirmTimeCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "confirm-time TIME", Short: "Count a downtime toward the retentions at once",
		Long: "Confirm that TIME has passed, so that the history, the recordings and the schedules expire up to it.\n" +
			"Otherwise a downtime counts only gradually, because the global controllers cannot tell it from a start with a fast clock.",
		Example: "  galemeet history confirm-time 2030-09-02T08:00:00+02:00", Args: cobra.ExactArgs(1),
	}
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (map[string]time.Time, error) {
		pastTime, err := time.Parse(time.RFC3339, arguments[0])
		if err != nil {
			return nil, fmt.Errorf("TIME is %q; expected one such as 2030-09-02T08:00:00+02:00", arguments[0])
		}
		return map[string]time.Time{"confirmed_time": pastTime}, client.ConfirmPastTime(ctx, operatorCaller, pastTime)
	}, func(output io.Writer, result map[string]time.Time) error {
		_, err := fmt.Fprintf(output, "Confirmed %s\n", result["confirmed_time"].Format(time.RFC3339))
		return err
	})
}

// completeCountCommand makes command print the result of run with textFormat, or as the JSON field fieldName.
func completeCountCommand[Count any](flags *adminFlags, command *cobra.Command, fieldName, textFormat string, run func(context.Context, *admin.Client, []string) (Count, error)) *cobra.Command {
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (map[string]Count, error) {
		count, err := run(ctx, client, arguments)
		return map[string]Count{fieldName: count}, err
	}, func(output io.Writer, result map[string]Count) error {
		_, err := fmt.Fprintf(output, textFormat, result[fieldName])
		return err
	})
}
