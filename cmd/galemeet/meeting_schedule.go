package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// scheduleFieldsByFlag has the field of admin.UpdateSchedule for each flag of "meeting schedule".
var scheduleFieldsByFlag = map[string]string{
	"title": "title", "start": "start_time", "end": "end_time", "size": "declared_size", "zone": "zone",
	"lobby": "policy.lobby", "locked": "policy.locked", "mute-all": "policy.mute_all", "chat-disabled": "policy.chat_disabled",
	"cameras-disabled": "policy.cameras_disabled", "screens-disabled": "policy.screens_disabled", "teacher-absence": "policy.teacher_absence",
	"banned-ids": "policy.banned_ids", "open-without-teacher": "policy.open_without_teacher", "record": "policy.record", "recording-disabled": "policy.recording_disabled",
	"automatic-captions": "policy.automatic_captions",
}

// addLessonFlag adds --lesson. It refuses zero, which would select another lesson or all of them.
func addLessonFlag(command *cobra.Command, lessonID *int64, usage string) *cobra.Command {
	command.Flags().Func("lesson", usage, func(text string) (err error) {
		if *lessonID, err = strconv.ParseInt(text, 10, 64); err != nil || *lessonID < 1 {
			return errors.New("expected a positive integer")
		}
		return nil
	})
	rejectRepeatedFlag(command.Flags().Lookup("lesson"))
	return command
}

func newScheduleCommands(flags *adminFlags) []*cobra.Command {
	return []*cobra.Command{newScheduleCommand(flags), newUnscheduleCommand(flags), newScheduleListCommand(flags), newClassTokensCommand(flags)}
}

func newScheduleCommand(adminFlags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule MEETING (--start TIME | --lesson ID)",
		Short: "Add a lesson, or move or change one",
		Long:  "Add a lesson, which needs --size and --zone. If --lesson, or else --start, selects a stored lesson, only the given flags change it.",
		Example: "  galemeet meeting schedule assembly --start 2030-09-02T08:00:00+02:00 --size 3000 --zone north --title 'Welcome' --mute-all\n" +
			"  galemeet meeting schedule assembly --lesson 1914559200000 --start 2030-09-02T08:30:00+02:00 --mute-all=false",
		Args: cobra.ExactArgs(1),
	}
	var schedule admin.Schedule
	flags, policy := command.Flags(), &schedule.Policy
	addLessonFlag(command, &schedule.LessonID, "change the lesson with this `ID`; --start then moves it and keeps its duration")
	addTimeFlag(command, &schedule.StartTime, "start", "start `TIME`")
	addTimeFlag(command, &schedule.EndTime, "end", "end `TIME`")
	flags.StringVar(&schedule.Title, "title", "", "title on the meeting page")
	flags.Uint32Var(&schedule.DeclaredSize, "size", 0, "expected member count")
	flags.StringVar(&schedule.Zone, "zone", "", "home zone of the meeting")
	flags.BoolVar(&policy.Lobby, "lobby", false, "make newcomers wait until a teacher admits them")
	flags.BoolVar(&policy.Locked, "locked", false, "refuse students and viewers")
	flags.BoolVar(&policy.MuteAll, "mute-all", false, "mute the students")
	flags.BoolVar(&policy.ChatDisabled, "chat-disabled", false, "restrict the chat to teachers")
	flags.BoolVar(&policy.CamerasDisabled, "cameras-disabled", false, "restrict cameras to teachers")
	flags.BoolVar(&policy.ScreensDisabled, "screens-disabled", false, "restrict screen sharing to teachers")
	flags.BoolVar(&policy.AutomaticCaptions, "automatic-captions", false, "send speech to the cluster's speech-to-text server for captions")
	flags.BoolVar(&policy.OpenWithoutTeacher, "open-without-teacher", false, "let students and viewers join while no teacher is present")
	flags.StringVar((*string)(&policy.TeacherAbsence), "teacher-absence", "", "what follows the last teacher's departure: continue, mute or end")
	flags.StringVar((*string)(&policy.Record), "record", "", "record the lesson with this `SCOPE`: teachers or everyone")
	flags.BoolVar(&policy.RecordingDisabled, "recording-disabled", false, "refuse the start of a recording")
	flags.StringSliceVar(&policy.BannedIDs, "banned-ids", nil, "replace the list of refused participants")
	command.MarkFlagsOneRequired("start", "lesson")
	return completeAdminCommand(adminFlags, command, func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.Schedule, error) {
		var fields []string
		for name, field := range scheduleFieldsByFlag {
			if flags.Changed(name) {
				fields = append(fields, field)
			}
		}
		schedule.MeetingID = arguments[0]
		stored, err := client.UpdateSchedule(ctx, operatorCaller, schedule, fields)
		return []admin.Schedule{stored}, err
	}, writeSchedules)
}

func newUnscheduleCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "unschedule MEETING", Short: "Remove a meeting's scheduled lessons", Args: cobra.ExactArgs(1)}
	var selector admin.Schedule
	addLessonFlag(command, &selector.LessonID, "remove only the lesson with this `ID`")
	addTimeFlag(command, &selector.StartTime, "start", "remove only the lesson with this start `TIME`")
	command.MarkFlagsMutuallyExclusive("start", "lesson")
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (struct{}, error) {
		selector.MeetingID = arguments[0]
		return struct{}{}, client.DeleteSchedules(ctx, operatorCaller, selector)
	}, func(io.Writer, struct{}) error { return nil })
}

func newScheduleListCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "schedules [MEETING]", Short: "List the scheduled lessons in order of their start", Args: cobra.MaximumNArgs(1)}
	var filter admin.ScheduleFilter
	var lessonID int64
	addLessonFlag(command, &lessonID, "show only the lesson of MEETING with this `ID`")
	command.Flags().StringVar(&filter.From, "from", "", "first `DATE` (such as 2030-09-02) or time of the start")
	command.Flags().StringVar(&filter.To, "to", "", "last `DATE` of the start, or a time after it")
	command.Flags().StringVar(&filter.TimeZone, "time-zone", "Local", "`NAME` of the dates' time zone, such as Europe/Berlin")
	prefix := command.Flags().String("meeting-prefix", "", "list only the meeting IDs that start with `PREFIX`")
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.Schedule, error) {
		if filter.MeetingID = strings.Join(arguments, ""); lessonID != 0 {
			schedule, err := client.GetSchedule(ctx, filter.MeetingID, lessonID)
			return []admin.Schedule{schedule}, err
		}
		page, err := client.ListSchedules(ctx, admin.PageRequest{MeetingIDPrefix: *prefix}, filter)
		return page.Items, err
	}, writeSchedules)
}

func writeSchedules(output io.Writer, schedules []admin.Schedule) error {
	// A tabwriter.Writer writes each cell separately.
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEETING\tSTART\tSIZE\tZONE\tLESSON\tEND\tPOLICY\tTITLE")
	for _, schedule := range schedules {
		end, policy := "-", schedule.Policy
		if !schedule.EndTime.IsZero() {
			end = schedule.EndTime.Format(time.RFC3339)
		}
		policyText := formatSettings(policy.Settings, namedFlag{"open_without_teacher", policy.OpenWithoutTeacher}, namedFlag{"record=" + string(policy.Record), policy.Record != ""},
			namedFlag{"recording_disabled", policy.RecordingDisabled}, namedFlag{"ban_count=" + strconv.Itoa(len(policy.BannedIDs)), len(policy.BannedIDs) > 0})
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d\t%s\t%s\t%s\n", schedule.MeetingID, schedule.StartTime.Format(time.RFC3339), schedule.DeclaredSize, schedule.Zone,
			schedule.LessonID, end, policyText, cmp.Or(schedule.Title, "-"))
	}
	return errors.Join(table.Flush(), buffered.Flush())
}

// formatLessonID returns a table cell. lessonID is zero for an unscheduled lesson.
func formatLessonID(lessonID int64) string {
	if lessonID == 0 {
		return "-"
	}
	return strconv.FormatInt(lessonID, 10)
}
