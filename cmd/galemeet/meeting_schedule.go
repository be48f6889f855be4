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

func newScheduleCommands(flags *adminFlags) []*cobra.Command {
	var schedule admin.Schedule
	set := completeAdminCommand(flags, &cobra.Command{
		Use:     "schedule MEETING --start TIME --size COUNT --zone ZONE",
		Short:   "Reserve capacity for a lesson ahead of its start",
		Example: "  galemeet meeting schedule assembly --start 2030-09-02T08:00:00+02:00 --size 3000 --zone north",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.Schedule, error) {
		schedule.MeetingID = arguments[0]
		return []admin.Schedule{schedule}, client.SetSchedules(ctx, operatorCaller, schedule)
	}, writeSchedules)
	addTimeFlag(set, &schedule.StartTime, "start", "start `TIME`")
	set.Flags().Uint32Var(&schedule.DeclaredSize, "size", 0, "expected member count")
	set.Flags().StringVar(&schedule.Zone, "zone", "", "home zone of the meeting")
	for _, name := range []string{"start", "size", "zone"} {
		cobra.CheckErr(set.MarkFlagRequired(name))
	}
	remove := completeAdminCommand(flags, &cobra.Command{Use: "unschedule MEETING", Short: "Remove a meeting's schedules", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (struct{}, error) {
			return struct{}{}, client.DeleteSchedules(ctx, operatorCaller, arguments[0], schedule.StartTime)
		}, func(io.Writer, struct{}) error { return nil })
	addTimeFlag(remove, &schedule.StartTime, "start", "remove only the schedule with this start `TIME`")
	list := completeAdminCommand(flags, &cobra.Command{Use: "schedules", Short: "List the scheduled meetings", Args: cobra.NoArgs},
		func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Schedule, error) {
			page, err := client.ListSchedules(ctx, admin.PageRequest{})
			return page.Items, err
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
