package eventdb

import (
	"context"
	"fmt"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
)

// SessionPosition identifies a session, and continues a list after it.
type SessionPosition struct {
	MeetingID     string
	JoinUnixMs    int64
	ParticipantID string
	LessonID      int64
	Discriminator int64
}

// Session is one stay of a participant in a lesson.
type Session struct {
	SessionPosition
	Name string
	Role signaling.Role
	// LeaveUnixMs is valid if EndReason is not empty.
	LeaveUnixMs int64
	EndReason   string
}

// isNotEnded excludes an open session whose join was inserted again after its end. Unlike NOT EXISTS, it is never planned as a join.
const isNotEnded = `(SELECT 1 FROM ended_sessions WHERE (meeting_id, joined_ms, participant_id, lesson_id, discriminator) =
	(open_sessions.meeting_id, open_sessions.joined_ms, open_sessions.participant_id, open_sessions.lesson_id, 0)) IS NULL`

// ListSessions returns up to limit open and ended sessions that follow after, which is nil for the first.
// They are in order of joining, within each meeting if filter has a prefix and no participant.
func (t *Tables) ListSessions(ctx context.Context, filter Filter, after *SessionPosition, limit int) ([]Session, error) {
	var arguments queryArguments
	condition := filter.formatCondition(&arguments, "joined_ms")
	if filter.ParticipantID != "" {
		condition += arguments.bindValues(" AND participant_id = %s", filter.ParticipantID)
	}
	if filter.MeetingID != "" && filter.LessonID != 0 {
		lesson := arguments.bindValues("FROM lessons WHERE meeting_id = %s AND lesson_id = %s", filter.MeetingID, filter.LessonID)
		condition += fmt.Sprintf(" AND joined_ms BETWEEN (SELECT first_ms %[1]s) AND (SELECT last_ms %[1]s)", lesson)
	}
	// Each order is that of an index.
	order, isByMeeting := "joined_ms, participant_id, meeting_id, lesson_id, discriminator", filter.MeetingIDPrefix != "" && filter.ParticipantID == ""
	if isByMeeting {
		order = sessionKeyColumns + ", discriminator"
	}
	var minMeetingID string
	var minJoinUnixMs int64
	if after != nil {
		values := []any{after.JoinUnixMs, after.ParticipantID, after.MeetingID, after.LessonID, after.Discriminator}
		if isByMeeting {
			values[0], values[1], values[2], minMeetingID = after.MeetingID, after.JoinUnixMs, after.ParticipantID, after.MeetingID
		} else {
			minJoinUnixMs = after.JoinUnixMs
		}
		condition += arguments.bindValues(" AND ("+order+") > (%s, %s, %s, %s, %s)", values...)
	}
	if !isByMeeting {
		// Without any bound, SQLite sorts the whole table for the first page.
		condition += arguments.bindValues(" AND joined_ms >= %s", minJoinUnixMs)
	}
	suffix := fmt.Sprintf(" ORDER BY %s LIMIT %d", order, limit)
	var selections []string
	for _, prefixCondition := range filter.listPrefixConditions(&arguments, minMeetingID) {
		for _, source := range []string{
			"discriminator, name, role, left_ms, end_reason FROM ended_sessions",
			"CAST(0 AS bigint) AS discriminator, name, role, 0 AS left_ms, '' AS end_reason FROM open_sessions WHERE " + isNotEnded,
		} {
			selections = append(selections, fmt.Sprintf("SELECT * FROM (SELECT * FROM (SELECT %s, %s) AS sessions WHERE %s AND %s%s) AS selection", sessionKeyColumns, source, prefixCondition, condition, suffix))
		}
	}
	return database.QueryRows(ctx, t.database, func(s *Session) []any {
		return []any{&s.MeetingID, &s.JoinUnixMs, &s.ParticipantID, &s.LessonID, &s.Discriminator, &s.Name, &s.Role, &s.LeaveUnixMs, &s.EndReason}
	}, strings.Join(selections, " UNION ALL ")+suffix, arguments...)
}

// LessonPosition identifies a lesson, and continues a list after it.
type LessonPosition struct {
	FirstUnixMs int64
	MeetingID   string
	LessonID    int64
}

// Lesson is a lesson that has had a member.
type Lesson struct {
	LessonPosition
	// LastUnixMs is the time of the last join or leave.
	LastUnixMs       int64
	IsRunning        bool
	ParticipantCount int
}

// These SQL fragments refer to a row of lessons with the alias lesson.
const (
	sameLessonClause       = "WHERE meeting_id = lesson.meeting_id AND lesson_id = lesson.lesson_id"
	participantCountColumn = "(SELECT count(*) FROM (SELECT participant_id FROM open_sessions " + sameLessonClause +
		" UNION SELECT participant_id FROM ended_sessions " + sameLessonClause + " AND joined_ms BETWEEN first_ms AND last_ms) AS participants)"
)

// ListLessons returns up to limit lessons that follow after, which is nil for the first, in order of their first join.
func (t *Tables) ListLessons(ctx context.Context, filter Filter, after *LessonPosition, limit int) ([]Lesson, error) {
	var arguments queryArguments
	condition := filter.formatCondition(&arguments, "first_ms") + " AND (" + strings.Join(filter.listPrefixConditions(&arguments, ""), " OR ") + ")"
	if filter.ParticipantID != "" {
		condition += arguments.bindValues(` AND (meeting_id, lesson_id) IN (SELECT meeting_id, lesson_id FROM ended_sessions WHERE participant_id = %[1]s
			UNION ALL SELECT meeting_id, lesson_id FROM open_sessions WHERE participant_id = %[1]s)`, filter.ParticipantID)
	}
	if after != nil {
		condition += arguments.bindValues(" AND first_ms >= %[1]s AND (first_ms, meeting_id, lesson_id) > (%[1]s, %s, %s)", after.FirstUnixMs, after.MeetingID, after.LessonID)
	}
	return database.QueryRows(ctx, t.database, func(l *Lesson) []any {
		return []any{&l.FirstUnixMs, &l.MeetingID, &l.LessonID, &l.LastUnixMs, &l.IsRunning, &l.ParticipantCount}
	}, fmt.Sprintf(`SELECT %[1]s, last_ms, EXISTS (SELECT 1 FROM open_sessions %[2]s), `+participantCountColumn+`
		FROM (SELECT * FROM lessons WHERE %[3]s ORDER BY %[1]s LIMIT %[4]d) AS lesson ORDER BY %[1]s`,
		"first_ms, meeting_id, lesson_id", sameLessonClause, condition, limit), arguments...)
}
