package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func newScheduleCommands(flags *meetingFlags) []*cobra.Command {
	var schedule admin.Schedule
	set := newMeetingSubcommand(flags, &cobra.Command{
		Use:     "schedule MEETING --start TIME --size COUNT --zone ZONE",
		Short:   "Reserve capacity for a meeting ahead of its start",
		Example: "  galemeet meeting schedule assembly --start 2030-09-02T08:00:00+02:00 --size 3000 --zone north",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.Schedule, error) {
		schedule.MeetingID = arguments[0]
		return []admin.Schedule{schedule}, client.SetSchedule(ctx, schedule)
	}, writeSchedules)
	set.Flags().TextVar(&schedule.StartTime, "start", time.Time{}, "start `TIME` in the form of RFC 3339")
	set.Flags().Lookup("start").DefValue = ""
	set.Flags().Uint32Var(&schedule.DeclaredSize, "size", 0, "expected member count")
	set.Flags().StringVar(&schedule.Zone, "zone", "", "home zone of the meeting")
	for _, name := range []string{"start", "size", "zone"} {
		cobra.CheckErr(set.MarkFlagRequired(name))
	}
	remove := newMeetingSubcommand(flags, &cobra.Command{Use: "unschedule MEETING", Short: "Remove a meeting's schedule", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (struct{}, error) {
			return struct{}{}, client.DeleteSchedule(ctx, arguments[0])
		}, func(io.Writer, struct{}) error { return nil })
	list := newMeetingSubcommand(flags, &cobra.Command{Use: "schedules", Short: "List the scheduled meetings", Args: cobra.NoArgs},
		func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Schedule, error) {
			return client.ListSchedules(ctx)
		}, writeSchedules)
	return []*cobra.Command{set, remove, list}
}

func writeSchedules(output io.Writer, schedules []admin.Schedule) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEETING\tSTART\tSIZE\tZONE")
	for _, schedule := range schedules {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", schedule.MeetingID, schedule.StartTime.Format(time.RFC3339), schedule.DeclaredSize, schedule.Zone)
	}
	return table.Flush()
}
