package eventdb

import (
	"cmp"
	"context"
	"slices"

	"github.com/galewood-learning/galemeet/internal/database"
)

// QualityKey identifies a session.
type QualityKey struct {
	MeetingID     string
	LessonID      int64
	MemberIndex   uint32
	ParticipantID string
}

// QualityRow is a summary of package quality.
type QualityRow struct {
	QualityKey
	CreatedUnixMs int64
	SummaryJSON   string
	// ListQuality takes Name and Role from the attendance.
	Name, Role string
}

// WriteQuality inserts or replaces rows, and omits those that an erasure covers. It returns the indexes of the others
// whose participant has no session in the lesson. The join of such a row is usually still in the outbox.
func (t *Tables) WriteQuality(ctx context.Context, rows []QualityRow) (postponedIndexes []int, _ error) {
	const columnNames = "lesson_id, member_index, created_ms, meeting_id, participant_id, summary_json"
	// The concatenation excludes the primary key, whose use would read all sessions of an assembly for each row.
	const isSameParticipant = "(participant_id, meeting_id || '', lesson_id) = (input.participant_id, input.meeting_id, input.lesson_id)"
	const isNotErased = "(SELECT 1 FROM erasures WHERE participant_id = input.participant_id AND erased_ms >= input.created_ms) IS NULL"
	formatHasSession := func(condition string) string {
		return `coalesce((SELECT 1 FROM open_sessions WHERE ` + isSameParticipant + condition + ` LIMIT 1), (SELECT 1 FROM ended_sessions WHERE ` + isSameParticipant + condition + `
			AND joined_ms >= (SELECT first_ms FROM lessons WHERE (meeting_id, lesson_id) = (input.meeting_id, input.lesson_id)) LIMIT 1), 0) = 1`
	}
	values := make([][]any, len(rows))
	for index, row := range rows {
		values[index] = []any{row.LessonID, int64(row.MemberIndex), row.CreatedUnixMs, row.MeetingID, row.ParticipantID, row.SummaryJSON}
	}
	err := t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		sessions := make([][]any, len(rows))
		for index, row := range rows {
			sessions[index] = []any{int64(index), row.LessonID, row.CreatedUnixMs, row.MeetingID, row.ParticipantID}
		}
		hasSession := formatHasSession("")
		// A session that an erasure has left follows it, and so do its summaries, even if a slow clock has dated them.
		followsErasures := "(" + isNotErased + " OR " + formatHasSession(" AND joined_ms <= input.created_ms") + ")"
		// This precedes the insertion, so a session that appears between the two only repeats the write.
		var err error
		postponedIndexes, err = database.QueryForRows(ctx, transaction, "row_index, lesson_id, created_ms, meeting_id, participant_id", sessions,
			func(index *int) []any { return []any{index} }, "SELECT row_index FROM input WHERE NOT "+hasSession+" AND "+isNotErased)
		return cmp.Or(err, transaction.ExecuteForRows(ctx, columnNames, values, "INSERT INTO quality_summaries ("+columnNames+") SELECT * FROM input WHERE "+hasSession+" AND "+followsErasures+
			" ON CONFLICT (lesson_id, meeting_id, member_index, created_ms) DO UPDATE SET summary_json = excluded.summary_json"))
	})
	return postponedIndexes, err
}

// ListQuality returns up to limit summaries of a lesson's attendees, in order of member index and creation.
func (t *Tables) ListQuality(ctx context.Context, lesson *Lesson, limit int) ([]QualityRow, error) {
	rows, err := database.QueryRows(ctx, t.database, func(r *QualityRow) []any {
		return []any{&r.MemberIndex, &r.CreatedUnixMs, &r.ParticipantID, &r.SummaryJSON}
	}, "SELECT member_index, created_ms, participant_id, summary_json FROM quality_summaries WHERE meeting_id = $1 AND lesson_id = $2 ORDER BY member_index, created_ms LIMIT $3",
		lesson.MeetingID, lesson.LessonID, limit)
	attendees, attendeeErr := database.QueryRows(ctx, t.database, func(r *QualityRow) []any { return []any{&r.ParticipantID, &r.Name, &r.Role} },
		`SELECT participant_id, name, role FROM ended_sessions WHERE meeting_id = $1 AND lesson_id = $2 AND joined_ms BETWEEN $3 AND $4
		UNION SELECT participant_id, name, role FROM open_sessions WHERE meeting_id = $1 AND lesson_id = $2`, lesson.MeetingID, lesson.LessonID, lesson.FirstUnixMs, lesson.LastUnixMs)
	attendeesByID := map[string]QualityRow{}
	for _, attendee := range attendees {
		attendeesByID[attendee.ParticipantID] = attendee
	}
	for index, row := range rows {
		rows[index].Name, rows[index].Role = attendeesByID[row.ParticipantID].Name, attendeesByID[row.ParticipantID].Role
	}
	// A write that overlaps an erasure stays until ContinueErasures.
	return slices.DeleteFunc(rows, func(row QualityRow) bool { return attendeesByID[row.ParticipantID].ParticipantID == "" }), cmp.Or(err, attendeeErr)
}
