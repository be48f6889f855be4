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

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

func init() { registerCommand(newMeetingCommand) }

func newMeetingCommand() *cobra.Command {
	command := newCommandGroup("meeting", "List, inspect, schedule and moderate meetings, and export their attendance")
	flags := addAdminFlags(command)
	var lessonID int64
	const lessonUsage = "select the lesson with this `ID` instead of the current one"
	attendance := completeAdminCommand(flags, &cobra.Command{Use: "attendance MEETING", Short: "Print a meeting's attendance as CSV", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.Attendance, error) {
			return collectHistory(func(request admin.PageRequest) (admin.Page[admin.Attendance], error) {
				return client.ReadAttendance(ctx, arguments[0], lessonID, request)
			})
		}, func(output io.Writer, sessions []admin.Attendance) error {
			return admin.WriteAttendanceCSV(output, sessions, false)
		})
	attendance.Flags().Int64Var(&lessonID, "lesson", 0, "print only the lesson with this `ID`")
	command.AddCommand(
		completeAdminCommand(flags, &cobra.Command{Use: "list", Short: "List the running meetings", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) ([]admin.MeetingSummary, error) {
				page, err := client.ListMeetings(ctx, admin.PageRequest{})
				return page.Items, err
			}, writeMeetingList),
		addLessonFlag(completeAdminCommand(flags, &cobra.Command{Use: "show MEETING", Short: "Show a meeting's roster and lobby", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (*meeting.Description, error) {
				return client.DescribeMeeting(ctx, operatorCaller.ID, arguments[0], lessonID)
			}, writeMeetingDescription), &lessonID, lessonUsage),
		attendance,
		completeAdminCommand(flags, &cobra.Command{Use: "audit MEETING", Short: "List a meeting's moderation actions, teacher tokens and schedule changes", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) ([]events.Event, error) {
				return collectHistory(func(request admin.PageRequest) (admin.Page[events.Event], error) {
					return client.ReadAudit(ctx, arguments[0], request)
				})
			}, writeAuditLog),
		addLessonFlag(newModerateCommand(flags, &lessonID), &lessonID, lessonUsage),
	)
	command.AddCommand(newScheduleCommands(flags)...)
	return command
}

func writeMeetingList(output io.Writer, meetings []admin.MeetingSummary) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEETING\tZONE\tMEMBERS\tOWNER\tFORWARDERS\tLESSON")
	for _, summary := range meetings {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", summary.ID, summary.Zone, summary.MemberCount, summary.OwnerGateway, strings.Join(summary.Forwarders, ","), formatLessonID(summary.LessonID))
	}
	return table.Flush()
}

func writeMeetingDescription(output io.Writer, description *meeting.Description) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s in %s: %d members, %d in the lobby, owner %s, roster version %d\n", description.ID, description.Assignment.Zone,
		len(description.Roster.Members), description.Lobby.Count, description.OwnerGateway, description.Roster.Version)
	fmt.Fprintf(table, "Settings: %s\n\nPARTICIPANT\tNAME\tROLE\tSTATE\n", formatSettings(description.Roster.Settings))
	for _, member := range description.Roster.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", member.ID, member.Name, member.Role, listSetFlags(
			namedFlag{"microphone", member.Microphone}, namedFlag{"camera", member.Camera}, namedFlag{"screen", member.Screen},
			namedFlag{"hand", member.HandOrder != 0}, namedFlag{string(member.Permission), member.Permission != ""}))
	}
	for _, waiting := range description.Lobby.Participants {
		fmt.Fprintf(table, "%s\t%s\t-\tin the lobby\n", waiting.ID, waiting.Name)
	}
	for _, banned := range description.Bans.Participants {
		fmt.Fprintf(table, "%s\t%s\t-\tbanned\n", banned.ID, banned.Name)
	}
	return table.Flush()
}

func formatSettings(settings signaling.Settings, otherFlags ...namedFlag) string {
	flags := []namedFlag{
		{"mute_all", settings.MuteAll}, {"locked", settings.Locked}, {"lobby", settings.Lobby},
		{"chat_disabled", settings.ChatDisabled}, {"cameras_disabled", settings.CamerasDisabled},
		{"screens_disabled", settings.ScreensDisabled}, {"teacher_absence=" + string(settings.TeacherAbsence), settings.TeacherAbsence != ""},
		{"recording=" + string(settings.Recording.Status), settings.Recording.Status != ""}, {"automatic_captions", settings.AutomaticCaptions},
	}
	return listSetFlags(append(flags, otherFlags...)...)
}

type namedFlag struct {
	name  string
	isSet bool
}

func listSetFlags(flags ...namedFlag) string {
	var names []string
	for _, flag := range flags {
		if flag.isSet {
			names = append(names, flag.name)
		}
	}
	return cmp.Or(strings.Join(names, ","), "-")
}

func writeAuditLog(output io.Writer, events []events.Event) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tACTOR\tACTION\tPARTICIPANT\tTOKEN")
	for _, event := range events {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", event.Time.Format(time.RFC3339), event.ActorID, event.Action, cmp.Or(event.ParticipantID, "-"), cmp.Or(event.TokenID, "-"))
	}
	return table.Flush()
}
