package eventdb

import (
	"context"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// selectEnds returns the ends of one roster in ascending order. A scheduled lesson that a teacher has restarted can have several.
const selectEnds = `SELECT a.roster_key, a.roster_version, a.event_ms,
	EXISTS (SELECT 1 FROM open_sessions AS s WHERE s.meeting_id = a.meeting_id AND s.join_version > a.roster_version AND (s.lesson_id = a.lesson_id OR a.roster_key = a.meeting_id))
	FROM input JOIN audit_events AS a ON a.meeting_id = input.meeting_id AND a.commit_order > input.head_version AND a.roster_key = input.roster_key AND a.lesson_id = input.lesson_id
	WHERE a.kind = '` + string(roster.EventModerated) + "' AND a.action = '" + string(signaling.ActionEnd) + "' ORDER BY a.roster_key, a.commit_order"

// FindEnds returns the end of each of lessons whose audit log has one.
func (t *Tables) FindEnds(ctx context.Context, lessons []events.RunningLesson) (ends []events.LessonEnd, _ error) {
	var rows [][]any
	for _, running := range lessons {
		meetingID, _ := lesson.ParseKey(running.RosterKey)
		rows = append(rows, []any{meetingID, running.RosterKey, running.LessonID, int64(running.HeadVersion)})
	}
	for chunk := range slices.Chunk(rows, maxQueriedSessionCount) {
		err := t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
			found, err := database.QueryForRows(ctx, transaction, "meeting_id, roster_key, lesson_id, head_version", chunk,
				func(e *events.LessonEnd) []any {
					return []any{&e.RosterKey, &e.RosterVersion, &e.UnixMs, &e.HasLaterMember}
				}, selectEnds)
			for index, end := range found {
				if index == len(found)-1 || found[index+1].RosterKey != end.RosterKey {
					ends = append(ends, end)
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return ends, nil
}
