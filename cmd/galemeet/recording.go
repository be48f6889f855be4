package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func init() { registerCommand(newRecordingCommand) }

func newRecordingCommand() *cobra.Command {
	command := newCommandGroup("recording", "List, share, export and delete recordings")
	command.Long = command.Short + ". galemeet meeting moderate starts, pauses and stops them."
	flags := addAdminFlags(command)
	command.AddCommand(
		newRecordingListCommand(flags),
		newRecordingShareCommand(flags),
		newRetentionCommand(flags, eventdb.RecordingRetention, "recording", "recordings"),
		completeRecordingCommand(flags, &cobra.Command{Use: "export RECORDING FILE", Short: "Write a recording as one MP4 file, with ffmpeg", Args: cobra.ExactArgs(2)}, "Exported",
			func(ctx context.Context, client *admin.Client, arguments []string) (*eventdb.Recording, error) {
				target, err := client.GetRecording(ctx, arguments[0])
				if err != nil {
					return nil, err
				}
				media, err := client.OpenRecording(ctx, target)
				if err != nil {
					return nil, err
				}
				return target, media.ExportMP4(ctx, arguments[1])
			}),
		completeRecordingCommand(flags, &cobra.Command{Use: "delete RECORDING", Short: "Delete a recording permanently", Args: cobra.ExactArgs(1)}, "Deleted",
			func(ctx context.Context, client *admin.Client, arguments []string) (*eventdb.Recording, error) {
				// SQLite needs disk space even for a read, unless another process has the database open.
				defer client.ReleaseDiskReserve()()
				target, err := client.GetRecording(ctx, arguments[0])
				if err != nil {
					return nil, err
				}
				return target, client.DeleteRecording(ctx, operatorCaller, target)
			}),
	)
	return command
}

// completeRecordingCommand makes command print resultVerb and the recording that run returns.
func completeRecordingCommand(flags *adminFlags, command *cobra.Command, resultVerb string, run func(context.Context, *admin.Client, []string) (*eventdb.Recording, error)) *cobra.Command {
	return completeAdminCommand(flags, command, run, func(output io.Writer, target *eventdb.Recording) error {
		_, err := fmt.Fprintf(output, "%s recording %s of %s\n", resultVerb, target.ID, target.MeetingID)
		return err
	})
}

func newRecordingListCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List recordings; --participant selects those with that voice, camera or screen", Args: cobra.NoArgs}
	query := addHistoryFilterFlags(command, "start")
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, _ []string) ([]eventdb.Recording, error) {
		return collectSelection(ctx, *query, client.ListRecordings)
	}, writeRecordings)
}

func writeRecordings(output io.Writer, recordings []eventdb.Recording) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RECORDING\tMEETING\tLESSON\tSTART\tSTATE\tDURATION\tSIZE\tGAPS\tPUBLISHED")
	for _, r := range recordings {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%v\t%.1f MB\t%d\t%t\n", r.ID, r.MeetingID, r.LessonID, r.StartTime.Format(time.RFC3339), r.State,
			(time.Duration(r.DurationMs) * time.Millisecond).Round(time.Second), float64(r.ByteCount)/1e6, r.GapCount, r.IsPublished)
	}
	return table.Flush()
}

func newRecordingShareCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "share RECORDING --link URL", Short: "Print a link with which anybody can play a recording", Args: cobra.ExactArgs(1)}
	gatewayURL := command.Flags().String("link", "", "base `URL` of a gateway")
	lifetime := command.Flags().Duration("lifetime", admin.DefaultPlaybackLifetime, "how long the link works")
	cobra.CheckErr(command.MarkFlagRequired("link"))
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (link admin.PlaybackLink, _ error) {
		cluster, err := config.Load(*flags.configPath)
		if err = cmp.Or(err, config.ValidateGatewayURL("--link", *gatewayURL)); err != nil {
			return link, err
		}
		keyring, keyringErr := auth.LoadClusterKeyring(cluster.ResolvePath(cluster.SecretsDirectory))
		target, err := client.GetRecording(ctx, arguments[0])
		if err = cmp.Or(keyringErr, err); err != nil {
			return link, err
		}
		return client.ShareRecording(ctx, operatorCaller, keyring, strings.TrimSuffix(*gatewayURL, "/"), target, *lifetime)
	}, func(output io.Writer, link admin.PlaybackLink) error {
		_, err := fmt.Fprintln(output, link.Link)
		return err
	})
}
