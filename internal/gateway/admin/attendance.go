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
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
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
}

// ReadAttendance returns the present members of a meeting and its ended sessions within
// the retention time, in order of joining.
func (c *Client) ReadAttendance(ctx context.Context, meetingID string) ([]Attendance, error) {
	members, events, err := c.readRecords(ctx, meetingID)
	sessions := []Attendance{}
	type sessionKey struct {
		participantID string
		joinUnixMs    int64
	}
	hasEnded := map[sessionKey]bool{}
	for _, event := range events {
		if event.Kind == roster.EventLeft {
			hasEnded[sessionKey{event.ParticipantID, event.JoinUnixMs}] = true
			sessions = append(sessions, Attendance{event.ParticipantID, event.Name, event.Role, time.UnixMilli(event.JoinUnixMs).UTC(), time.UnixMilli(event.UnixMs).UTC(), event.Detail})
		}
	}
	for _, member := range members {
		if !hasEnded[sessionKey{member.ID, member.Session.JoinUnixMs}] {
			sessions = append(sessions, Attendance{ParticipantID: member.ID, Name: member.Name, Role: member.Role, JoinedAt: time.UnixMilli(member.Session.JoinUnixMs).UTC()})
		}
	}
	slices.SortStableFunc(sessions, func(a, b Attendance) int {
		return cmp.Or(a.JoinedAt.Compare(b.JoinedAt), cmp.Compare(a.ParticipantID, b.ParticipantID))
	})
	return sessions, err
}

// ReadAudit returns a meeting's moderation actions within the retention time, in commit order.
func (c *Client) ReadAudit(ctx context.Context, meetingID string) ([]eventlog.Event, error) {
	_, events, err := c.readRecords(ctx, meetingID)
	return eventlog.DescribeEvents(slices.DeleteFunc(events, func(event rosterstore.StoredEvent) bool { return event.Kind != roster.EventModerated })), err
}

// readRecords reads the members first, so that one who leaves meanwhile is in at least one result.
func (c *Client) readRecords(ctx context.Context, meetingID string) (members []*roster.Participant, events []rosterstore.StoredEvent, err error) {
	if err := auth.ValidateID("meeting ID", meetingID); err != nil {
		return nil, nil, RejectInput(err)
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if members, err = c.rosters.ReadMembers(ctx, meetingID); err == nil {
		events, err = c.rosters.ReadLog(ctx, meetingID, time.Now())
	}
	if err != nil {
		return nil, nil, &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
	}
	return members, events, nil
}

// WriteAttendanceCSV writes sessions in a form that is safe to open in a spreadsheet.
func WriteAttendanceCSV(output io.Writer, sessions []Attendance) error {
	rows := [][]string{{"participant_id", "name", "role", "joined_at", "left_at", "duration_s", "end_reason"}}
	for _, session := range sessions {
		var leftAt, duration string
		if !session.LeftAt.IsZero() {
			// The two times may come from the clocks of two gateways.
			leftAt, duration = session.LeftAt.Format(time.RFC3339), strconv.Itoa(max(0, int(session.LeftAt.Sub(session.JoinedAt).Seconds())))
		}
		rows = append(rows, []string{
			escapeFormula(session.ParticipantID), escapeFormula(session.Name), string(session.Role),
			session.JoinedAt.Format(time.RFC3339), leftAt, duration, session.EndReason,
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
