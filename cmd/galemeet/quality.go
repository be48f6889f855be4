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

func init() { registerCommand(newQualityCommand) }

func newQualityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "quality MEETING", Short: "Name the likely causes of a lesson's impaired media", Args: cobra.ExactArgs(1),
		Example: "  galemeet attendance lessons --meeting north.math-7b --from 2030-09-02\n  galemeet quality north.math-7b --lesson 1914566390000",
	}
	var lessonID int64
	addLessonFlag(command, &lessonID, "select the lesson with this `ID` instead of the meeting's latest")
	participantID := command.Flags().String("participant", "", "list only the sessions of the participant with this `ID`")
	return completeAdminCommand(addAdminFlags(command), command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.LessonQuality, error) {
		if lessonID == 0 && arguments[0] != "" {
			lessons, err := collectSelection(ctx, admin.AttendanceQuery{MeetingID: arguments[0]}, client.ListAttendedLessons)
			if err != nil {
				return admin.LessonQuality{}, err
			}
			if len(lessons) == 0 {
				return admin.LessonQuality{}, fmt.Errorf("meeting %q has no lesson within the retention time", arguments[0])
			}
			lessonID = lessons[len(lessons)-1].LessonID
		}
		return client.ReadQuality(ctx, arguments[0], lessonID, *participantID)
	}, writeLessonQuality)
}

func writeLessonQuality(output io.Writer, result admin.LessonQuality) error {
	formatDuration := func(durationMs int64) time.Duration {
		return (time.Duration(durationMs) * time.Millisecond).Round(100 * time.Millisecond)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Lesson %d of %s started at %s. Likely causes: %d. Sessions with a summary: %d.\n",
		result.LessonID, result.MeetingID, result.StartedAt.Local().Format(time.RFC3339), result.CauseCount, result.SessionCount)
	if len(result.Causes) > 0 {
		fmt.Fprintln(table, "\nSTART\tDURATION\tAFFECTED\tFROZEN\tLIKELY CAUSE")
	}
	for _, cause := range result.Causes {
		fmt.Fprintf(table, "%s\t%v\t%d\t%v\t%s\n", time.UnixMilli(cause.StartUnixMs).Format(time.TimeOnly),
			formatDuration(cause.EndUnixMs-cause.StartUnixMs), cause.AffectedCount, formatDuration(cause.FreezeMs), cause.Description)
	}
	if len(result.Sessions) > 0 {
		fmt.Fprintln(table, "\nPARTICIPANT\tROLE\tIMPAIRED\tFROZEN\tSERVER CHANGES")
	}
	for _, session := range result.Sessions {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%d\n", session.ParticipantID, session.Role, formatDuration(session.ImpairedMs), formatDuration(session.FreezeMs), len(session.Events))
	}
	return table.Flush()
}
