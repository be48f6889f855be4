package eventdb

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const captionColumns = "lesson_id, meeting_id, roster_version, event_index, participant_id, actor_id, caption_json"

// buildCaptionRow returns the values of captionColumns.
func buildCaptionRow(event *events.StoredEvent) []any {
	return []any{event.LessonID, event.GetMeetingID(), int64(event.RosterVersion), int64(event.Index), event.ParticipantID, database.SanitizeText(event.ActorID), event.Detail}
}

// ListCaptions returns the captions of all rooms of a lesson, in the order of their commits.
func (t *Tables) ListCaptions(ctx context.Context, meetingID string, lessonID int64) ([]signaling.CaptionMessage, error) {
	return queryCaptions[signaling.CaptionMessage](ctx, t, meetingID, lessonID)
}

// CountCaptions returns the length of the result of ListCaptions.
func (t *Tables) CountCaptions(ctx context.Context, meetingID string, lessonID int64) (int, error) {
	counts, err := database.QueryRows(ctx, t.database, func(count *int) []any { return []any{count} },
		"SELECT COUNT(*) FROM captions WHERE lesson_id = $1 AND meeting_id = $2", lessonID, meetingID)
	if err != nil {
		return 0, err
	}
	return counts[0], nil
}

// ListLoggedCaptions is ListCaptions with the fields that no client gets.
func (t *Tables) ListLoggedCaptions(ctx context.Context, meetingID string, lessonID int64) ([]roster.LoggedCaption, error) {
	return queryCaptions[roster.LoggedCaption](ctx, t, meetingID, lessonID)
}

func queryCaptions[Caption any](ctx context.Context, t *Tables, meetingID string, lessonID int64) ([]Caption, error) {
	rows, err := database.QueryRows(ctx, t.database, func(encoded *string) []any { return []any{encoded} },
		"SELECT caption_json FROM captions WHERE lesson_id = $1 AND meeting_id = $2 ORDER BY roster_version, event_index", lessonID, meetingID)
	captions := make([]Caption, len(rows))
	for index, encoded := range rows {
		err = cmp.Or(err, json.Unmarshal([]byte(encoded), &captions[index]))
	}
	return captions, err
}
