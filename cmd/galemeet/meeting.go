package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
)

// operatorCallerID is how the audit log names this command.
const operatorCallerID = "operator"

func init() { registerCommand(newMeetingCommand) }

type meetingFlags struct {
	configPath *string
	isJSON     bool
}

func newMeetingCommand() *cobra.Command {
	command := newCommandGroup("meeting", "List, inspect, schedule and moderate meetings, and export their attendance")
	flags := &meetingFlags{configPath: addConfigFlag(command)}
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	command.AddCommand(
		newMeetingSubcommand(flags, &cobra.Command{Use: "list", Short: "List the running meetings", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) ([]admin.MeetingSummary, error) {
				return client.ListMeetings(ctx)
			}, writeMeetingList),
		newMeetingSubcommand(flags, &cobra.Command{Use: "show MEETING", Short: "Show a meeting's roster and lobby", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (*meeting.Description, error) {
				return client.DescribeMeeting(ctx, operatorCallerID, arguments[0])
			}, writeMeetingDescription),
		newMeetingSubcommand(flags, &cobra.Command{Use: "attendance MEETING", Short: "Print a meeting's attendance as CSV", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.Attendance, error) {
				return client.ReadAttendance(ctx, arguments[0])
			}, admin.WriteAttendanceCSV),
		newMeetingSubcommand(flags, &cobra.Command{Use: "audit MEETING", Short: "List a meeting's moderation actions", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) ([]eventlog.Event, error) {
				return client.ReadAudit(ctx, arguments[0])
			}, writeAuditLog),
		newMeetingSubcommand(flags, &cobra.Command{
			Use:     "moderate MEETING ACTION [PARTICIPANT | POLICY]",
			Short:   "Apply a teacher's action, such as mute_all, remove, lock or end",
			Example: "  galemeet meeting moderate math-7b ban s2041\n  galemeet meeting moderate math-7b set_teacher_absence mute",
			Args:    cobra.RangeArgs(2, 3),
		}, moderateMeeting, func(output io.Writer, acknowledgement *signaling.Acknowledgement) error {
			_, err := fmt.Fprintf(output, "Committed as roster version %d\n", acknowledgement.RosterVersion)
			return err
		}),
	)
	command.AddCommand(newScheduleCommands(flags)...)
	return command
}

// newMeetingSubcommand completes command. It prints the result of run with writeText, or as JSON.
func newMeetingSubcommand[Result any](flags *meetingFlags, command *cobra.Command,
	run func(context.Context, *admin.Client, []string) (Result, error), writeText func(io.Writer, Result) error,
) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		environment, err := openOperatorEnvironment(*flags.configPath)
		if err != nil {
			return err
		}
		defer environment.Close()
		storeClient, err := store.NewClusterClient(environment)
		if err != nil {
			return err
		}
		defer storeClient.Close()
		rosters := rosterstore.New(storeClient, nil, rosterstore.GetOptions(environment.Config))
		result, err := run(command.Context(), admin.NewClient(environment, rosters), arguments)
		if err != nil {
			return err
		}
		if flags.isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}
		return writeText(command.OutOrStdout(), result)
	}
	return command
}

func moderateMeeting(ctx context.Context, client *admin.Client, arguments []string) (*signaling.Acknowledgement, error) {
	moderate := &signaling.Moderate{Action: signaling.Action(arguments[1])}
	if parameter := strings.Join(arguments[2:], ""); moderate.Action == signaling.ActionSetTeacherAbsence {
		moderate.Policy = signaling.AbsencePolicy(parameter)
	} else {
		moderate.ParticipantID = parameter
	}
	return client.Moderate(ctx, operatorCallerID, arguments[0], moderate)
}

func writeMeetingList(output io.Writer, meetings []admin.MeetingSummary) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEETING\tZONE\tMEMBERS\tOWNER\tFORWARDERS")
	for _, summary := range meetings {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", summary.ID, summary.Zone, summary.MemberCount, summary.OwnerGateway, strings.Join(summary.Forwarders, ","))
	}
	return table.Flush()
}

func writeMeetingDescription(output io.Writer, description *meeting.Description) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	settings := description.Roster.Settings
	fmt.Fprintf(table, "%s in %s: %d members, %d in the lobby, owner %s, roster version %d\n", description.ID, description.Assignment.Zone,
		len(description.Roster.Members), description.Lobby.Count, description.OwnerGateway, description.Roster.Version)
	fmt.Fprintf(table, "Settings: %s\n\nPARTICIPANT\tNAME\tROLE\tSTATE\n", listSetFlags(
		namedFlag{"mute_all", settings.MuteAll}, namedFlag{"locked", settings.Locked}, namedFlag{"lobby", settings.Lobby},
		namedFlag{"chat_disabled", settings.ChatDisabled}, namedFlag{"teacher_absence=" + string(settings.TeacherAbsence), settings.TeacherAbsence != ""}))
	for _, member := range description.Roster.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", member.ID, member.Name, member.Role, listSetFlags(
			namedFlag{"microphone", member.Microphone}, namedFlag{"camera", member.Camera}, namedFlag{"screen", member.Screen},
			namedFlag{"hand", member.HandOrder != 0}, namedFlag{string(member.Permission), member.Permission != ""}))
	}
	for _, waiting := range description.Lobby.Participants {
		fmt.Fprintf(table, "%s\t%s\t-\tin the lobby\n", waiting.ID, waiting.Name)
	}
	return table.Flush()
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

func writeAuditLog(output io.Writer, events []eventlog.Event) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tACTOR\tACTION\tPARTICIPANT")
	for _, event := range events {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", event.Time.Format(time.RFC3339), event.ActorID, event.Action, cmp.Or(event.ParticipantID, "-"))
	}
	return table.Flush()
}
