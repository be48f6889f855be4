package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func init() { registerCommand(newAttendanceCommand) }

func newAttendanceCommand() *cobra.Command {
	command := newCommandGroup("attendance", "List sessions and past lessons by school, participant, meeting and date")
	query := addHistoryFilterFlags(command, "join")
	flags := addAdminFlags(command)
	command.AddCommand(
		completeAdminCommand(flags, &cobra.Command{
			Use: "sessions", Short: "Print the selected sessions as CSV", Args: cobra.NoArgs,
			Example: "  galemeet attendance sessions --meeting-prefix north --from 2030-09-02 --to 2030-09-06",
		}, func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Attendance, error) {
			return collectSelection(ctx, *query, client.ListAttendance)
		}, func(output io.Writer, sessions []admin.Attendance) error {
			return admin.WriteAttendanceCSV(output, sessions, true)
		}),
		completeAdminCommand(flags, &cobra.Command{Use: "lessons", Short: "List the selected lessons", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) ([]admin.AttendedLesson, error) {
				return collectSelection(ctx, *query, client.ListAttendedLessons)
			}, writeAttendedLessons),
	)
	return command
}

// addHistoryFilterFlags adds the filters to command and its subcommands. Those of time apply to the event with eventName.
func addHistoryFilterFlags(command *cobra.Command, eventName string) *admin.AttendanceQuery {
	var query admin.AttendanceQuery
	filters := command.PersistentFlags()
	filters.StringVar(&query.MeetingIDPrefix, "meeting-prefix", "", "select the meetings with this `PREFIX`, such as a school's")
	filters.StringVar(&query.MeetingID, "meeting", "", "select the meeting with this `ID`")
	filters.Int64Var(&query.LessonID, "lesson", 0, "select the meeting's lesson with this `ID`")
	filters.StringVar(&query.ParticipantID, "participant", "", "select the participant with this `ID`")
	filters.StringVar(&query.From, "from", "", "first `DATE` (such as 2030-09-02) or time of the "+eventName)
	filters.StringVar(&query.To, "to", "", "last `DATE` of the "+eventName+", or a time after it")
	filters.StringVar(&query.TimeZone, "time-zone", "Local", "`NAME` of the dates' time zone, such as Europe/Berlin")
	filters.VisitAll(rejectRepeatedFlag)
	return &query
}

func collectSelection[Item any](ctx context.Context, query admin.AttendanceQuery, readPage func(context.Context, eventdb.Filter, admin.PageRequest) (admin.Page[Item], error)) ([]Item, error) {
	filter, err := query.ParseFilter()
	if err != nil {
		return nil, err
	}
	return collectHistory(func(request admin.PageRequest) (admin.Page[Item], error) { return readPage(ctx, filter, request) })
}

// collectHistory returns the items of all pages of a list from the history database.
func collectHistory[Item any](readPage func(admin.PageRequest) (admin.Page[Item], error)) ([]Item, error) {
	items := []Item{}
	for request := (admin.PageRequest{Limit: admin.MaxUnpagedCount}); ; {
		page, err := readPage(request)
		if items, request.Token = append(items, page.Items...), page.NextToken; err != nil || request.Token == "" {
			return items, err
		}
	}
}

func writeAttendedLessons(output io.Writer, lessons []admin.AttendedLesson) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEETING\tLESSON\tSTARTED\tENDED\tPARTICIPANTS")
	for _, attended := range lessons {
		endedAt := "-"
		if !attended.EndedAt.IsZero() {
			endedAt = attended.EndedAt.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%d\n", attended.MeetingID, attended.LessonID, attended.StartedAt.Format(time.RFC3339), endedAt, attended.ParticipantCount)
	}
	return table.Flush()
}
