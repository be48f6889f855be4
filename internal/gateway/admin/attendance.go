package admin

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Attendance is one session of a participant.
type Attendance struct {
	ParticipantID string         `json:"participant_id"`
	Name          string         `json:"name"`
	Role          signaling.Role `json:"role"`
	JoinedAt      time.Time      `json:"joined_at"`
	// LeftAt and EndReason are absent while the participant is a member.
	LeftAt    time.Time `json:"left_at,omitzero"`
	EndReason string    `json:"end_reason,omitempty"`
	// LessonID is absent for a session from a release without lessons.
	LessonID int64 `json:"lesson_id,omitempty"`
}

var errUnknownMeeting = &signaling.Error{Code: CodeNotFound, Message: "the meeting or lesson is not running, and has no record within gateway.event_retention"}

// meetingRecords is what the store has about one meeting ID.
type meetingRecords struct {
	isAssigned bool
	// state has the present members.
	state  roster.State
	events []eventstore.Event
}

// ReadAttendance returns the present members of a meeting and its ended sessions within
// the retention time, in order of joining. A lessonID other than zero selects one lesson.
func (c *Client) ReadAttendance(ctx context.Context, meetingID string, lessonID int64) ([]Attendance, error) {
	records, err := c.readRecords(ctx, meetingID)
	if err != nil {
		return nil, err
	}
	sessions := []Attendance{}
	// hasLeft holds the members of records.state whose session ended in a later commit.
	hasLeft := map[string]bool{}
	for _, event := range records.events {
		if event.Kind == roster.EventLeft {
			hasLeft[event.ParticipantID] = store.GetRevision(event.RosterVersion) > store.GetRevision(records.state.Version)
			// The two times may come from the clocks of two gateways.
			leftAt := time.UnixMilli(max(event.UnixMs, event.JoinUnixMs)).UTC()
			sessions = append(sessions, Attendance{event.ParticipantID, event.Name, event.Role, time.UnixMilli(event.JoinUnixMs).UTC(), leftAt, event.Detail, event.LessonID})
		}
	}
	for _, member := range records.state.Participants {
		if member.IsMember() && !hasLeft[member.ID] {
			sessions = append(sessions, Attendance{ParticipantID: member.ID, Name: member.Name, Role: member.Role, JoinedAt: time.UnixMilli(member.Session.JoinUnixMs).UTC(), LessonID: records.state.Head.Lesson.ID})
		}
	}
	sessions = slices.DeleteFunc(sessions, func(session Attendance) bool { return lessonID != 0 && session.LessonID != lessonID })
	if len(sessions) == 0 && (lessonID != 0 || !records.isAssigned) {
		return nil, errUnknownMeeting
	}
	slices.SortStableFunc(sessions, func(a, b Attendance) int {
		return cmp.Or(a.JoinedAt.Compare(b.JoinedAt), cmp.Compare(a.ParticipantID, b.ParticipantID))
	})
	return sessions, nil
}

// readRecords reads the members first, so that one who leaves meanwhile is in at least one result.
func (c *Client) readRecords(ctx context.Context, meetingID string) (records meetingRecords, err error) {
	if err := auth.ValidateID("meeting ID", meetingID); err != nil {
		return records, RejectInput(err)
	}
	err = callStore(ctx, func(ctx context.Context) (err error) {
		if records.state, records.isAssigned, err = c.rosters.ReadState(ctx, meetingID); err == nil {
			records.events, err = c.events.ReadLog(ctx, meetingID, time.Now())
		}
		return err
	})
	return records, err
}

// WriteAttendanceCSV writes sessions in a form that is safe to open in a spreadsheet.
func WriteAttendanceCSV(output io.Writer, sessions []Attendance) error {
	rows := [][]string{{"participant_id", "name", "role", "joined_at", "left_at", "duration_s", "end_reason", "lesson_id"}}
	for _, session := range sessions {
		var leftAt, duration, lessonID string
		if session.LessonID != 0 {
			lessonID = strconv.FormatInt(session.LessonID, 10)
		}
		if !session.LeftAt.IsZero() {
			// The duration is the difference of the printed times.
			leftAt, duration = session.LeftAt.Format(time.RFC3339), strconv.FormatInt(session.LeftAt.Unix()-session.JoinedAt.Unix(), 10)
		}
		rows = append(rows, []string{
			escapeFormula(session.ParticipantID), escapeFormula(session.Name), string(session.Role),
			session.JoinedAt.Format(time.RFC3339), leftAt, duration, session.EndReason, lessonID,
		})
	}
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	return writer.WriteAll(rows)
}

// escapeFormula puts an apostrophe before text that a spreadsheet would evaluate. That
// includes text after a semicolon, which is the field separator in many locales.
func escapeFormula(text string) string {
	parts := strings.Split(text, ";")
	for index, part := range parts {
		if strings.IndexAny(strings.TrimLeftFunc(part, func(character rune) bool { return unicode.IsSpace(character) || character == '"' }), "=+-@＝＋－＠") == 0 {
			parts[index] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
