package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// moderateOptions has the parameters of the actions. The owner gateway refuses one that an action does not take.
type moderateOptions struct {
	rooms    signaling.RoomPlan
	groups   []string
	room     int
	duration time.Duration
	poll     signaling.PollDefinition
}

func newModerateCommand(adminFlags *adminFlags, lessonID *int64) *cobra.Command {
	var options moderateOptions
	command := &cobra.Command{
		Use:   "moderate MEETING ACTION [PARTICIPANT | POLICY | SCOPE]",
		Short: "Apply a teacher's action, such as mute_all, remove, lock or end",
		Example: `  galemeet meeting moderate math-7b ban s2041
  galemeet meeting moderate math-7b set_teacher_absence mute
  galemeet meeting moderate math-7b start_recording
  galemeet meeting moderate math-7b open_rooms --rooms 4 --group s2041,s2042 --random --duration 10m
  galemeet meeting moderate math-7b move_to_room s2041 --room 2
  galemeet meeting moderate math-7b open_poll --question 'Ready?' --option Yes --option No`,
		Args: cobra.RangeArgs(2, 3),
	}
	flags := command.Flags()
	flags.IntVar(&options.rooms.Count, "rooms", 0, "open_rooms: the `number` of rooms (default: one per --group)")
	flags.StringArrayVar(&options.groups, "group", nil, "open_rooms: the comma-separated participant `IDs` of one room; repeat it for the next room")
	flags.BoolVar(&options.rooms.Random, "random", false, "open_rooms: distribute the other students evenly")
	flags.BoolVar(&options.rooms.SelfSelect, "self-select", false, "open_rooms: let participants change their room")
	flags.IntVar(&options.room, "room", 0, "move_to_room: the room's `number` (default: the main room)")
	flags.DurationVar(&options.duration, "duration", 0, "open_rooms, set_room_timer: close the rooms after this time (default: never)")
	flags.StringVar(&options.poll.Question, "question", "", "open_poll: the question's `text`")
	flags.StringArrayVar(&options.poll.Options, "option", nil, "open_poll: one option's `text`; repeat it for each")
	flags.BoolVar(&options.poll.Anonymous, "anonymous", false, "open_poll: show nobody who has voted")
	return completeAdminCommand(adminFlags, command, func(ctx context.Context, client *admin.Client, arguments []string) (*signaling.Acknowledgement, error) {
		if options.duration%time.Second != 0 {
			return nil, fmt.Errorf("--duration is %v; expected whole seconds", options.duration)
		}
		return client.Moderate(ctx, operatorCaller.ID, arguments[0], *lessonID, options.buildRequest(signaling.Action(arguments[1]), strings.Join(arguments[2:], "")))
	}, func(output io.Writer, acknowledgement *signaling.Acknowledgement) error {
		_, err := fmt.Fprintf(output, "Committed as roster version %d\n", acknowledgement.RosterVersion)
		return err
	})
}

func (o moderateOptions) buildRequest(action signaling.Action, argument string) *signaling.Moderate {
	moderate := &signaling.Moderate{Action: action, Room: o.room, DurationSeconds: int(o.duration / time.Second)}
	switch action {
	case signaling.ActionSetTeacherAbsence:
		moderate.Policy = signaling.AbsencePolicy(argument)
	case signaling.ActionStartRecording:
		moderate.Scope = signaling.RecordingScope(argument)
	default:
		moderate.ParticipantID = argument
	}
	for _, group := range o.groups {
		o.rooms.Groups = append(o.rooms.Groups, strings.FieldsFunc(group, func(character rune) bool { return character == ',' || unicode.IsSpace(character) }))
	}
	if o.rooms.Count == 0 {
		o.rooms.Count = len(o.groups)
	}
	if o.rooms.Count != 0 || o.rooms.Random || o.rooms.SelfSelect {
		moderate.Rooms = &o.rooms
	}
	if action == signaling.ActionOpenPoll || o.poll.Question != "" || o.poll.Options != nil || o.poll.Anonymous {
		moderate.Poll = &o.poll
	}
	return moderate
}
