package admin

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// WriteAttendanceCSV writes sessions in a form that is safe to open in a spreadsheet. With hasMeetingIDs, it has the last column meeting_id.
func WriteAttendanceCSV(output io.Writer, sessions []Attendance, hasMeetingIDs bool) error {
	// Without the byte order mark, Excel reads the names in a legacy code page.
	rows := [][]string{{"\ufeffparticipant_id", "name", "role", "joined_at", "left_at", "duration_s", "end_reason", "lesson_id", "meeting_id"}}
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
			session.JoinedAt.Format(time.RFC3339), leftAt, duration, session.EndReason, lessonID, escapeFormula(session.MeetingID),
		})
	}
	if !hasMeetingIDs {
		for index, row := range rows {
			rows[index] = row[:len(row)-1]
		}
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
